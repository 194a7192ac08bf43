#include "mpi/block.hpp"

#include <algorithm>
#include <chrono>
#include <thread>

#include "cost.hpp"

namespace wave {
namespace {

/// Slabs of this many rows keep the stencil's nine planes in the second-level cache.
constexpr Index kSlabRows = 32;
/// TCP moves only while we are inside MPI, so it is called after this many planes of a slab.
constexpr Index kSlabPlanes = 32;
/// The rim along the first dimension is a whole cache line thick, so that it vectorises.
constexpr bellows::Triple kRim{16, kDepth, kDepth};
/// That rim costs a second pass over memory. On few ranks, larger halos are cheaper than it is.
constexpr int kMostRanksWithWholeRows = 32;

Box slice(Box box, int dimension, Index from, Index to) {
  box.lower[dimension] = from;
  box.upper[dimension] = to;
  return box;
}

template <class CopyRow>
void for_each_row(const Box& box, CopyRow copy_row) {
  Index offset = 0;
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j, offset += box.size(0)) {
      copy_row(j, k, offset);
    }
  }
}

}  // namespace

void pack(const View<float>& field, const Box& box, float* buffer) {
  for_each_row(box, [&](Index j, Index k, Index offset) {
    std::copy_n(field.at(box.lower[0], j, k), box.size(0), buffer + offset);
  });
}

void unpack(const float* buffer, const Box& box, const View<float>& field) {
  for_each_row(box, [&](Index j, Index k, Index offset) {
    std::copy_n(buffer + offset, box.size(0), field.at(box.lower[0], j, k));
  });
}

Block::Block(const Options& options) : options_(options) {
  int size = 0;
  int rank = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::array<int, 3> counts{0, 0, size <= kMostRanksWithWholeRows ? 1 : 0};
  std::array<int, 3> periodic{1, 1, 1};
  std::array<int, 3> place{};
  MPI_Dims_create(size, 3, counts.data());
  MPI_Cart_create(MPI_COMM_WORLD, 3, counts.data(), periodic.data(), 0, &ranks_);
  MPI_Cart_coords(ranks_, rank, 3, place.data());
  // MPI cuts its first dimension most. That is our last, so rows stay long.
  for (int d = 0; d < 3; ++d) {
    box_.lower[d] = options.side() * place[2 - d] / counts[2 - d];
    box_.upper[d] = options.side() * (place[2 - d] + 1) / counts[2 - d];
  }
  for (int d = 0; d < 3; ++d) {
    Face& below = faces_[2 * d];
    Face& above = faces_[2 * d + 1];
    MPI_Cart_shift(ranks_, 2 - d, 1, &below.neighbour, &above.neighbour);
    below.inside = slice(box_, d, box_.lower[d], box_.lower[d] + kDepth);
    below.outside = slice(box_, d, box_.lower[d] - kDepth, box_.lower[d]);
    above.inside = slice(box_, d, box_.upper[d] - kDepth, box_.upper[d]);
    above.outside = slice(box_, d, box_.upper[d], box_.upper[d] + kDepth);
  }
  for (Face& face : faces_) {
    face.outgoing.resize(face.inside.cells());
    face.incoming.resize(face.outside.cells());
  }
  pressure_.resize((box_.size(0) + 2 * kDepth) * (box_.size(1) + 2 * kDepth) *
                   (box_.size(2) + 2 * kDepth));
  next_pressure_.resize(pressure_.size());
  for (auto& field : others_) field.resize(box_.cells());
}

std::uint32_t Block::step() {
  // The faces at the ends of whole rows are our own, and there is no need to compute round them.
  const int first_cut = box_.size(0) == options_.side() ? 1 : 0;
  Box interior = box_;
  std::vector<Box> rim;
  for (int d = 2; d >= first_cut; --d) {
    const Index from = std::min(box_.lower[d] + kRim[d], box_.upper[d]);
    const Index to = std::max(box_.upper[d] - kRim[d], from);
    rim.push_back(slice(interior, d, box_.lower[d], from));
    rim.push_back(slice(interior, d, to, box_.upper[d]));
    interior = slice(interior, d, from, to);
  }

  start_exchange();
  receive(0, 2 * first_cut);
  std::uint32_t sum = compute(interior);
  receive(2 * first_cut, kFaces);
  for (const Box& part : rim) sum += compute(part);
  wait_for(&requests_[kFaces], kFaces);
  pressure_.swap(next_pressure_);

  MPI_Request reduction;
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_UINT32_T, MPI_SUM, ranks_, &reduction);
  wait_for(&reduction, 1);
  return sum;
}

void Block::wait_for(MPI_Request* requests, int count) const {
  for (int done = 0;;) {
    MPI_Testall(count, requests, &done, MPI_STATUSES_IGNORE);
    if (done != 0) return;
    if (options_.pace_s > 0) std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
}

View<float> Block::with_halo(std::vector<float>& values) const {
  const Index stride_j = box_.size(0) + 2 * kDepth;
  const Index stride_k = stride_j * (box_.size(1) + 2 * kDepth);
  return {values.data() + kDepth * (1 + stride_j + stride_k), box_.lower, stride_j, stride_k};
}

Fields Block::fields_with(std::vector<float>& pressure) {
  const auto other = [&](int index) {
    return View<float>(others_[index].data(), box_.lower, box_.size(0),
                       box_.size(0) * box_.size(1));
  };
  return {with_halo(pressure), other(0), other(1), other(2), other(3)};
}

void Block::start_exchange() {
  for (int f = 0; f < kFaces; ++f) {
    Face& face = faces_[f];
    const int count = static_cast<int>(face.incoming.size());
    const int opposite = f ^ 1;
    MPI_Irecv(face.incoming.data(), count, MPI_FLOAT, face.neighbour, opposite, ranks_,
              &requests_[f]);
    pack(with_halo(pressure_), face.inside, face.outgoing.data());
    MPI_Isend(face.outgoing.data(), count, MPI_FLOAT, face.neighbour, f, ranks_,
              &requests_[kFaces + f]);
  }
}

void Block::receive(int first_face, int end_face) {
  wait_for(&requests_[first_face], end_face - first_face);
  for (int f = first_face; f < end_face; ++f) {
    unpack(faces_[f].incoming.data(), faces_[f].outside, with_halo(pressure_));
  }
}

std::uint32_t Block::compute(const Box& part) {
  std::uint32_t sum = 0;
  for (Index j = part.lower[1]; j < part.upper[1]; j += kSlabRows) {
    const Box rows = slice(part, 1, j, std::min(j + kSlabRows, part.upper[1]));
    for (Index k = part.lower[2]; k < part.upper[2]; k += kSlabPlanes) {
      const auto began = std::chrono::steady_clock::now();
      const Box slab = slice(rows, 2, k, std::min(k + kSlabPlanes, part.upper[2]));
      sum += advance(with_halo(pressure_), fields_with(next_pressure_), slab);
      int done = 0;
      MPI_Testall(2 * kFaces, requests_.data(), &done, MPI_STATUSES_IGNORE);
      spend_extra_time(options_, slab, began);
    }
  }
  return sum;
}

}  // namespace wave
