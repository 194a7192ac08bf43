#pragma once

#include <cmath>

#include "options.hpp"

// What the time step and the matched layer share.

namespace kestrel {

/// The rows of one field on a box. It is all that a loop needs of a view, in a tenth of the bytes.
template <class T>
struct Rows {
  Rows() = default;
  explicit Rows(const bellows::View<T>& view) : Rows(view, view.box().lower) {}
  Rows(const bellows::View<T>& view, const Triple& corner)
      : first(view.at(corner[0], corner[1], corner[2])), dj(view.stride(1)), dk(view.stride(2)) {}

  /// `j` and `k` count from the box's corner.
  T* operator()(Index j, Index k) const { return first + j * dj + k * dk; }

  T* first = nullptr;
  Index dj = 0;
  Index dk = 0;
};

/// Calls `visit(i)` along a row, for a stencil too wide for the compiler to prove free of overlaps.
template <class Visit>
[[gnu::always_inline]] inline void along_row(Index from, Index to, Visit visit) {
  BELLOWS_INDEPENDENT
  for (Index i = from; i < to; ++i) visit(i);
}

/// The sum of the second derivatives along so many axes, to the eighth order. `ring(r)` adds up the
/// cells that are r away from the centre.
template <int kAxes, class Ring>
[[gnu::always_inline]] inline float second_derivatives(float centre, Ring ring) {
  return kAxes * (-205.0F / 72) * centre + (8.0F / 5) * ring(1) - (1.0F / 5) * ring(2) +
         (8.0F / 315) * ring(3) - (1.0F / 560) * ring(4);
}

/// The stencil runs ahead of the wave with ever smaller values, and arithmetic on denormal numbers
/// is many times slower. Dropping them here needs no processor flag.
[[gnu::always_inline]] inline float unless_faint(float value) {
  return std::abs(value) < 1e-18F ? 0 : value;
}

}  // namespace kestrel
