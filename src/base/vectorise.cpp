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

/// So that no call of the program's sets that variable: see BELLOWS_OWN_DATA.
[[maybe_unused]] const bool kAskedEarly = may_use_avx2();

}  // namespace bellows::detail

#ifdef CPU_FEATURE_ACTIVE
// The compiler's resolver for a BELLOWS_VECTORISED function has libgcc fill in this record, and
// then reads it. Programs are linked with `--wrap`, so that it comes here for that, and finds AVX2
// only if the job allows it. The loader is still at work then, so nothing else may be called.
// For that reason too a shared library must use its own copy of this, and never the program's.
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" {
extern struct {
  unsigned vendor, type, subtype, features;
} __cpu_model;
[[gnu::weak]] int __real___cpu_indicator_init();

[[gnu::visibility("hidden"), gnu::no_sanitize("address", "thread", "undefined")]] int
__wrap___cpu_indicator_init() {
  constexpr unsigned kAvx2 = 1U << 10;
  constexpr unsigned kAvx512 = 1U << 15;
  constexpr unsigned kAvx2InCpuid = 1U << 5;
  constexpr unsigned kAvx512InCpuid = 1U << 16;
  const int result = __real___cpu_indicator_init();
  const cpuid_feature* const leaf = __x86_get_cpuid_feature_leaf(CPUID_INDEX_7);
  const unsigned active = leaf->active_array[cpuid_register_index_ebx];
  if ((active & kAvx2InCpuid) == 0) __cpu_model.features &= ~(kAvx2 | kAvx512);
  if ((active & kAvx512InCpuid) == 0) __cpu_model.features &= ~kAvx512;
  return result;
}
}
// NOLINTEND(bugprone-reserved-identifier)
#endif
