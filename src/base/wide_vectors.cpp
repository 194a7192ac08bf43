#include "base/wide_vectors.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace bellows {

void clear_wide_vectors() {
#ifdef __x86_64__
  static constexpr auto kClear = []() __attribute__((target("avx"))) { _mm256_zeroupper(); };
  if (__builtin_cpu_supports("avx")) kClear();
#endif
}

}  // namespace bellows
