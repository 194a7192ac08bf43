// pic.cpp on MPI. Each rank has one fixed block, and trades particles with its neighbours.
// Usage: mpirun -n RANKS pic-mpi SIZE PARTICLES STEPS [RATIO [K [M]]]

#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <vector>

#include "plasma.hpp"

namespace {

using plasma::Index;
using plasma::Particle;

class Pic {
 public:
  explicit Pic(const plasma::Problem& problem) : problem_(problem) {
    int ranks = 0;
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    std::array<int, 2> counts{};
    const std::array periodic{1, 1};
    MPI_Dims_create(ranks, 2, counts.data());
    MPI_Cart_create(MPI_COMM_WORLD, 2, counts.data(), periodic.data(), 0, &all_);
    MPI_Comm_rank(all_, &rank_);
    MPI_Cart_coords(all_, rank_, 2, place_.data());
    MPI_Type_contiguous(sizeof(Particle), MPI_BYTE, &type_);
    MPI_Type_commit(&type_);
    for (int d = 0; d < 2; ++d) {
      box_.lower[d] = problem.size * place_[d] / counts[d];
      box_.upper[d] = problem.size * (place_[d] + 1) / counts[d];
    }
    if (box_.size(0) < problem.stride() || box_.size(1) < problem.m) {
      std::fputs("pic-mpi: a particle would skip a block: use fewer ranks\n", stderr);
      MPI_Abort(all_, 1);
    }
    for (Index j = box_.lower[1]; j <= box_.upper[1]; ++j) {
      for (Index i = box_.lower[0]; i <= box_.upper[0]; ++i)
        charges_.push_back(plasma::charge_of_column(i));
    }
    particles_.reserve(2 * count_in(problem, box_));
    particles_.resize(count_in(problem, box_));
    place(problem, box_, particles_.data());
  }

  void run() {
    MPI_Barrier(all_);
    const double began = MPI_Wtime();
    for (Index step = 0; step < problem_.steps; ++step) {
      push_all();
      exchange();
    }
    plasma::Tally tally = check(problem_, box_, particles_);
    MPI_Allreduce(MPI_IN_PLACE, &tally, 2, MPI_INT64_T, MPI_SUM, all_);
    if (rank_ != 0) return;
    std::fprintf(stderr, "the loop took %.6f s\n", MPI_Wtime() - began);
    std::puts(problem_.report(tally.on_course, tally.numbers).c_str());
  }

 private:
  /// Particles move only upwards. Bit 0 of a way is for x, and bit 1 for y.
  static constexpr int kWays = 4;

  int neighbour(int way, int direction) const {
    const std::array at{place_[0] + direction * (way % 2), place_[1] + direction * (way / 2)};
    int rank = 0;
    MPI_Cart_rank(all_, at.data(), &rank);
    return rank;
  }

  void push_all() {
    const bellows::Box box = box_;
    const plasma::Mesh mesh{charges_.data(), box, box.size(0) + 1};
    auto kept = particles_.begin();
    for (Particle& particle : particles_) {
      const auto [i, j, k] = push(problem_, mesh, particle);
      if (box.contains(i, j)) {
        *kept++ = particle;
      } else {
        const int way =
            (box.contains(i, box.lower[1]) ? 0 : 1) + (box.contains(box.lower[0], j) ? 0 : 2);
        leavers_[way].push_back(particle);
      }
    }
    particles_.erase(kept, particles_.end());
  }

  void exchange() {
    std::array<MPI_Request, kWays - 1> sends{};
    for (int way = 1; way < kWays; ++way) {
      MPI_Isend(leavers_[way].data(), static_cast<int>(leavers_[way].size()), type_,
                neighbour(way, 1), way, all_, &sends[way - 1]);
    }
    for (int way = 1; way < kWays; ++way) {
      MPI_Status status;
      int count = 0;
      MPI_Probe(neighbour(way, -1), way, all_, &status);
      MPI_Get_count(&status, type_, &count);
      particles_.resize(particles_.size() + count);
      MPI_Recv(particles_.data() + particles_.size() - count, count, type_, neighbour(way, -1), way,
               all_, MPI_STATUS_IGNORE);
    }
    MPI_Waitall(sends.size(), sends.data(), MPI_STATUSES_IGNORE);
    for (auto& leavers : leavers_) leavers.clear();
  }

  const plasma::Problem problem_;
  MPI_Comm all_{};
  MPI_Datatype type_{};
  int rank_ = 0;
  std::array<int, 2> place_{};
  bellows::Box box_;
  std::vector<double> charges_;
  std::vector<Particle> particles_;
  std::array<std::vector<Particle>, kWays> leavers_;
};

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  Pic({argc, argv}).run();
  MPI_Finalize();
}
