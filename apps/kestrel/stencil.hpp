#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <type_traits>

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

template <int kValue>
using Constant = std::integral_constant<int, kValue>;

/// The sum of the second derivatives along so many axes, to the eighth order. `ring(r)` adds up the
/// cells that are r away from the centre.
template <int kAxes, class Floats, class Ring>
[[gnu::always_inline]] inline Floats second_derivatives(Floats centre, Ring ring) {
  return kAxes * (-205.0F / 72) * centre + (8.0F / 5) * ring(Constant<1>()) -
         (1.0F / 5) * ring(Constant<2>()) + (8.0F / 315) * ring(Constant<3>()) -
         (1.0F / 560) * ring(Constant<4>());
}

/// The stencil runs ahead of the wave with ever smaller values, and arithmetic on denormal numbers
/// is many times slower. Dropping them here needs no processor flag.
template <class Floats>
[[gnu::always_inline]] inline Floats unless_faint(Floats value) {
  constexpr float kFaint = 1e-18F;
  if constexpr (std::is_same_v<Floats, float>) {
    return std::abs(value) < kFaint ? 0 : value;
  } else {  // On the bits, since g++ compares lane by lane if the processor's vectors are narrower.
    using Bits = decltype(value < kFaint);
    const auto bits = reinterpret_cast<Bits>(value);
    const Bits is_faint = ((bits & INT32_MAX) - std::bit_cast<std::int32_t>(kFaint)) >> 31;
    return reinterpret_cast<Floats>(bits & ~is_faint);
  }
}

}  // namespace kestrel
