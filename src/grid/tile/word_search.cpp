#include "grid/tile/word_search.hpp"

#include <cstring>

namespace bellows::grid {
namespace {

using Words1 [[gnu::vector_size(4)]] = std::uint32_t;
using Words4 [[gnu::vector_size(16)]] = std::uint32_t;
using Words8 [[gnu::vector_size(32)]] = std::uint32_t;
using Words16 [[gnu::vector_size(64)]] = std::uint32_t;

/// Rows are at least a vector long. The last vector of each overlaps the one before.
template <class Vector>
[[gnu::always_inline]] inline bool search_by(const Rows& rows, std::uint32_t word) {
  constexpr std::size_t kBytes = sizeof(Vector);
  // The least difference from the word, by lane. Two, so that neither waits for the other.
  Vector even = ~Vector{};
  Vector odd = even;
  const auto take = [word](Vector& least, const std::byte* at) __attribute__((always_inline)) {
    Vector words;
    std::memcpy(&words, at, kBytes);
    words ^= word;
    least = words < least ? words : least;
  };
  for (std::size_t row = 0; row < rows.count; ++row) {
    const std::byte* at = rows.first + row * rows.pitch;
    const std::byte* const last = at + rows.bytes - kBytes;
    for (; at + kBytes < last; at += 2 * kBytes) {
      take(even, at);
      take(odd, at + kBytes);
    }
    if (at < last) take(even, at);
    take(odd, last);
  }
  even = odd < even ? odd : even;
  std::uint32_t least = even[0];
  for (std::size_t lane = 0; lane < kBytes / sizeof word; ++lane)
    least = even[lane] < least ? even[lane] : least;
  return least == 0;
}

#ifdef __x86_64__
[[gnu::target("avx512f")]] bool search_by_64(const Rows& rows, std::uint32_t word) {
  return search_by<Words16>(rows, word);
}

[[gnu::target("avx2")]] bool search_by_32(const Rows& rows, std::uint32_t word) {
  return search_by<Words8>(rows, word);
}
#endif

}  // namespace

bool has_word(const Rows& rows, std::uint32_t word) {
  if (rows.count > 1 && rows.pitch == rows.bytes)
    return has_word({rows.first, rows.count * rows.bytes}, word);
#ifdef __x86_64__
  if (rows.bytes >= 64 && __builtin_cpu_supports("avx512f")) return search_by_64(rows, word);
  if (rows.bytes >= 32 && __builtin_cpu_supports("avx2")) return search_by_32(rows, word);
#endif
  if (rows.bytes >= 16) return search_by<Words4>(rows, word);
  return rows.bytes > 0 && search_by<Words1>(rows, word);
}

}  // namespace bellows::grid
