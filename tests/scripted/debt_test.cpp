// Shadows that fall behind. Besides what each expects, no superstep may stall for 2 s.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class Debt : public TimedScript {
 protected:
  Seconds time_until(const std::function<bool()>& done) {
    const Seconds began = cluster().now();
    run_until(done);
    return cluster().now() - began;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Debt, ::testing::Range(1, 5));

// The kernels cost nothing, so only the faces can be behind.
TEST_P(Debt, AGrowEndsThoughFacesCrossMoreSlowlyThanTheJobSteps) {
  begin_at({.kernel_s = 1e-6, .more = [](Scenario& it) { it.fabric.latency = 0.05; }}, 2, 1);
  cluster().network().throttle_faces(machine(2).port, 0.02);
  join(2);
  EXPECT_LT(time_until([&] { return !events("resize_commit").empty(); }), 60);
  cluster().network().throttle_faces(machine(2).port, 0);
}

// At full speed the job would run 30 supersteps meanwhile, and they could not be replayed in time.
TEST_P(Debt, TheJobSlowsDownWhileItsOneCostlySeedCrosses) {
  begin_at({.kernel_s = 2, .crossing_s = 42, .tiles = 1}, 1, 1);
  join(1);
  reclaim(0, 1);
  time_until_gone(0, 1);
  for (const auto& why : warnings())
    EXPECT_THAT(why, ::testing::Not(::testing::HasSubstr("stall")));
}

// All seeds share the owner's link and come late. Those with a costly tile have no time to spare.
TEST_P(Debt, AWaveSeedsAgainWhatItWouldTakeLongToReplay) {
  const auto more = [](Scenario& it) { it.kernel_s[0] = it.kernel_s[7] = 9; };
  begin_at({.kernel_s = 1, .crossing_s = 10, .threads = 4, .tiles = 8, .more = more}, 1, 6);
  for (int number = 1; number < 7; ++number) start(number);
  run_until_event("resize_begin");
  EXPECT_LT(time_until([&] { return cluster().record().resizes().empty(); }), 200);
}

// Two tiles at a fifth of the speed fit into the superstep, but what it got next would not.
TEST_P(Debt, ACrawlIsNotHiddenByASmallShare) {
  begin_at({.kernel_s = 0.15}, 4, 8);
  crawl(11, 5, 60);
  for (int number = 4; number < 12; ++number) start(number);
  reclaim(3, 4);
  time_until_gone(3, 4);
  EXPECT_FALSE(works(11));
  run_until([&] { return works(11); });
}

TEST_P(Debt, ThePaceFallsWhenACrawlEnds) {
  begin_at({.kernel_s = 2, .tiles = 1}, 1, 1);
  crawl(1, 15, 10);
  join(1);
  reclaim(0, 1);
  EXPECT_LT(time_until_gone(0, 1), 45);
}

TEST_P(Debt, ADrainLeavesItsCrawlingReceiverForOneThatComesLater) {
  begin_at({.kernel_s = 0.1}, 2, 2);
  crawl(2, 2.2, 200);
  join(2);
  reclaim(0, 2);
  run_for(12);
  join(3);
  time_until_gone(0, 2);
  EXPECT_TRUE(works(3));
}

// The job went at the crawler's pace for a while, which says nothing of the supersteps to come.
TEST_P(Debt, ALongPacedSuperstepDoesNotBringOnTheLastChance) {
  begin_at({.kernel_s = 0.5, .crossing_s = 0.01, .tiles = 8}, 1, 1);
  crawl(1, 30, 50);
  join(1);
  reclaim(0, 1);
  EXPECT_LT(time_until_gone(0, 1), 120);
}

TEST_P(Debt, ACrawlerHasNoLastChanceIfStartingAgainIsQuicker) {
  begin_at({.kernel_s = 0.6, .crossing_s = 1, .tiles = 8}, 8, 1);
  crawl(8, 3, 60);
  join(8);
  reclaim(7, 8, 0.5);
  time_until_gone(7, 8);
  EXPECT_FALSE(works(8));
}

// A save has the links when the drain begins.
TEST_P(Debt, ASeedThatHasWaitedForTheLinkIsTakenAfresh) {
  begin_at({.kernel_s = 3, .crossing_s = 10, .tiles = 2}, 2, 1);
  run_for(9);
  start(2);
  reclaim(1, 2);
  EXPECT_LT(time_until_gone(1, 2), 55);
}

// The drain begins in the first superstep after the grow, whose tiles are still on their old owner.
TEST_P(Debt, TilesThatComeStraightBackArePulledWithoutAnotherSuperstep) {
  begin_at({.kernel_s = 0.5, .crossing_s = 0.01, .tiles = 8}, 1, 1);
  start(1);
  run_until_event("resize_commit");
  reclaim(1, 2);
  machine(1).next_kernel_delay = 3;
  run_until_event("switch");
  const Step step = node(0).gauges().step;
  run_until([&] { return node(0).gauges().shadows == 4; });
  EXPECT_EQ(node(0).gauges().step, step);
}

}  // namespace
}  // namespace bellows::sim
