#include "plain/block.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

namespace plain {
namespace {

constexpr Index kLine = 64;

bool has_ghosts(const grid::Definition& definition, std::uint32_t field) {
  return std::ranges::any_of(definition.phases, [=](const grid::PhaseSpec& phase) {
    const auto is_swap = [=](auto swap) { return swap.first == field || swap.second == field; };
    const auto is_halo = [=](const auto& use) { return use.field == field && use.halo.depth > 0; };
    return std::ranges::any_of(phase.swaps, is_swap) || std::ranges::any_of(phase.uses, is_halo);
  });
}

}  // namespace

Block::Block(const grid::Definition& definition)
    : definition_(definition), lists_(definition.fields.size()) {
  std::ranges::copy(definition.grid.extent, extent_.begin());
  int size = 0;
  int rank = 0;
  std::array<int, 3> counts{1, 0, extent_[2] > 1 ? 0 : 1};
  std::array<int, 3> place{};
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Dims_create(size, 3, counts.data());
  MPI_Cart_create(MPI_COMM_WORLD, 3, counts.data(), place.data(), 0, &ranks_);
  MPI_Comm_rank(ranks_, &rank);
  MPI_Cart_coords(ranks_, rank, 3, place.data());
  for (int d = 0; d < 3; ++d) {
    box_.lower[d] = extent_[d] * place[d] / counts[d];
    box_.upper[d] = extent_[d] * (place[d] + 1) / counts[d];
  }
  for (const grid::PhaseSpec& phase : definition.phases) {
    for (const grid::FieldUse& use : phase.uses) depth_ = std::max(depth_, use.halo.depth);
  }
  for (std::uint32_t field = 0; field < lists_.size(); ++field) {
    arrays_.push_back(definition.fields[field].per_tile
                          ? grid::RawView{}
                          : allocate(field, has_ghosts(definition, field) ? depth_ : 0));
  }
}

// Fields are staggered in the cache. The memory is given back when the process ends.
grid::RawView Block::allocate(std::uint32_t field, int depth) const {
  const auto bytes = static_cast<Index>(definition_.fields[field].element_bytes);
  const Index line = kLine / bytes;
  Box bounds = box_;
  for (std::size_t d = 0; d < definition_.grid.extent.size(); ++d) {
    bounds.lower[d] -= depth;
    bounds.upper[d] += depth;
  }
  bounds.upper[0] += (line - bounds.size(0) % line) % line;
  const Index skip = (Index{71} * field + 1) * kLine - depth * bytes;
  const std::size_t size = skip + bounds.cells() * bytes;
  void* const memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  madvise(memory, size, MADV_HUGEPAGE);
#pragma omp parallel for
  for (std::size_t at = 0; at < size; at += 4096) static_cast<char*>(memory)[at] = 0;
  grid::RawView view{.stride_j = bounds.size(0),
                     .stride_k = bounds.size(0) * bounds.size(1),
                     .box = box_,
                     .bounds = bounds,
                     .allowed = bounds};
  view.first = static_cast<std::byte*>(memory) + skip - view.offset(bounds.lower) * bytes;
  return view;
}

grid::RawView Block::view(std::uint32_t field, const Box& part) const {
  grid::RawView view = arrays_[field];
  view.first +=
      view.offset(part.lower) * static_cast<Index>(definition_.fields[field].element_bytes);
  view.box = part;
  return view;
}

MPI_Datatype Block::slab(std::uint32_t field, int axis, Index from) const {
  const Box& bounds = arrays_[field].bounds;
  std::array<int, 3> all{};
  std::array<int, 3> sizes{};
  std::array<int, 3> starts{};
  for (int d = 0; d < 3; ++d) {
    const auto unit = static_cast<Index>(d == 0 ? definition_.fields[field].element_bytes : 1);
    all[d] = static_cast<int>(unit * bounds.size(d));
    sizes[d] = static_cast<int>(unit * (d == axis ? depth_ : box_.size(d)));
    starts[d] = static_cast<int>(unit * ((d == axis ? from : box_.lower[d]) - bounds.lower[d]));
  }
  MPI_Datatype type{};
  MPI_Type_create_subarray(3, all.data(), sizes.data(), starts.data(), MPI_ORDER_FORTRAN, MPI_BYTE,
                           &type);
  MPI_Type_commit(&type);
  return type;
}

void Block::exchange(std::uint32_t field) {
  std::byte* const array = view(field, arrays_[field].bounds).first;
  std::vector<MPI_Request> requests;
  const auto trade = [&](int peer, int axis, Index own, Index ghosts) {
    if (peer == MPI_PROC_NULL) return;
    MPI_Datatype incoming = slab(field, axis, ghosts);
    MPI_Datatype outgoing = slab(field, axis, own);
    MPI_Irecv(array, 1, incoming, peer, 0, ranks_, &requests.emplace_back());
    MPI_Isend(array, 1, outgoing, peer, 0, ranks_, &requests.emplace_back());
    MPI_Type_free(&incoming);
    MPI_Type_free(&outgoing);
  };
  for (const int axis : {1, 2}) {
    int below = 0;
    int above = 0;
    MPI_Cart_shift(ranks_, axis, 1, &below, &above);
    trade(below, axis, box_.lower[axis], box_.lower[axis] - depth_);
    trade(above, axis, box_.upper[axis] - depth_, box_.upper[axis]);
  }
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
}

void Block::clear(std::uint32_t field) {
  const Box& all = arrays_[field].bounds;
  std::memset(view(field, all).first, 0, all.cells() * definition_.fields[field].element_bytes);
}

void Block::swap(std::uint32_t first, std::uint32_t second) {
  std::swap(arrays_[first], arrays_[second]);
}

std::uint64_t Block::checksum(std::uint32_t field) const {
  const auto words = static_cast<Index>(definition_.fields[field].element_bytes / 4);
  std::uint64_t sum = 0;
#pragma omp parallel for collapse(2) reduction(+ : sum)
  for (Index k = box_.lower[2]; k < box_.upper[2]; ++k) {
    for (Index j = box_.lower[1]; j < box_.upper[1]; ++j) {
      const std::byte* const row = view(field, {{0, j, k}}).first;
      for (Index n = 0; n < extent_[0] * words; ++n) {
        std::uint32_t word = 0;
        std::memcpy(&word, row + 4 * n, 4);
        sum += word * std::uint64_t(2 * ((k * extent_[1] + j) * extent_[0] * words + n) + 1);
      }
    }
  }
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UINT64_T, MPI_SUM, ranks_);
  return sum;
}

}  // namespace plain
