#include "base/spare_bytes.hpp"

#include <gtest/gtest.h>

namespace bellows {
namespace {

constexpr std::size_t kSize = 1 << 20;

/// New bytes are zero, so any others have been used before.
void leave_spare(std::size_t size) {
  free_spare_bytes();
  share_and_reuse(Bytes(size, 'x'));
}

TEST(SpareBytes, AreUsedAgainOnceNobodyHoldsThem) {
  leave_spare(kSize);
  const SharedBytes held = share_and_reuse(take_spare_bytes(kSize));
  EXPECT_EQ(held->back(), 'x');
  EXPECT_EQ(take_spare_bytes(kSize).back(), '\0');
}

TEST(SpareBytes, MakeWayForThoseOfAnotherSize) {
  leave_spare(kSize);
  EXPECT_EQ(take_spare_bytes(kSize + 1), Bytes(kSize + 1, '\0'));
  EXPECT_EQ(take_spare_bytes(kSize).back(), '\0');
}

}  // namespace
}  // namespace bellows
