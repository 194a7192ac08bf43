#pragma once

#include <bellows/geometry.hpp>
#include <cstdint>
#include <span>
#include <string>

// The particle-in-cell kernel of the Parallel Research Kernels. Charged particles move through a
// periodic mesh whose points have fixed charges, of alternate signs from column to column. Their
// own charges are such that each moves a whole number of cells in a step, so its path is known.
namespace plasma {

using bellows::Box;
using bellows::Index;

struct Problem {
  /// SIZE PARTICLES STEPS [RATIO [K [M]]]. Exits if they make no sense.
  Problem(int argc, char** argv);

  /// The cells that a particle moves along x in a step.
  int stride() const { return 2 * k + 1; }

  /// From the sums of all Tally's.
  std::string report(std::int64_t on_course, std::int64_t numbers) const;

  Index size = 0;
  Index particles = 0;
  Index steps = 0;
  double ratio = 1;  ///< Each column begins with so many times the particles of the one before.
  int k = 0;
  int m = 1;  ///< The cells that a particle moves along y in a step.
};

struct Particle {
  double x, y, vx, vy, charge;
  std::int32_t first_i, first_j;
  std::int64_t number;  ///< From 1.
};

/// The charges at the corners of a box's cells.
struct Mesh {
  const double* first;
  Box box;
  Index stride_j;
};

inline double charge_of_column(Index i) {
  return i % 2 == 0 ? 1 : -1;
}

/// How many particles begin in a box, and which.
std::size_t count_in(const Problem& problem, const Box& box);
void place(const Problem& problem, const Box& box, Particle* particles);

/// Takes a particle through one step. Gives its new cell, which is in the grid.
bellows::Triple push(const Problem& problem, const Mesh& mesh, Particle& particle);

struct Tally {
  std::int64_t on_course = 0;  ///< The particles that are in the box, and where they should be.
  std::int64_t numbers = 0;    ///< The sum of theirs, which shows one that is lost or doubled.
};
Tally check(const Problem& problem, const Box& box, std::span<const Particle> particles);

}  // namespace plasma
