// Stalls, deadlines and idle nodes. Besides what each expects, no superstep may stall for 2 s.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;
using ::testing::Le;
using ::testing::SizeIs;

class Stalls : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, Stalls, ::testing::Range(1, 9));

// The newcomer will have no time to spare, so one superstep of debt would take it minutes to
// replay.
TEST_P(Stalls, ADrainOntoOneNewcomerLeavesNoDebt) {
  begin_at({.kernel_s = 0.28, .crossing_s = 0.003}, 16, 1);
  reclaim(0, 16);
  start(16);
  EXPECT_LT(time_until_gone(0, 16), 90);
  EXPECT_THAT(events("warning"), IsEmpty());
}

TEST_P(Stalls, SeedsDoNotGrowOldTogetherOnASlowLink) {
  begin_at({.kernel_s = 0.1, .crossing_s = 0.15}, 8, 0);
  reclaim(1, 8);
  EXPECT_LT(time_until_gone(1, 8), 100);
  EXPECT_THAT(events("warning"), IsEmpty());
}

class BusyDrain : public Stalls {
 protected:
  /// Supersteps in a second, while all but two nodes are drained. Transfers take that share of one
  /// survivor's processors, from the request on.
  double steps_per_s_at(double share) {
    begin_at({.kernel_s = 0.005, .crossing_s = 0.3}, 8, 0);
    const Seconds began = cluster().now();
    const Step first = cluster().scenario().workload.furthest();
    machine(1).time_beside_kernels = [=, this] { return share * (cluster().now() - began); };
    reclaim(2, 8);
    const Seconds took = time_until_gone(2, 8);
    EXPECT_LT(took, 60);
    EXPECT_THAT(events("warning"), IsEmpty());
    const Step last = cluster().scenario().workload.furthest();
    run_for(3);
    EXPECT_GT(cluster().scenario().workload.furthest(), last + 6);
    return static_cast<double>(last - first) / took;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, BusyDrain, ::testing::Range(1, 5));

TEST_P(BusyDrain, ComesBeforeTheJobIfItNeedsTheProcessors) {
  EXPECT_LT(steps_per_s_at(0.8), 1);
}

TEST_P(BusyDrain, LeavesTheJobItsPaceIfTheLinkIsTheLimit) {
  EXPECT_GT(steps_per_s_at(0.2), 2);
}

TEST_P(Stalls, ADeadlineThatCannotBeMetCostsAtMostOneStallThatIsAnnounced) {
  begin_at({.kernel_s = 0.2, .crossing_s = 0.05}, 8, 0);
  reclaim(1, 8, 5);
  EXPECT_LT(time_until_gone(1, 8), 60);
  EXPECT_THAT(events("warning"), SizeIs(Le(1)));
}

// Its last seed is 48 s on the wire, and every superstep meanwhile would have to be replayed.
TEST_P(Stalls, TheJobStandsStillForItsLastSeedsRatherThanMissADeadline) {
  begin_at({.kernel_s = 2, .crossing_s = 48, .tiles = 2}, 1, 1);
  join(1);
  reclaim(0, 1);
  EXPECT_LT(time_until_gone(0, 1), 120);
}

TEST_P(Stalls, ADrainGoesAroundANewcomerThatCrawls) {
  begin_at({.kernel_s = 0.1}, 4, 1);
  crawl(4, 20, 100);
  join(4);
  reclaim(2, 4);
  EXPECT_LT(time_until_gone(2, 4), 60);
  EXPECT_FALSE(works(4));
  run_until([&] { return works(4); });
}

TEST_P(Stalls, ADrainWaitsForItsOnlyReceiverToRecover) {
  begin_at({.kernel_s = 0.05}, 2, 1);
  crawl(2, 20, 30);
  join(2);
  reclaim(0, 2);
  EXPECT_LT(time_until_gone(0, 2), 90);
  EXPECT_THAT(events("resize_begin"), SizeIs(Le(12)));
}

TEST_P(Stalls, AnOnlyReceiverThatStaysSlowIsUsedBeforeTheDeadline) {
  begin_at({.kernel_s = 0.02, .more = [](Scenario& it) { it.machines[2].speed = 0.2; }}, 2, 1);
  join(2);
  reclaim(0, 2);
  EXPECT_LT(time_until_gone(0, 2), 120);
}

// Leavers wait in a drain's last superstep for their seeds to be taken, but not for ever.
TEST_P(Stalls, LeaversDoNotWaitForAReceiverThatIsPaused) {
  begin_at({.kernel_s = 0.1, .crossing_s = 0.01}, 4, 1);
  join(4);
  reclaim(0, 3);
  run_for(1.5);
  node(4).pause(3);
  reclaim(3, 4);
  EXPECT_LT(time_until_gone(0, 4), 90);
}

// It is the last to finish, so it is still being saved when the next superstep begins.
TEST_P(Stalls, AThreadIsKeptForACostlyTileThatIsBeingSaved) {
  const auto more = [](Scenario& scenario) {
    scenario.kernel_s[0] = 6;
    scenario.copy_s = 0.05;
    scenario.settings.set_save_every(1);
    scenario.settings.set_no_balancing(true);
    scenario.kernel_s[1] = scenario.kernel_s[2] = 2.5;
  };
  begin_at({.kernel_s = 0.001, .crossing_s = 0.001, .threads = 2, .more = more}, 2, 0);
  run_for(60);
}

TEST_P(Stalls, CostlyShadowsShareTheThreadsWithANodesOwnTiles) {
  const auto more = [](Scenario& scenario) {
    for (TileId tile = 5; tile < scenario.kernel_s.size(); tile += 21) scenario.kernel_s[tile] = 7;
  };
  begin_at({.kernel_s = 0.1, .crossing_s = 0.01, .threads = 4, .more = more}, 4, 0);
  reclaim(1, 4);
  EXPECT_LT(time_until_gone(1, 4), 60);
  EXPECT_THAT(events("warning"), IsEmpty());
}

TEST_P(Stalls, ALightPhaseIsNotHeldForAsLongAsAHeavyOne) {
  begin_at({.kernel_s = 0.19, .crossing_s = 0.001, .tiles = 216, .heavy_every = 2}, 8, 0);
  run_for(12 + 0.4 * GetParam());
  reclaim(2, 8);
  EXPECT_LT(time_until_gone(2, 8), 60);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_P(Stalls, NorWhileSeedsTakeSeveralSupersteps) {
  begin_at({.kernel_s = 0.06, .crossing_s = 0.2, .tiles = 216, .heavy_every = 3}, 8, 0);
  run_for(12);
  reclaim(2, 8);
  EXPECT_LT(time_until_gone(2, 8), 100);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_P(Stalls, NorWithLongKernelsOnSeveralThreads) {
  begin_at({.kernel_s = 0.5, .crossing_s = 0.03, .threads = 4, .tiles = 216, .heavy_every = 2}, 8,
           0);
  run_for(12);
  reclaim(2, 8);
  EXPECT_LT(time_until_gone(2, 8), 80);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_P(Stalls, NorInAGrow) {
  begin_at({.kernel_s = 0.4, .crossing_s = 0.3, .heavy_every = 2}, 4, 4);
  run_for(12);
  for (int number = 4; number < 8; ++number) start(number);
  run_until([&] { return works(4) && works(5) && works(6) && works(7); });
}

// A drain commits while its shadows are still priced by that kernel, and a grow just after it.
TEST_P(Stalls, OneLongKernelHoldsNoLaterSuperstep) {
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 0.1; };
  begin(5, 2);
  run_for(1);
  reclaim(4, 5);
  run_for(0.03 * GetParam());
  machine(4).next_kernel_delay = 12;
  run_for(0.5);
  start(5);
  run_for(4);
  start(6);
  run_for(20);
  std::vector<Seconds> long_ones;
  std::optional<Seconds> last;
  for (const auto& event : cluster().whole_history()) {
    if (event.event() != "step") continue;
    const Seconds took = event.t() - std::exchange(last, event.t()).value_or(event.t());
    if (took > 0.5 + 2) long_ones.push_back(took);
  }
  EXPECT_THAT(long_ones, SizeIs(Le(1)));
}

TEST_P(Stalls, ABurstOfDemandsChangesTheCoordinatorOnce) {
  begin_at({}, 8, 0);
  for (int number = 0; number < 6; ++number) {
    reclaim(number, number + 1);
    run_for(0.06);
  }
  time_until_gone(0, 6);
  EXPECT_THAT(events("coordinator"), SizeIs(2));
}

TEST_P(Stalls, ASlowNewcomerIsGivenATileThatItCanAfford) {
  const auto more = [](Scenario& scenario) {
    for (TileId tile = 0; tile < scenario.kernel_s.size(); tile += 8) scenario.kernel_s[tile] = 4;
    scenario.machines[2].speed = 0.5;
  };
  begin_at({.kernel_s = 0.05, .threads = 8, .more = more}, 2, 1);
  start(2);
  const Seconds began = cluster().now();
  run_until([&] { return works(2); });
  EXPECT_LT(cluster().now() - began, 60);
}

}  // namespace
}  // namespace bellows::sim
