// What the controller owes a job beyond the promises: its own budget, newcomers that soon work, and
// no resize without a reason.

#include "sim/checks/step_time.hpp"
#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;

class Steering : public TimedScript {
 protected:
  Seconds time_until_working(int number) {
    const Seconds began = cluster().now();
    run_until([&] { return works(number); });
    return cluster().now() - began;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Steering, ::testing::Range(1, 5));

// The seed takes five supersteps to cross, and its debt is paid in smaller instalments.
TEST_P(Steering, ASmallerStallBudgetIsKept) {
  const auto more = [](Scenario& it) { it.settings.set_stall_budget_s(0.5); };
  begin_at({.kernel_s = 1, .crossing_s = 5, .tiles = 1, .more = more}, 1, 1);
  join(1);
  reclaim(0, 1);
  EXPECT_LT(time_until_gone(0, 1), 120);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_P(Steering, AGrowRelievesTheSurvivorThatALossHasOverloaded) {
  adjust_ = [](Scenario& it) {
    for (TileId tile = 0; tile < 8; ++tile) it.kernel_s[tile] = 1;
  };
  begin(4, 1);
  run_for(40);
  join(4);
  node(1 + GetParam() % 3).crash();
  EXPECT_LT(time_until_working(4), 20);
  EXPECT_THAT(events("rollback"), ::testing::SizeIs(1));
}

TEST_P(Steering, ANewcomerDoesNotWaitForARoundOfBalancing) {
  begin_at({.kernel_s = 0.02, .crossing_s = 1}, 4, 1);
  // Only now, or the balancing might be over before the first save, which begin_at() waits for.
  for (TileId tile = 0; tile < 16; ++tile) cluster().scenario().kernel_s[tile] = 0.2;
  run_until([&] { return !cluster().record().resizes().empty(); });
  ASSERT_EQ(cluster().record().resizes_size(), 1);
  ASSERT_FALSE(cluster().record().resizes(0).wave());
  join(4);
  run_for(1);
  EXPECT_TRUE(cluster().record().resizes(0).wave());
  time_until_working(4);
}

TEST_P(Steering, ALongDrainTakesOnANewcomer) {
  begin_at({.kernel_s = 0.05, .crossing_s = 0.5}, 8, 1);
  reclaim(2, 8);
  run_for(3);
  start(8);
  run_until_event("resize_commit");
  EXPECT_TRUE(cluster().member(node(8).id())->working());
}

TEST_P(Steering, ANewcomerTakesTheLeaversPlaceInADrainThatHasOnlyBegun) {
  begin_at({.kernel_s = 0.05, .crossing_s = 0.5}, 4, 1);
  const auto before = holdings_of(cluster().record().layout());
  const NodeId leaver = node(3).id();
  reclaim(3, 4);
  run_until_event("resize_begin");
  join(4);
  run_until_event("resize_commit");
  EXPECT_EQ(holdings_of(cluster().record().layout())[node(4).id()], before.at(leaver));
}

// The drain has a newcomer in its leaver's place, and takes a quarter of a minute.
TEST_P(Steering, AFurtherNewcomerIsSeededBesideADrain) {
  begin_at({.kernel_s = 0.05, .crossing_s = 0.5}, 4, 2);
  join(4);
  reclaim(3, 4);
  run_until_event("resize_begin");
  join(5);
  run_until_event("resize_begin");
  EXPECT_EQ(cluster().record().resizes_size(), 2);
  time_until_gone(3, 4);
  time_until_working(4);
  time_until_working(5);
  EXPECT_THAT(events("resize_commit"), ::testing::SizeIs(2));
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

TEST_P(Steering, AWaveThatLosesItsNewcomerDoesNotDisturbTheDrain) {
  begin_at({.kernel_s = 0.05, .crossing_s = 0.5}, 4, 2);
  join(4);
  reclaim(3, 4);
  run_until_event("resize_begin");
  join(5);
  run_until_event("resize_begin");
  node(5).crash();
  time_until_gone(3, 4);
  EXPECT_THAT(events("resize_begin"), ::testing::SizeIs(2));
  EXPECT_THAT(events("resize_abort"), ::testing::SizeIs(1));
  EXPECT_THAT(events("resize_commit"), ::testing::SizeIs(1));
}

TEST_P(Steering, OneSlowKernelDoesNotSetANewcomerAside) {
  begin_at({.kernel_s = 0.05}, 4, 1);
  machine(4).next_kernel_delay = 0.2 * GetParam();
  start(4);
  EXPECT_LT(time_until_working(4), 10);
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

// Each node in turn is half as fast for two supersteps.
TEST_P(Steering, PassingUnevennessMovesNoTile) {
  begin_at({.kernel_s = 0.03}, 4, 0);
  for (int turn = 0; turn < 40; ++turn) {
    machine(turn % 4).slowdown = 2;
    run_for(2);
    machine(turn % 4).slowdown = 1;
    run_for(4);
  }
  EXPECT_THAT(events("resize_begin"), IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
