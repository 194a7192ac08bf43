#include "base/hash.hpp"

#include <gtest/gtest.h>

#include <string>

#ifdef __x86_64__
#include <cpuid.h>

namespace bellows {
namespace {

/// The processor's own account of which registers are not in their first state.
unsigned registers_in_use() {
  unsigned low = 0;
  unsigned high = 0;
  asm volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(1));
  return low;
}

TEST(Hash, LeavesNoWideVectorsToSlowTheNextKernel) {
  constexpr unsigned kCanTell = 1U << 2;
  constexpr unsigned kUpperHalves = 1U << 2 | 1U << 6;
  unsigned features = 0;
  unsigned other = 0;
  __get_cpuid_count(0xd, 1, &features, &other, &other, &other);
  if ((features & kCanTell) == 0) GTEST_SKIP() << "this processor does not say";
  const std::string cells(1 << 16, 'x');
  for (const std::uint64_t seed : {0, 7}) {
    hash_bytes(cells, seed);
    EXPECT_EQ(registers_in_use() & kUpperHalves, 0U);
  }
}

}  // namespace
}  // namespace bellows
#endif
