#pragma once

// Compressible flow in two dimensions: a blast in a closed square box, by finite volumes. This is
// the physics, which flow.cpp and flow_mpi.cpp share. It knows of neither Bellows nor MPI.

#include <cstdint>

namespace euler {

using Index = std::int64_t;

/// A cell holds its density, its momentum in x and in y, and its energy, in that order.
inline constexpr int kValues = 4;
inline constexpr int kGhosts = 2;

/// The share of the time step's first state in the result of each stage of Shu and Osher's
/// third-order Runge-Kutta method.
inline constexpr double kStages[] = {0.0, 3.0 / 4, 1.0 / 3};

/// A rectangle of cells.
template <class Value>
struct Cells {
  Value* first;
  Index nx, ny;
  Index stride;  ///< From one row to the next, in cells.

  Value* at(Index i, Index j) const { return first + kValues * (i + j * stride); }
};
using In = Cells<const double>;
using Out = Cells<double>;

/// The first cell is at (x, y), in a box of `size` by `size` cells.
void set_up(Out state, Index x, Index y, Index size);

/// Copies the state to `base`, and gives the speed of its fastest wave.
double begin_step(In state, Out base);

double time_step(double fastest, Index size);

/// One stage. It reads kGhosts cells beyond each side of `state`, but no corners.
void stage(In state, In base, Out next, double base_share, double dt_over_dx);

}  // namespace euler
