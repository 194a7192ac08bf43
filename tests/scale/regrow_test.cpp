#include <gtest/gtest.h>

#include "scale/story.hpp"

namespace bellows::sim {
namespace {

/// 32 nodes shrink to 7, whose supersteps take 22 s, and 25 come back. Gives the grow's figures.
nlohmann::json regrow(Act act) {
  act.grant = 25;
  act.join_s = 4;
  const auto figures = play({.nodes = 32,
                             .tiles = 850,
                             .state_bytes = 1.6e9,
                             .superstep_s = 4.4,
                             .link_mbit = 54,
                             .unevenness = 0.25,
                             .plan_s = 0.2,
                             .rest_steps = 3,
                             .acts = {{.release = 25}, act}});
  EXPECT_EQ(figures["failure"], "");
  return figures.at("acts").at(1);
}

// A wait depends on where the boundaries fall, so the grant begins at several points of a
// superstep. One seed that cannot be checked in the first after the rollback would add 20 s.
TEST(Regrow, ThoseWhoCameBeforeACrashWorkOneSuperstepAfterIt) {
  Seconds sum = 0;
  for (const Seconds wait_s : {0, 7, 14}) {
    const auto figures = regrow({.wait_s = wait_s, .over_s = 90, .crash_after_s = wait_s + 30});
    EXPECT_EQ(figures["rollbacks"], 1);
    EXPECT_LT(figures["stall_s"], 2) << wait_s;
    sum += figures["in_use_s"].get<Seconds>();
  }
  EXPECT_LT(sum / 3, 65);
}

}  // namespace
}  // namespace bellows::sim
