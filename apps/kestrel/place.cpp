#include "place.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace kestrel {
namespace {

using std::numbers::pi;

constexpr Index kRadius = Window::kWidth / 2;
constexpr double kKaiserShape = 6.31;  // The best for this radius and waves of four cells.

/// The modified Bessel function I0 of the root of `square`.
constexpr double bessel_of_root(double square) {
  double sum = 1;
  for (int n = 16; n > 0; --n) sum = 1 + sum * square / (4 * n * n);
  return sum;
}

/// The weight of the cell that is `steps` from the nearest. `sine` is that of pi times `offset`.
double windowed_sinc(Index steps, double offset, double sine) {
  constexpr double kSquare = kKaiserShape * kKaiserShape, kPeak = bessel_of_root(kSquare);
  const double distance = offset - static_cast<double>(steps), radii = distance / kRadius;
  if (std::abs(radii) >= 1) return 0;
  const double sinc = (steps % 2 == 0 ? sine : -sine) / (pi * distance);
  return sinc * bessel_of_root(kSquare * (1 - radii * radii)) / kPeak;
}

}  // namespace

Box overlap(const Box& a, const Box& b) {
  Box shared;
  for (int axis = 0; axis < 3; ++axis) {
    shared.lower[axis] = std::max(a.lower[axis], b.lower[axis]);
    shared.upper[axis] = std::max(shared.lower[axis], std::min(a.upper[axis], b.upper[axis]));
  }
  return shared;
}

double squared_distance(const Place& a, const Place& b) {
  double square = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double cells =
        static_cast<double>(a.cell[axis] - b.cell[axis]) + (a.offset[axis] - b.offset[axis]);
    square += cells * cells;
  }
  return square;
}

Box Window::cells_of(const Place& place, const Scheme& scheme) {
  Box cells;
  for (int axis = 0; axis < 3; ++axis) {
    const double offset = place.offset[axis];
    cells.lower[axis] = place.cell[axis] - (offset == 0 ? 0 : offset > 0 ? kRadius - 1 : kRadius);
    cells.upper[axis] = cells.lower[axis] + (offset == 0 ? 1 : kWidth);
  }
  return overlap(cells, {.upper = scheme.extent()});
}

Window::Window(const Place& place, const Scheme& scheme) : cells(cells_of(place, scheme)) {
  for (int axis = 0; axis < 3; ++axis) {
    const double offset = place.offset[axis];
    if (offset == 0) {
      weights[axis][0] = 1;
      continue;
    }
    const double sine = portable_exp({0, pi * offset}).imag();
    const auto weight = [&](Index at) {
      return windowed_sinc(at - place.cell[axis], offset, sine);
    };
    // Above a free surface the wave is its own image with the sign changed.
    const bool has_image = axis == 2 && scheme.has_free_surface();
    for (Index n = 0; n < cells.size(axis); ++n) {
      const Index at = cells.lower[axis] + n;
      weights[axis][n] = static_cast<float>(weight(at) - (has_image ? weight(-at) : 0));
    }
  }
}

}  // namespace kestrel
