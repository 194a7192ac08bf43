#include "protocol/coordinator/state/speeds.hpp"

#include <gtest/gtest.h>

#include "wire/speeds.hpp"

namespace bellows::protocol {
namespace {

void run(Speeds& speeds, std::uint32_t nodes, Seconds step_s, int steps = 30,
         std::uint32_t phase = 0) {
  for (int step = 0; step < steps; ++step)
    speeds.count(nodes, phase, {1, step_s, step_s / 2, step_s / 2});
}

TEST(Speeds, SlowFirstSuperstepsDoNotMakeAGrowLookGood) {
  Speeds speeds;
  run(speeds, 2, 20, 2);
  run(speeds, 2, 1);
  run(speeds, 4, 1);
  EXPECT_DOUBLE_EQ(wire::speedup_of(speeds.describe().last_grow()), 1);
  EXPECT_EQ(speeds.describe().vain_grow().before().nodes(), 2);
  EXPECT_DOUBLE_EQ(wire::efficiency_of(speeds.describe().now()), 0.5);
}

TEST(Speeds, AStallDecidesNoComparisonButCountsAgainstEfficiency) {
  Speeds speeds;
  run(speeds, 2, 0.02, 300);
  run(speeds, 4, 0.01, 1000);
  speeds.count(4, 0, {1, 30, 0.005, 0.005});
  run(speeds, 4, 0.01, 100);
  EXPECT_NEAR(wire::speedup_of(speeds.describe().last_grow()), 2, 1e-6);
  EXPECT_LT(wire::efficiency_of(speeds.describe().now()), 0.2);
}

TEST(Speeds, ACostlierPhaseDoesNotMakeAGrowLookBad) {
  Speeds speeds;
  run(speeds, 2, 1, 30, 0);
  run(speeds, 2, 6, 1, 1);
  run(speeds, 4, 3, 30, 1);
  EXPECT_DOUBLE_EQ(wire::speedup_of(speeds.describe().last_grow()), 2);
  EXPECT_FALSE(speeds.describe().has_vain_grow());
}

TEST(Speeds, NothingIsSaidOfPhasesThatDidNotRunBefore) {
  Speeds speeds;
  run(speeds, 2, 1, 30, 0);
  run(speeds, 4, 3, 30, 1);
  EXPECT_FALSE(speeds.describe().has_last_grow());
  EXPECT_FALSE(speeds.describe().has_vain_grow());
}

TEST(Speeds, ATrickleCountsAsOneGrowWhichOutlastsTheShrink) {
  Speeds speeds;
  run(speeds, 2, 1);
  for (std::uint32_t nodes = 3; nodes < 8; ++nodes) run(speeds, nodes, 1, 4);
  EXPECT_FALSE(speeds.describe().has_last_grow());
  run(speeds, 8, 2);
  EXPECT_DOUBLE_EQ(speeds.step_s_on(2).value(), 1);
  run(speeds, 2, 1);
  EXPECT_EQ(wire::ideal_speedup_of(speeds.describe().last_grow()), 4);
  EXPECT_FALSE(speeds.describe().has_vain_grow());
}

TEST(Speeds, TheNodesThatDidGainAreKept) {
  Speeds speeds;
  run(speeds, 2, 2);
  run(speeds, 4, 1);
  run(speeds, 8, 1);
  run(speeds, 16, 3);
  EXPECT_EQ(speeds.describe().vain_grow().before().nodes(), 4);
}

TEST(Speeds, OneNodeAmongHundredsIsNotJudged) {
  Speeds speeds;
  run(speeds, 256, 1);
  run(speeds, 257, 1.01);
  EXPECT_FALSE(speeds.describe().has_vain_grow());
}

TEST(Speeds, TheSpeedIsThatOfLate) {
  Speeds speeds;
  run(speeds, 2, 4, 10'000);
  run(speeds, 2, 1, 1000);
  EXPECT_NEAR(speeds.describe().now().step_s(), 1, 0.02);
}

}  // namespace
}  // namespace bellows::protocol
