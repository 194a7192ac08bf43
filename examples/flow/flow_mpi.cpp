// A blast in a closed box, on plain MPI. flow.cpp is the same on Bellows: see docs/porting.md.
// Usage: mpirun flow-mpi [SIZE [TIME_STEPS [SNAPSHOT_EVERY]]]
// A snapshot is flow-STEP.raw: the cells' values as doubles, row by row.

#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <utility>
#include <vector>

#include "euler.hpp"

using euler::Index;
using euler::kGhosts;
using euler::kValues;

namespace {

/// This rank's part of the grid. The first index is x, and the second y.
struct Block {
  MPI_Comm grid;
  int rank, size;
  int first[2], count[2], lower_rank[2], upper_rank[2];

  explicit Block(int cells) : size(cells) {
    int ranks, shape[2] = {}, periodic[2] = {}, place[2];
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Dims_create(ranks, 2, shape);
    MPI_Cart_create(MPI_COMM_WORLD, 2, shape, periodic, 0, &grid);
    MPI_Comm_rank(grid, &rank);
    MPI_Cart_coords(grid, rank, 2, place);
    for (int d = 0; d < 2; ++d) {
      first[d] = size * place[d] / shape[d];
      count[d] = size * (place[d] + 1) / shape[d] - first[d];
      MPI_Cart_shift(grid, d, 1, &lower_rank[d], &upper_rank[d]);
    }
  }

  Index stride() const { return count[0] + 2 * kGhosts; }
  std::vector<double> array() const {
    return std::vector<double>(kValues * stride() * (count[1] + 2 * kGhosts));
  }
  euler::Out out(std::vector<double>& array) const {
    return {array.data() + kValues * kGhosts * (stride() + 1), count[0], count[1], stride()};
  }
  euler::In in(std::vector<double>& array) const {
    return {out(array).first, count[0], count[1], stride()};
  }
};

MPI_Datatype rectangle(Index nx, Index ny, Index stride) {
  MPI_Datatype type;
  MPI_Type_vector(ny, kValues * nx, kValues * stride, MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  return type;
}

/// From the neighbours, or at a wall from the mirror image, with the momentum across it reversed.
void fill_ghosts(const Block& block, const MPI_Datatype (&strips)[2], euler::Out state) {
  for (int d = 0; d < 2; ++d) {
    const auto at = [&](Index across, Index along) {
      return d == 0 ? state.at(across, along) : state.at(along, across);
    };
    const int n = block.count[d];
    MPI_Sendrecv(at(0, 0), 1, strips[d], block.lower_rank[d], 0, at(n, 0), 1, strips[d],
                 block.upper_rank[d], 0, block.grid, MPI_STATUS_IGNORE);
    MPI_Sendrecv(at(n - kGhosts, 0), 1, strips[d], block.upper_rank[d], 1, at(-kGhosts, 0), 1,
                 strips[d], block.lower_rank[d], 1, block.grid, MPI_STATUS_IGNORE);
    const auto reflect = [&](Index ghost, Index image) {
      for (Index along = 0; along < block.count[1 - d]; ++along) {
        for (int m = 0; m < kValues; ++m) {
          at(ghost, along)[m] = m == d + 1 ? -at(image, along)[m] : at(image, along)[m];
        }
      }
    };
    for (int depth = 0; depth < kGhosts; ++depth) {
      if (block.lower_rank[d] == MPI_PROC_NULL) reflect(-1 - depth, depth);
      if (block.upper_rank[d] == MPI_PROC_NULL) reflect(n + depth, n - 1 - depth);
    }
  }
}

void write_snapshot(const Block& block, euler::In state, long step) {
  MPI_Datatype in_memory = rectangle(state.nx, state.ny, state.stride);
  MPI_Datatype in_file = rectangle(state.nx, state.ny, block.size);
  const MPI_Offset first_cell = block.first[0] + MPI_Offset{block.first[1]} * block.size;
  const std::string name = "flow-" + std::to_string(step) + ".raw";
  MPI_File file;
  if (MPI_File_open(block.grid, name.c_str(), MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                    &file) != MPI_SUCCESS) {
    MPI_Abort(block.grid, EXIT_FAILURE);
  }
  MPI_File_set_view(file, first_cell * kValues * sizeof(double), MPI_DOUBLE, in_file, "native",
                    MPI_INFO_NULL);
  MPI_File_write_all(file, state.first, 1, in_memory, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Type_free(&in_memory);
  MPI_Type_free(&in_file);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int size = argc > 1 ? std::atoi(argv[1]) : 256;
  const long steps = argc > 2 ? std::atol(argv[2]) : 1000;
  const long snapshot_every = argc > 3 ? std::atol(argv[3]) : 100;

  const Block block(size);
  std::vector<double> state = block.array(), base = block.array(), next = block.array();
  const MPI_Datatype strips[2] = {rectangle(kGhosts, block.count[1], block.stride()),
                                  rectangle(block.count[0], kGhosts, block.stride())};
  euler::set_up(block.out(state), block.first[0], block.first[1], size);

  const double began = MPI_Wtime();
  double time = 0, ended = began;
  for (long done = 1; done <= steps; ++done) {
    double fastest = euler::begin_step(block.in(state), block.out(base));
    MPI_Allreduce(MPI_IN_PLACE, &fastest, 1, MPI_DOUBLE, MPI_MAX, block.grid);
    const double dt = euler::time_step(fastest, size);
    for (const double share : euler::kStages) {
      fill_ghosts(block, strips, block.out(state));
      euler::stage(block.in(state), block.in(base), block.out(next), share, dt * size);
      std::swap(state, next);
    }
    time += dt;
    ended = MPI_Wtime();
    if (done % snapshot_every == 0) {
      if (block.rank == 0) std::printf("step %ld: t = %f\n", done, time);
      write_snapshot(block, block.in(state), done);
    }
  }
  if (block.rank == 0) std::fprintf(stderr, "the loop took %f s\n", ended - began);
  MPI_Finalize();
}
