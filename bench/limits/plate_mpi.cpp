// Usage: mpirun plate-mpi SIDE STEPS [reducing]. The twin of plate.cpp: each rank has a band of
// rows, and computes the inner ones while its halos cross. Prints the mean seconds of the last four
// fifths of the steps, and the checksum.

#include <mpi.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "plate.hpp"

namespace {

using plate::Index;

class Band {
 public:
  Band(Index side, int rank, int ranks)
      : side_(side),
        first_(side * rank / ranks),
        rows_(side * (rank + 1) / ranks - first_),
        below_(rank > 0 ? rank - 1 : MPI_PROC_NULL),
        above_(rank + 1 < ranks ? rank + 1 : MPI_PROC_NULL),
        now_((side + 2) * (rows_ + 2)),
        next_(now_.size()) {
    for (Index j = 0; j < rows_; ++j) {
      for (Index i = 0; i < side_; ++i) row(now_, j)[i] = plate::first_value(i, first_ + j);
    }
  }

  void step() {
    std::array<MPI_Request, 4> requests{};
    const auto count = static_cast<int>(side_);
    MPI_Irecv(row(now_, -1), count, MPI_DOUBLE, below_, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(row(now_, rows_), count, MPI_DOUBLE, above_, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(row(now_, 0), count, MPI_DOUBLE, below_, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Isend(row(now_, rows_ - 1), count, MPI_DOUBLE, above_, 0, MPI_COMM_WORLD, &requests[3]);
    diffuse(1, rows_ - 2);
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    diffuse(0, 1);
    diffuse(rows_ - 1, 1);
    now_.swap(next_);
  }

  double corner() { return *row(now_, 0); }

  std::uint64_t checksum() {
    std::uint64_t sum = 0;
    for (Index j = 0; j < rows_; ++j) {
      for (Index i = 0; i < side_; ++i) sum += plate::checksum_of(row(now_, j)[i], i, first_ + j);
    }
    return sum;
  }

 private:
  double* row(std::vector<double>& cells, Index j) const {
    return &cells[(j + 1) * (side_ + 2) + 1];
  }
  void diffuse(Index from, Index rows) {
    plate::diffuse(row(now_, from), row(next_, from), side_, rows, side_ + 2);
  }

  Index side_;
  Index first_;
  Index rows_;
  int below_;
  int above_;
  std::vector<double> now_;
  std::vector<double> next_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  MPI_Init(&argc, &argv);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const Index steps = std::atol(argv[2]);
  const Index warm_up = steps / 5;
  Band band(std::atol(argv[1]), rank, ranks);
  double began = 0;
  for (Index step = 0; step < steps; ++step) {
    if (step == warm_up) began = MPI_Wtime();
    band.step();
    double corner = band.corner();
    if (argc > 3) MPI_Allreduce(MPI_IN_PLACE, &corner, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  const double took = (MPI_Wtime() - began) / static_cast<double>(steps - warm_up);
  std::uint64_t checksum = band.checksum();
  MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) std::printf("%.9f %" PRIu64 "\n", took, checksum);
  MPI_Finalize();
}
