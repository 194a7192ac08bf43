#include "protocol/work/move/comparisons.hpp"

#include <gtest/gtest.h>

namespace bellows::protocol {
namespace {

// In a job that stands still, no later comparison would ever close it.
TEST(Comparisons, AnOutcomeThatItsSeedHasOvertakenLeavesNothingOpen) {
  Comparisons comparisons([](const wire::Comparison&) {});
  comparisons.start(7);
  comparisons.seeded(7, 100);
  comparisons.add_owners(7, 100, {.hash = 1});
  EXPECT_FALSE(comparisons.is_open(7));

  comparisons.add_owners(7, 101, {.hash = 2});
  EXPECT_TRUE(comparisons.is_open(7));
  comparisons.add_ours(7, 101, {.hash = 3});
  EXPECT_TRUE(comparisons.mismatch());
}

}  // namespace
}  // namespace bellows::protocol
