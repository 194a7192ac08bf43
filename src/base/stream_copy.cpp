#include "base/stream_copy.hpp"

#include <algorithm>
#include <cstdint>

// The sanitizers do not see such stores.
#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#define BELLOWS_STREAMS
#include <immintrin.h>
#endif

namespace bellows {

#ifdef BELLOWS_STREAMS
namespace {

constexpr std::size_t kLineBytes = 64;

// NOLINTBEGIN(portability-simd-intrinsics): no portable call stores past the cache.
[[gnu::target("avx")]] void stream_lines(const char* from, char* to, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(__m256i)) {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(to + at),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from + at)));
  }
  _mm_sfence();  // Or a later store could overtake them, and tell another thread that they are
                 // there.
}
// NOLINTEND(portability-simd-intrinsics)

}  // namespace
#endif

void stream_copy(std::string_view from, char* to) {
#ifdef BELLOWS_STREAMS
  const std::size_t head = -reinterpret_cast<std::uintptr_t>(to) % kLineBytes;
  if (from.size() >= head + 16 * kLineBytes && __builtin_cpu_supports("avx")) {
    const std::size_t lines = (from.size() - head) / kLineBytes * kLineBytes;
    from.copy(to, head);
    stream_lines(from.data() + head, to + head, lines);
    from.remove_prefix(head + lines);
    to += head + lines;
  }
#endif
  std::ranges::copy(from, to);
}

}  // namespace bellows
