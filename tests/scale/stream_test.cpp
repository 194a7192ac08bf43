#include <gtest/gtest.h>

#include "scale/story.hpp"

namespace bellows::sim {
namespace {

// Real links have less room than the model's, and on full ones news is slow. See
// journal/where-a-streams-time-goes.md.
TEST(Stream, OnTightLinksWithSlowNewsNobodyIsKilled) {
  const auto figures = play(
      {.nodes = 32,
       .tiles = 1200,
       .state_bytes = 32.0 * (8 << 20),
       .link_mbit = 8,
       .halo_bytes = 8,
       .skew = true,
       .as_kestrel = true,
       .latency_s = 0.1,
       .plan_s = 0.05,
       .stream = {
           .lasts_s = 240, .stable = 8, .every_s = 15, .jitter = 0.3, .replaced_after_s = 60.5}});
  ASSERT_EQ(figures["failure"], "");
  const auto& stream = figures["stream"];
  EXPECT_EQ(stream["killed"], 0);
  EXPECT_EQ(stream["rollbacks"], 0);
  EXPECT_GT(stream["useful"], 0.7);
  EXPECT_LT(stream["longest_unsaved_s"], 180);
}

}  // namespace
}  // namespace bellows::sim
