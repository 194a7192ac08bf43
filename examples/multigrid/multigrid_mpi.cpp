// multigrid.cpp on plain MPI. Ranks divide y and z, and each solves the coarsest levels for itself.
// Usage: mpirun -n RANKS multigrid-mpi [--class S|W|A|B|C] [--cycles N], with 1, 2, 4 ... 64 ranks.

#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <vector>

#include "nas.hpp"

namespace {

using nas::Block;
using nas::Box;
using nas::Index;

class Multigrid {
 public:
  explicit Multigrid(const nas::Problem& problem) : problem_(problem) {
    MPI_Comm_size(MPI_COMM_WORLD, &ranks_);
    MPI_Dims_create(ranks_, 2, counts_.data());
    MPI_Cart_create(MPI_COMM_WORLD, 2, counts_.data(), std::array{1, 1}.data(), 0, &all_);
    MPI_Comm_rank(all_, &rank_);
    if (bottom_size() % counts_[0] != 0) MPI_Abort(all_, 1);
    for (int level = 0; level <= problem.levels; ++level) {
      u_.emplace_back(box_of(rank_, level));
      r_.emplace_back(box_of(rank_, level));
    }
    v_ = Block(box_of(rank_, 0));
    const nas::Extremes own = find_extremes(problem, box_of(rank_, 0));
    std::vector<nas::Extreme> candidates(own.size() * ranks_);
    MPI_Allgather(own.data(), sizeof own, MPI_BYTE, candidates.data(), sizeof own, MPI_BYTE, all_);
    for (Block* block : {&v_, r_.data()}) place_charges(most_extreme(candidates), block->cells());
  }

  void run() {
    exchange(r_[0]);
    MPI_Barrier(all_);
    const double began = MPI_Wtime();
    for (Index done = 0; done < problem_.cycles; ++done) cycle();
    double squares = nas::sum_of_squares(r_[0].cells());
    MPI_Allreduce(MPI_IN_PLACE, &squares, 1, MPI_DOUBLE, MPI_SUM, all_);
    if (rank_ != 0) return;
    std::puts(problem_.report(squares).c_str());
    std::fprintf(stderr, "the loop took %.4f s\n", MPI_Wtime() - began);
  }

 private:
  Index bottom_size() const { return problem_.size >> problem_.levels; }

  Box box_of(int rank, int level) const {
    const Index size = problem_.size >> level;
    const Index z = rank / counts_[1];
    const Index y = rank % counts_[1];
    return {{0, y * size / counts_[1], z * size / counts_[0]},
            {size, (y + 1) * size / counts_[1], (z + 1) * size / counts_[0]}};
  }

  /// Each dimension takes the halos of those before it along, which fills the corners.
  void exchange(Block& block) const {
    block.wrap(0);
    const nas::Out cells = block.cells();
    const Box& box = cells.box;
    for (const int d : {1, 2}) {
      const Index step = d == 1 ? cells.stride_j : cells.stride_k;
      MPI_Datatype face{};
      MPI_Type_vector(d == 1 ? static_cast<int>(box.size(2)) : 1, static_cast<int>(step),
                      static_cast<int>(cells.stride_k), MPI_DOUBLE, &face);
      MPI_Type_commit(&face);
      int below = 0;
      int above = 0;
      MPI_Cart_shift(all_, 2 - d, 1, &below, &above);
      double* const first = cells.at(-1, box.lower[1] - (d - 1), box.lower[2]);
      double* const last = first + (box.size(d) - 1) * step;
      std::array<MPI_Request, 4> requests{};
      MPI_Irecv(last + step, 1, face, above, 0, all_, requests.data());
      MPI_Irecv(first - step, 1, face, below, 1, all_, &requests[1]);
      MPI_Isend(first, 1, face, below, 0, all_, &requests[2]);
      MPI_Isend(last, 1, face, above, 1, all_, &requests[3]);
      MPI_Waitall(4, requests.data(), MPI_STATUSES_IGNORE);
      MPI_Type_free(&face);
    }
  }

  void solve_bottom() {
    const Index size = bottom_size();
    std::vector<double> values(size * size * size);
    const nas::Out whole{values.data(), {.upper = {size, size, size}}, size, size * size};
    const nas::Out r = r_.back().cells();
    const nas::Out u = u_.back().cells();
    r.box.for_each([&](Index i, Index j, Index k) { *whole.at(i, j, k) = *r.at(i, j, k); });
    MPI_Allreduce(MPI_IN_PLACE, values.data(), static_cast<int>(values.size()), MPI_DOUBLE, MPI_SUM,
                  all_);
    solve_whole(problem_, size, values);
    u.box.for_each([&](Index i, Index j, Index k) { *u.at(i, j, k) = *whole.at(i, j, k); });
    exchange(u_.back());
  }

  void find_residual(int level) {
    nas::residual(u_[level].cells(), (level == 0 ? v_ : r_[level]).cells(), r_[level].cells());
    exchange(r_[level]);
  }

  void cycle() {
    for (int level = 1; level <= problem_.levels; ++level) {
      nas::restrict_to(r_[level - 1].cells(), r_[level].cells());
      if (level < problem_.levels) exchange(r_[level]);
    }
    solve_bottom();
    for (int level = problem_.levels - 1; level >= 0; --level) {
      const nas::Out u = u_[level].cells();
      if (level > 0) std::fill_n(u.first, u.box.size(2) * u.stride_k, 0.0);
      nas::prolong(u_[level + 1].cells(), u);
      exchange(u_[level]);
      find_residual(level);
      smooth(problem_, r_[level].cells(), u);
      exchange(u_[level]);
    }
    find_residual(0);
  }

  const nas::Problem problem_;
  MPI_Comm all_{};
  int ranks_ = 0;
  int rank_ = 0;
  std::array<int, 2> counts_{};  ///< Along z, and along y.
  std::vector<Block> u_, r_;
  Block v_{{}};
};

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  Multigrid({argc, argv}).run();
  MPI_Finalize();
}
