#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/sizing.hpp"
#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

/// 64 nodes whose links each take 7.5 s over one node's state.
struct Shrink {
  explicit Shrink(std::size_t size) {
    std::mt19937 random(1);
    resize_to(problem, size, random);
  }

  Problem problem = settled(even_problem(cubes(16, 16, 8), 64));
  double link = 32.0 * problem.bytes[0] / 7.5;
};

constexpr JobShape kKestrel = {.state_bytes = 6e12,
                               .nodes = 256,
                               .link_bytes_per_s = 25e9 / 8,
                               .memory_bytes = 512e9,
                               .step_s = 4};

TEST(Release, TheEstimateCoversTheBusiestLinkOfTheRealPlan) {
  for (const int size : {63, 40, 14}) {
    const auto [problem, link] = Shrink(size);
    const Assignment owners = choose_owners(problem).value();
    std::vector<double> traffic(64);
    for (TileId tile = 0; tile < owners.size(); ++tile) {
      if (owners[tile] == problem.owners[tile]) continue;
      traffic[owners[tile]] += problem.bytes[tile];
      if (problem.nodes[problem.owners[tile]].leaving)
        traffic[problem.owners[tile]] += problem.bytes[tile];
    }
    const Seconds seeding = std::ranges::max(traffic) / link;
    const Seconds saving =
        std::ranges::max(bytes_on(problem, choose_keepers(problem, owners))) / link;
    const Seconds step = 4.0 * 64 / size;
    Pulse with_new_cut{link, 4, 2};
    with_new_cut.can_repair = false;
    const ReleaseEstimate estimate = estimate_release(problem, with_new_cut);
    // The last superstep waits for the seeds, however long it is. So the switch comes a second of
    // messages after them, and half of an ordinary superstep.
    EXPECT_NEAR(estimate.switched, seeding + 1 + 4.0 / 2, 0.1 * estimate.switched);
    EXPECT_GE(estimate.switched, std::max(seeding, step));
    EXPECT_LE(estimate.switched, seeding + step);
    EXPECT_GE(estimate.released, seeding + saving);
    EXPECT_LE(estimate.released, seeding + saving + step);
    EXPECT_LT(estimate_release(problem, {link, 4, 2, false}).released, estimate.switched + 1);
    // Moving the kept cut pays only if few leave. Their second copies still have to cross.
    const Seconds by_repair = estimate_release(problem, {link, 4, 2}).released;
    if (size == 63) {
      EXPECT_LT(by_repair, seeding + saving);
      EXPECT_GT(by_repair, estimate.switched);
    } else {
      EXPECT_EQ(by_repair, estimate.released);
    }
  }
}

TEST(Release, SizingAgreesWithTheEstimateForALiveJob) {
  for (const int size : {60, 32, 14}) {
    const auto [problem, link] = Shrink(size);
    EXPECT_NEAR(size_reclaim(kKestrel, 4 * (64 - size)).time.released,
                estimate_release(problem, {0.85 * link, 4, 2, true, size_job(kKestrel, 120).save_s})
                    .released,
                0.1);
  }
}

TEST(Release, TheDeepestReclaimIsTheLastThatMeetsTheDeadline) {
  const Sizing sizing = size_job(kKestrel, 120);
  EXPECT_EQ(sizing.steps_per_save, 3u);
  EXPECT_GE(sizing.deepest.leavers, 200u);
  EXPECT_LE(sizing.deepest.time.released, 120);
  EXPECT_GT(size_reclaim(kKestrel, sizing.deepest.leavers + 1).time.released, 120);
  EXPECT_EQ(size_job(kKestrel, 5).deepest.leavers, 0u);
}

TEST(Release, MemoryAndUplinksLimitAReclaimToo) {
  JobShape lean = kKestrel;
  lean.memory_bytes = 120e9;
  EXPECT_EQ(size_job(lean, 120).deepest.leavers, 156u);
  EXPECT_EQ(size_job(lean, 120).deepest.fit, Fit::kSpills);
  JobShape narrow = kKestrel;
  narrow.oversubscription = 8;
  EXPECT_NEAR(size_job(narrow, 120).save_s, 8 * size_job(kKestrel, 120).save_s, 1e-9);
  EXPECT_LT(size_job(narrow, 120).deepest.leavers, 200u);
}

TEST(Release, SlowLanesLimitANodeButNotAnUplink) {
  JobShape slow = kKestrel;
  slow.carried_bytes_per_s = 0.85 * kKestrel.link_bytes_per_s / 2;
  EXPECT_NEAR(size_job(slow, 120).save_s, 2 * size_job(kKestrel, 120).save_s, 1e-9);
  slow.oversubscription = 8;
  EXPECT_NEAR(size_job(slow, 120).save_s, 8 * size_job(kKestrel, 120).save_s, 1e-9);
}

TEST(Leavers, PreemptibleNodesGoFirstThenSparesAndTheSparedLastOfItsKind) {
  Problem problem = settled(even_problem(cubes(4, 4, 4), 4));
  add_nodes(problem, 1);
  problem.nodes[0].leaving = true;
  problem.nodes[1].preemptible = problem.nodes[3].preemptible = true;
  EXPECT_THAT(choose_leavers(problem, 9, 3), ::testing::ElementsAre(1, 3, 4, 2));
  EXPECT_THAT(choose_leavers(problem, 9, 1), ::testing::ElementsAre(3, 1, 4, 2));
  EXPECT_EQ(choose_leavers(problem, 9, 4).back(), 4);
}

TEST(Leavers, LeaveSurvivorsInEveryRack) {
  Problem problem = even_problem(cubes(8, 8, 8), 32);
  for (Node& node : problem.nodes) node.rack = node.host / 8;
  problem = settled(problem);
  std::vector<int> from_rack(4);
  for (const NodeIndex node : choose_leavers(problem, 24, 0)) ++from_rack[problem.nodes[node].rack];
  EXPECT_THAT(from_rack, ::testing::Each(6));
}

}  // namespace
}  // namespace bellows::plan::testing
