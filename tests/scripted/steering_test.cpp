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

  struct Times {
    Seconds tiles_moved = 0;
    Seconds leaver_gone = 0;
  };
  enum class Receivers : std::uint8_t { kStayers, kNewcomer };

  /// Of machine 3. It takes ten seconds to commit.
  void begin_a_drain(Receivers receivers) {
    begin_at({.kernel_s = 0.05, .crossing_s = 0.5}, 4, 2);
    if (receivers == Receivers::kNewcomer) join(4);
    reclaim(3, 4);
    run_until_event("resize_begin");
  }

  Times finish_the_drain() {
    const NodeId leaver = node(3).id();
    run_until([&] { return !holdings_of(cluster().record().layout()).contains(leaver); });
    const Seconds moved = cluster().now();
    time_until_gone(3, 4);
    return {moved, cluster().now()};
  }

  /// In a cluster of its own, where nothing else happens.
  static Times times_alone(Receivers receivers);

  void expect_the_drain_to_lose_no_time() {
    constexpr Seconds kHalfASuperstep = 0.4;
    const Times beside = finish_the_drain();
    const Times alone = times_alone(Receivers::kNewcomer);
    EXPECT_LT(beside.tiles_moved, alone.tiles_moved + kHalfASuperstep);
    EXPECT_LT(beside.leaver_gone, alone.leaver_gone + kHalfASuperstep);
  }
};

Steering::Times Steering::times_alone(Receivers receivers) {
  struct Twin : Steering {
    void TestBody() override {}
  } twin;
  twin.begin_a_drain(receivers);
  const Times times = twin.finish_the_drain();
  twin.TearDown();
  return times;
}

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
  // One plan, in two parts: the costly tiles move once their takers have given cheap ones away.
  const auto rounds = cluster().record().resizes();
  ASSERT_EQ(rounds.size(), 2);
  for (const auto& round : rounds) ASSERT_FALSE(round.wave() || round.drain());
  ASSERT_EQ(rounds[0].awaits(), 0);
  ASSERT_EQ(rounds[1].awaits(), rounds[0].id());
  join(4);
  run_for(1);
  ASSERT_EQ(cluster().record().resizes_size(), 1);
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
  begin_a_drain(Receivers::kStayers);
  const auto share = holdings_of(cluster().record().layout()).at(node(3).id());
  join(4);
  run_until_event("resize_commit");
  EXPECT_EQ(holdings_of(cluster().record().layout())[node(4).id()], share);
  EXPECT_FALSE(protocol::takes_part(cluster().record().layout(), node(3).id()));
  EXPECT_LE(finish_the_drain().leaver_gone, times_alone(Receivers::kStayers).leaver_gone);
  EXPECT_THAT(events("resize_abort"), ::testing::SizeIs(1));
}

// The drain is planned again when it comes, and when it dies.
TEST_P(Steering, ANewcomerThatDiesInTheLeaversPlaceDoesNotMakeItLater) {
  begin_a_drain(Receivers::kStayers);
  join(4);
  run_until_event("resize_begin");
  node(4).crash();
  EXPECT_LE(finish_the_drain().leaver_gone, times_alone(Receivers::kStayers).leaver_gone);
  EXPECT_THAT(events("resize_abort"), ::testing::SizeIs(2));
  EXPECT_THAT(events("resize_commit"), ::testing::SizeIs(1));
}

TEST_P(Steering, AFurtherNewcomerIsSeededBesideADrain) {
  begin_a_drain(Receivers::kNewcomer);
  join(5);
  run_until_event("resize_begin");
  EXPECT_EQ(cluster().record().resizes_size(), 2);
  expect_the_drain_to_lose_no_time();
  time_until_working(4);
  time_until_working(5);
  EXPECT_THAT(events("resize_commit"), ::testing::SizeIs(2));
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

// With two beginnings and one commit, which is the drain's, the one abort is the wave's own.
TEST_P(Steering, AWaveThatLosesItsNewcomerDoesNotDisturbTheDrain) {
  begin_a_drain(Receivers::kNewcomer);
  join(5);
  run_until_event("resize_begin");
  node(5).crash();
  expect_the_drain_to_lose_no_time();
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
