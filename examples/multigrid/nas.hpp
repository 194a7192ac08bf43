// The problem and the operators of NAS MG, for `multigrid` and for its MPI twin: V-cycles for
// Poisson's equation in a periodic cube. The classes and their norms are those of the NAS Parallel
// Benchmarks. Coarse point j lies on fine point 2j + 1.
#pragma once

#include <array>
#include <bellows/geometry.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace nas {

using bellows::Box;
using bellows::Index;
using bellows::Triple;

/// Some points of one level, by global index. The first of `box` lies at `first`. The operators
/// compute the box of their last argument, and read one point beyond that of the others.
template <class Value>
struct Cells {
  Value* first;
  Box box;
  Index stride_j;
  Index stride_k;

  Value* at(Index i, Index j, Index k) const {
    return first + (i - box.lower[0]) + (j - box.lower[1]) * stride_j +
           (k - box.lower[2]) * stride_k;
  }
  operator Cells<const Value>() const { return {first, box, stride_j, stride_k}; }
};
using In = Cells<const double>;
using Out = Cells<double>;

/// From the arguments: [--class S|W|A|B|C] [--cycles N]. Exits if they make no sense.
struct Problem {
  Problem(int argc, char** argv);

  Index size = 32;
  Index cycles = 4;
  std::array<double, 3> smoother{};  ///< The weights of a point, its faces and its edges.
  int levels = 0;  ///< Those that are spread over processes. The next is solved by one.

  /// The line that reports the residual, from the sum of its squares.
  std::string report(double squares) const;
};

/// The right-hand side is 1 where a random field has its ten highest values, and -1 at its lowest.
struct Extreme {
  std::uint64_t value = 0;
  Triple at{};
};
using Extremes = std::array<Extreme, 20>;  ///< In rising order.

/// The box must have at least twenty points.
Extremes find_extremes(const Problem& problem, const Box& box);
Extremes most_extreme(std::vector<Extreme> candidates);
void place_charges(const Extremes& extremes, Out v);

/// r = v - A u. It may be that `r` is `v`.
void residual(In u, In v, Out r);
/// u += S r
void smooth(const Problem& problem, In r, Out u);
void restrict_to(In fine, Out coarse);
/// Adds to `fine`.
void prolong(In coarse, Out fine);
double sum_of_squares(In r);

/// Some points of a level, with room for one more all round. They begin as zeros.
class Block {
 public:
  explicit Block(const Box& box);
  Out cells();
  /// Fills the halo along a dimension in which the block is the whole period.
  void wrap(int dimension);

 private:
  Box box_;
  std::vector<double> values_;
};

/// One V-cycle on a whole level of `size` points a side: it replaces a residual by its correction.
void solve_whole(const Problem& problem, Index size, std::span<double> values);

}  // namespace nas
