#include "node/vigil.hpp"

#include <gtest/gtest.h>

namespace bellows::node {
namespace {

TEST(Vigil, AThreadWaitsAwakeForNoLongerThanItHasComputed) {
  Vigil vigil;
  EXPECT_DOUBLE_EQ(vigil.begin(0.03), 0.03);
  vigil.end(0.04);
  EXPECT_NEAR(vigil.begin(0.045), 0.025, 1e-9);
  vigil.end(0.07);
  EXPECT_EQ(vigil.begin(0.07), Vigil::kLeast);  // Its kernel slept.
  vigil.end(0.07);
  EXPECT_EQ(vigil.begin(100), Vigil::kMost);
}

}  // namespace
}  // namespace bellows::node
