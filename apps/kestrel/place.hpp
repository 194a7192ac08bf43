#pragma once

#include <array>

#include "scheme.hpp"

namespace kestrel {

/// The part that two boxes share. Along a dimension in which they do not meet, its size is zero.
Box overlap(const Box& a, const Box& b);

/// Where a source or a receiver is.
struct Place {
  bool is_between_cells() const { return offset != std::array<double, 3>{}; }

  Triple cell{};                   ///< The nearest.
  std::array<double, 3> offset{};  ///< From that one, in cells.
};

double squared_distance(const Place& a, const Place& b);

/// The cells that stand for a place, each with a weight. A receiver hears their weighted sum, and a
/// source is shared among them. The weights are a sinc under a Kaiser window (Hicks, 2002), which
/// is within 0.2% of a true point for waves of four cells and longer.
struct Window {
  static constexpr Index kWidth = 8;

  Window() = default;
  Window(const Place& place, const Scheme& scheme);

  /// Its cells, without the cost of the weights.
  static Box cells_of(const Place& place, const Scheme& scheme);

  /// Calls `visit(i, j, k, weight)` for those of its cells that are in `box`.
  template <class Visit>
  void for_each_in(const Box& box, Visit visit) const {
    const Triple& first = cells.lower;
    overlap(cells, box).for_each([&](Index i, Index j, Index k) {
      visit(i, j, k,
            double{weights[0][i - first[0]]} * weights[1][j - first[1]] * weights[2][k - first[2]]);
    });
  }

  Box cells;
  std::array<std::array<float, kWidth>, 3> weights{};  ///< Along each axis, from the first cell on.
};

}  // namespace kestrel
