#include "bellows/vectorise.hpp"

#if defined(__x86_64__) && __has_include(<sys/platform/x86.h>)
#define _Bool bool  // glibc's header is for C.
#include <sys/platform/x86.h>
#endif

namespace bellows::detail {

// glibc's word is the processor's, less what GLIBC_TUNABLES rules out: see hwcaps_to_match().
bool may_use_avx2() {
#ifdef CPU_FEATURE_ACTIVE
  static const bool may = CPU_FEATURE_ACTIVE(AVX2);
  return may;
#elif defined(__x86_64__)
  return __builtin_cpu_supports("avx2");
#else
  return false;
#endif
}

}  // namespace bellows::detail
