#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>
#include <utility>

#include "options.hpp"

// Loops over a row that say how they are vectorised. The compiler's own end in single cells, which
// take a third of the time of a row of 116. Each lane does what a single cell would, to the bit.
// See journal/kestrel-speed.md.

namespace kestrel {

using Floats8 [[gnu::vector_size(32)]] = float;
using Floats16 [[gnu::vector_size(64)]] = float;

/// Stands for the cells of a row from `i` on: one `float`, or a vector of them.
template <class Floats>
struct Cells {
  static constexpr Index kCount = sizeof(Floats) / 4;

  [[gnu::always_inline]] Floats of(const float* row) const {
    Floats values;
    std::memcpy(&values, row + i, sizeof values);
    return values;
  }

  /// The cells so far along the row, which must have `kHalo` more at both ends. A load of 64 bytes
  /// nearly always crosses a cache line, so those are shuffled out of the two outermost.
  template <int kShift, int kHalo>
  [[gnu::always_inline]] Floats beside(const float* row) const {
    if constexpr (kCount < 16 || kShift == kHalo || kShift == -kHalo) {
      return of(row + kShift);
    } else {
      return [&]<int... kLane>(std::integer_sequence<int, kLane...>)
                 __attribute__((always_inline)) {
                   constexpr int kFirst = kHalo + kShift;
                   return __builtin_shufflevector(
                       of(row - kHalo), of(row + kHalo),
                       kFirst + kLane + (kFirst + kLane < 16 ? 0 : 16 - 2 * kHalo)...);
                 }(std::make_integer_sequence<int, 16>());
    }
  }

  /// These two ask for cells that a loop will reach a little later, since one that computes much
  /// has too few loads in flight. Rows follow each other, so they reach into the next. Processors
  /// with narrower vectors lost by it. See journal/kestrel-roofline.md.
  [[gnu::always_inline]] void fetch_from_memory(const float* row) const { fetch<512, 2>(row); }
  [[gnu::always_inline]] void fetch_from_cache(const float* row) const { fetch<256, 3>(row); }

  template <std::uintptr_t kBytesAhead, int kLocality>
  [[gnu::always_inline]] void fetch(const float* row) const {
    if constexpr (kCount == 16) {
      const std::uintptr_t later = reinterpret_cast<std::uintptr_t>(row + i) + kBytesAhead;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie beyond the array.
      __builtin_prefetch(reinterpret_cast<const void*>(later), 0, kLocality);
    }
  }

  Index i;
};

/// Sets so many cells of each row to what `compute(cells)` gives for them, as an array. It may read
/// the old values of those cells, but no others of these rows.
template <class Floats, std::size_t kRows, class Compute>
[[gnu::always_inline]] inline void update_rows(const std::array<float*, kRows>& rows, Index count,
                                               Compute compute) {
  constexpr Index kWidth = Cells<Floats>::kCount;
  const auto store = [&](Index i, const auto& values) __attribute__((always_inline)) {
    for (std::size_t n = 0; n < kRows; ++n) {
      const auto value = values[n];
      std::memcpy(rows[n] + i, &value, sizeof value);
    }
  };
  if (count < kWidth) {
    for (Index i = 0; i < count; ++i) store(i, compute(Cells<float>{i}));
    return;
  }
  Index i = 0;
  for (; i + 2 * kWidth <= count; i += kWidth) {
    for (const float* row : rows) Cells<Floats>{i}.fetch_from_memory(row);
    store(i, compute(Cells<Floats>{i}));
  }
  for (const float* row : rows) Cells<Floats>{i}.fetch_from_memory(row);
  // The last vector overlaps this one, so both are computed before either is stored.
  const auto values = compute(Cells<Floats>{i});
  if (i + kWidth < count) store(count - kWidth, compute(Cells<Floats>{count - kWidth}));
  store(i, values);
}

/// Calls `run<Floats>()` with the best for rows so long. The caller is BELLOWS_VECTORISED_512.
template <class Run>
[[gnu::always_inline]] inline void with_vectors_for(Index count, Run run) {
#ifdef __x86_64__
  if (count >= 16 && __builtin_cpu_supports("avx512f")) return run.template operator()<Floats16>();
#endif
  run.template operator()<Floats8>();
}

}  // namespace kestrel
