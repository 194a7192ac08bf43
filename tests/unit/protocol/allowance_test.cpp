#include "protocol/work/allowance.hpp"

#include <gtest/gtest.h>

namespace bellows::protocol {
namespace {

constexpr Seconds kBudget = 2;

TEST(Allowance, SeedsStopBeforeTheyStallHalosThatFillTheLink) {
  EXPECT_FALSE(is_link_spent({.halos_s = 10, .seeds_s = 0.5}, 0.1, kBudget));
  EXPECT_TRUE(is_link_spent({.halos_s = 10, .seeds_s = 1.5}, 0.1, kBudget));
}

TEST(Allowance, ForwardedFacesCountButLeaveSeedsALittle) {
  EXPECT_TRUE(is_link_spent({.halos_s = 1, .forwarded_s = 1, .seeds_s = 0.5}, 0.1, kBudget));
  EXPECT_FALSE(is_link_spent({.halos_s = 1, .forwarded_s = 5, .seeds_s = 0.1}, 0.1, kBudget));
}

TEST(Allowance, SeedsMayFillALinkThatFacesHardlyUse) {
  EXPECT_FALSE(is_link_spent({.halos_s = 0.1, .forwarded_s = 0.1, .seeds_s = 60}, 0.1, kBudget));
  EXPECT_FALSE(is_link_spent({.halos_s = 1, .forwarded_s = 1, .seeds_s = 4}, 4, kBudget));
}

}  // namespace
}  // namespace bellows::protocol
