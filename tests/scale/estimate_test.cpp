#include <gtest/gtest.h>

#include <cmath>

#include "plan/sizing.hpp"
#include "scale/story.hpp"

namespace bellows::sim {
namespace {

constexpr double kTolerance = 0.25;

struct Site {
  const char* name = "";
  double node_bytes = 64 << 20;
  double link_mbit = 72;
  double oversubscription = 0;
  bool skew = false;
};

Story story_at(const Site& site, int nodes, std::vector<Act> acts) {
  return {.nodes = nodes,
          .tiles = static_cast<TileId>(nodes * (site.skew ? 48 : 24)),
          .state_bytes = nodes * site.node_bytes,
          .link_mbit = site.link_mbit,
          .oversubscription = site.oversubscription,
          .rack_nodes = 8,
          .skew = site.skew,
          .plan_s = 0.05,
          .rest_steps = site.skew ? 12 : 9,
          .acts = std::move(acts)};
}

class Estimate : public ::testing::TestWithParam<Site> {};

void expect_good_estimates(const Site& site, int nodes, int leavers) {
  for (const Seconds wait_s : {0.2, 1.6, 3.0, 3.8}) {
    if (nodes == 32 && leavers == 1 && wait_s == 0.2) continue;  // It has a test of its own.
    const auto figures = play(story_at(site, nodes, {{.release = leavers, .wait_s = wait_s}}));
    ASSERT_EQ(figures["failure"], "");
    const Seconds took = figures["acts"][0]["release_s"];
    EXPECT_NEAR(figures["acts"][0]["estimate_s"], took, kTolerance * took)
        << leavers << " of " << nodes << ", " << wait_s << " s into a superstep";
  }
}

TEST_P(Estimate, OfARunningJobIsGoodToAQuarter) {
  expect_good_estimates(GetParam(), 4, 1);
  expect_good_estimates(GetParam(), 8, 6);
  expect_good_estimates(GetParam(), 32, 1);
  expect_good_estimates(GetParam(), 32, 8);
}

TEST_P(Estimate, SoItIsForHalfOf32AndMore) {
  expect_good_estimates(GetParam(), 32, 16);
  expect_good_estimates(GetParam(), 32, 25);
}

TEST_P(Estimate, SoItIsFor25Of64) {
  expect_good_estimates(GetParam(), 64, 25);
}

TEST_P(Estimate, SoItIsFor50Of64) {
  expect_good_estimates(GetParam(), 64, 50);
}

TEST_P(Estimate, IsAsGoodForOneLeaverEarlyInASuperstep) {
  const auto figures = play(story_at(GetParam(), 32, {{.release = 1, .wait_s = 0.2}}));
  ASSERT_EQ(figures["failure"], "");
  const Seconds took = figures["acts"][0]["release_s"];
  const Seconds estimate = figures["acts"][0]["estimate_s"];
  const double error = std::abs(estimate / took - 1);
  if (!GetParam().skew) {
    EXPECT_LE(error, kTolerance);
    return;
  }
  const std::string page = "journal/bugs/a-running-jobs-estimate-can-be-too-short.md";
  ASSERT_GT(error, kTolerance) << "This passes now. Take its mark away, and amend " << page;
  ASSERT_LT(error, 0.35) << "That is not the bug of " << page;
  GTEST_SKIP() << "Expected to fail (" << page << "): the estimate is out by " << error;
}

TEST_P(Estimate, IsAsGoodAfterAGrow) {
  const auto figures =
      play(story_at(GetParam(), 32, {{.grant = 32}, {.release = 25, .wait_s = 1}}));
  ASSERT_EQ(figures["failure"], "");
  const Seconds took = figures["acts"][1]["release_s"];
  EXPECT_NEAR(figures["acts"][1]["estimate_s"], took, kTolerance * took);
}

/// As a share of the time that the release takes.
double error_before_the_job_exists(const Site& site, int nodes, int leavers) {
  const auto story = story_at(site, nodes, {{.release = leavers, .wait_s = 2}});
  const plan::JobShape job{.state_bytes = story.state_bytes,
                           .nodes = static_cast<std::uint32_t>(nodes),
                           .link_bytes_per_s = site.link_mbit * 125'000,
                           .oversubscription = std::max(1.0, site.oversubscription),
                           .step_s = story.superstep_s};
  const Seconds took = play(story)["acts"][0]["release_s"];
  return std::abs(plan::size_reclaim(job, leavers).time.released / took - 1);
}

TEST_P(Estimate, BeforeTheJobExistsIsGoodToAQuarter) {
  for (const auto& [nodes, leavers] : {std::pair(32, 16), {32, 25}, {64, 25}}) {
    EXPECT_LE(error_before_the_job_exists(GetParam(), nodes, leavers), kTolerance)
        << leavers << " of " << nodes;
  }
}

TEST_P(Estimate, SoItIsForOneLeaver) {
  const double error = error_before_the_job_exists(GetParam(), 32, 1);
  if (!GetParam().skew) {
    EXPECT_LE(error, kTolerance);
    return;
  }
  const std::string page = "journal/bugs/sizing-does-not-know-of-costly-tiles.md";
  ASSERT_GT(error, kTolerance) << "This passes now. Take its mark away, and amend " << page;
  ASSERT_LT(error, 0.5) << "That is not the bug of " << page;
  GTEST_SKIP() << "Expected to fail (" << page << "): the estimate is out by " << error;
}

TEST(SharedLinks, TheEstimateIsGoodToAQuarterWhoeverLeaves) {
  for (const bool whole_hosts : {true, false}) {
    for (const int leavers : {4, 16, 32, 48}) {
      auto story = story_at({.node_bytes = 16 << 20, .link_mbit = 18}, 64,
                            {{.release = leavers, .whole_hosts = whole_hosts, .wait_s = 1.6}});
      story.host_nodes = 4;
      const auto figures = play(story);
      ASSERT_EQ(figures["failure"], "");
      const Seconds took = figures["acts"][0]["release_s"];
      EXPECT_NEAR(figures["acts"][0]["estimate_s"], took, kTolerance * took)
          << leavers << (whole_hosts ? ", host by host" : ", as the job chooses");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Sites, Estimate,
    ::testing::Values(Site{.name = "testbed"}, Site{.name = "lean", .link_mbit = 288},
                      Site{.name = "racks", .oversubscription = 2},
                      Site{.name = "skew", .skew = true},
                      Site{.name = "target", .node_bytes = 6e12 / 256, .link_mbit = 25'000}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace bellows::sim
