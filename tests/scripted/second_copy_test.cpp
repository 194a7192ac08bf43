// No deadline takes the second copy of a save that is not on disk.
#include <gmock/gmock.h>

#include "scripted/timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

/// Neither the links nor the store can make the save safe within the notice.
class SecondCopy : public TimedScript {
 protected:
  static constexpr Seconds kNotice = 15;

  void begin_with_a_slow_store(Seconds crossing_s, Seconds part_s = 100) {
    checks_last_copy_ = true;
    const auto more = [part_s](Scenario& scenario) {
      scenario.settings.set_release_within_s(kNotice);
      scenario.part_s = part_s;
    };
    begin_at({.crossing_s = crossing_s, .more = more, .is_timed = false}, 6, 1);
  }

  /// The check of saves holds the rollback to the last `saved` event.
  void lose_a_survivor() {
    node(1).crash();
    run_until_event("rollback");
    // Or the job's end would depend on how many slow writes happen to be queued before its last.
    cluster().scenario().part_s = 1;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SecondCopy, ::testing::Range(1, 4));

TEST_P(SecondCopy, LeaversThatAreDrainedStayUntilTheKeepersHaveTheirCopies) {
  begin_with_a_slow_store(0.35);
  reclaim(2, 6, kNotice);
  EXPECT_GT(time_until_gone(2, 6), kNotice);
  EXPECT_THAT(warnings(), Contains(HasSubstr("will stay past the deadline")));
  lose_a_survivor();
}

TEST_P(SecondCopy, ALeaverThatOnlyWritesAPartIsReleasedByItsDeadline) {
  begin_with_a_slow_store(0.05);
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_for(3);
  reclaim(2, 6, kNotice);  // More than there are nodes left to take their parts over.
  EXPECT_LT(time_until_gone(2, 6), kNotice);
  EXPECT_EQ(events("released").size(), 4U);
  cluster().scenario().part_s = 1;
}

// The checkpoint is of the superstep that the job keeps out of until the repair has ended.
TEST_P(SecondCopy, ACheckpointThatFallsDueInALossDoesNotHoldUpTheRepair) {
  const auto more = [](Scenario& scenario) {
    scenario.settings.set_save_every(1);
    scenario.settings.set_checkpoint_every_s(3);
  };
  begin_at({.kernel_s = 0.6, .crossing_s = 0.005, .more = more, .is_timed = false}, 6, 0);
  run_until_event("saved");
  run_for(0.2);
  node(3).cut_power();
  run_until_event("rollback");
  const Seconds restored_at = cluster().now();
  run_until_event("step");
  EXPECT_LT(cluster().now() - restored_at, 15);
}

TEST_P(SecondCopy, LeaversThatStillHaveTilesAreNotLetGo) {
  begin_with_a_slow_store(1);
  reclaim(5, 6, kNotice);
  cluster().network().set_chunk_scale(8 * cluster().scenario().fabric.chunk_scale);
  EXPECT_GT(time_until_gone(5, 6), kNotice);
  cluster().network().set_chunk_scale(cluster().scenario().fabric.chunk_scale);
  lose_a_survivor();
}

TEST_P(SecondCopy, ANewcomerFreesLeaversThatWereWaitingForTheDisk) {
  begin_with_a_slow_store(0.05);
  reclaim(1, 6, kNotice);
  run_for(2 * kNotice);
  start(6);
  EXPECT_LT(time_until_gone(1, 6), 30);
  cluster().scenario().part_s = 1;
}

TEST_P(SecondCopy, LeaversStayAfterARollbackOntoOneNode) {
  begin_with_a_slow_store(0.35);
  reclaim(2, 6, kNotice);
  run_until_event("switch");
  run_until_event("saved");
  lose_a_survivor();
  ASSERT_GT(cluster().alive().size(), 1);
  // A repair may free some leavers. But no tile of the save loses a second holder.
  const auto saved = protocol::cut_of(cluster().record().restore());
  const auto holders = [&](TileId tile) {
    const auto holds_it = [&](const Process* it) { return it->copies().find(saved, tile); };
    return std::min<int>(std::ranges::count_if(cluster().alive(), holds_it), 2);
  };
  std::vector<int> before(cluster().scenario().kernel_s.size());
  for (int second = 0; second <= 40; ++second) {
    for (TileId tile = 0; tile < before.size(); ++tile) {
      EXPECT_GE(holders(tile), before[tile]);
      before[tile] = holders(tile);
    }
    run_for(1);
  }
  EXPECT_GT(cluster().alive().size(), 1);
  cluster().scenario().part_s = 1;
}

TEST_P(SecondCopy, ALeaverThatNobodyCanReleaseWaitsForTheDisk) {
  begin_with_a_slow_store(0.05, 30);
  take_ledger_away(200);
  reclaim(5, 6, kNotice);
  EXPECT_THAT(time_until_gone(5, 6), ::testing::AllOf(::testing::Gt(30), ::testing::Lt(90)));
  run_until_event("rollback");
}

}  // namespace
}  // namespace bellows::sim
