// Releases for which a drain in the background would be too slow, or is not possible.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

class Ladder : public TimedScript {
 protected:
  Ladder() { checks_last_copy_ = true; }

  /// Supersteps take `step_s`, and a tile crosses a link in `crossing_s`, or else in no time.
  void begin_with_supersteps(Seconds step_s, int nodes, int save_every = 1,
                             Seconds crossing_s = 0) {
    adjust_ = [=](Scenario& scenario) {
      for (Seconds& each : scenario.kernel_s) each *= step_s / 0.5;
      scenario.fabric.chunk_scale = std::max(1.0, scenario.fabric.chunk_scale * crossing_s / 0.05);
      scenario.settings.set_save_every(save_every);
    };
    begin(nodes, 1);
    run_for(0.17 * step_s * (GetParam() - 1));
  }

  void scale_kernels(double factor) {
    for (Seconds& each : cluster().scenario().kernel_s) each *= factor;
  }

  void expect_release_without_rollback(int first, int last) {
    reclaim(first, last);
    EXPECT_LT(time_until_gone(first, last), 120);
    run_until_event("step");
    EXPECT_THAT(events("released"), SizeIs(last - first));
    EXPECT_THAT(events("rollback"), IsEmpty());
  }

  void run_until_it_stands() {
    const auto before = events("warning").size();
    run_until([&, seen = before]() mutable {
      if (std::exchange(seen, events("warning").size()) == seen) return false;
      return std::ranges::any_of(cluster().whole_history(), [](const wire::Event& event) {
        return event.why().find("stands still") != std::string::npos;
      });
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Ladder, ::testing::Range(1, 7));

// ---- The shortcut.

TEST_P(Ladder, ADeepShrinkNeedsNoRollback) {
  begin_with_supersteps(10, 16);
  expect_release_without_rollback(2, 16);
}

TEST_P(Ladder, AShrinkWithLongSuperstepsNeedsNoRollback) {
  begin_with_supersteps(30, 6);
  run_until_event("step");
  run_for(1 + 5 * (GetParam() - 1));
  expect_release_without_rollback(2, 6);
}

TEST_P(Ladder, NorDoesOneWhoseTilesTakeTimeToCross) {
  begin_with_supersteps(25, 6, 1, 0.6);
  expect_release_without_rollback(2, 6);
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(Ladder, NorDoesOneThatTakesTheCoordinator) {
  begin_with_supersteps(25, 6);
  expect_release_without_rollback(0, 4);
}

TEST_P(Ladder, NorDoesOneOntoANewcomer) {
  begin_with_supersteps(30, 5);
  join(5);
  expect_release_without_rollback(1, 5);
}

TEST_P(Ladder, NorDoesOneThatLeavesOnlyANewcomer) {
  begin_with_supersteps(40, 3);
  join(3);
  expect_release_without_rollback(0, 3);
}

TEST_P(Ladder, AShrinkJustAfterSuperstepsHaveGrownDearerNeedsNoRollback) {
  begin_with_supersteps(3, 6);
  run_until([&] { return events("step").size() == 3; });
  scale_kernels(3);
  run_until_event("step");
  run_for(GetParam());
  expect_release_without_rollback(2, 6);
}

TEST_P(Ladder, AJobWithoutSavesGivesNodesBackThoughSuperstepsAreLong) {
  begin_with_supersteps(60, 4, 0);
  expect_release_without_rollback(2, 4);
}

TEST_P(Ladder, ALossWhileTheJobStandsCostsNeitherTheSaveNorTheDeadline) {
  begin_with_supersteps(30, 7, 1, 0.3);
  const Seconds began = cluster().now();
  reclaim(3, 7);
  run_until_it_stands();
  node(GetParam() - 1).crash();
  time_until_gone(3, 7);
  EXPECT_LT(cluster().now() - began, 120);
  scale_kernels(0.1);
}

// As if its first tiles held only zeros.
TEST_P(Ladder, ANewcomerThatIsRightOnSomeTilesGetsNoneByTheShortcut) {
  begin_with_supersteps(56 + 2 * GetParam(), 5);
  machine(5).errs = [kernels = 0]() mutable { return ++kernels > 3; };
  join(5);
  reclaim(2, 5);
  EXPECT_LT(time_until_gone(2, 5), 120);
  EXPECT_FALSE(works(5));
  EXPECT_THAT(events("rollback"), IsEmpty());
  scale_kernels(0.01);
}

// The leavers' own save will take the place of the only one from before the disputed superstep.
TEST_P(Ladder, ADrainInADisputeLeavesACheckpointToGoBackTo) {
  begin_with_supersteps(20, 6);
  run_until_event("saved");
  reclaim(2, 6);
  run_for(5 + GetParam());
  machine(6).errs = [] { return true; };
  start(6);
  run_until([&] { return !cluster().record().disputes().empty(); });
  run_for(3);
  EXPECT_THAT(events("checkpoint"), SizeIs(1));
  EXPECT_LT(time_until_gone(2, 6), 110);
  scale_kernels(0.01);
}

// ---- The last resort.

TEST_P(Ladder, AJobWithoutSavesGoesByTheDiskIfItsTilesCannotCross) {
  begin_with_supersteps(2, 4, 0, 8);
  run_for(200);
  const auto steps = events("step").size();
  reclaim(2, 4);
  EXPECT_LT(time_until_gone(2, 4), 120);
  run_until_event("rollback");
  EXPECT_GT(restored_step(), steps);
}

TEST_P(Ladder, ALastResortThatASaveHasOvertakenHoldsNoLeaver) {
  begin_at({.more = [](Scenario& scenario) { scenario.part_s = 80; }, .is_timed = false}, 4, 0);
  reclaim(2, 4, 1);
  EXPECT_LT(time_until_gone(2, 4), 30);
  EXPECT_THAT(events("checkpoint"), SizeIs(0));
  cluster().scenario().part_s = 0.1;
}

// After the loss, only nodes that stay write it.
TEST_P(Ladder, ALastResortIsGivenUpOnceItsLeaversHaveGone) {
  struct Guard : sim::Watcher {
    void on_message(const wire::Message& message) override {
      if (message.has_order()) is_under_way = message.order().checkpoint().is_of_kept_save();
    }
    bool is_under_way = false;
  };
  static Guard guard;
  const auto more = [](Scenario& scenario) {
    scenario.part_s = 200;
    scenario.settings.set_save_every(1000);
  };
  begin_at({.crossing_s = 0.5, .more = more, .is_timed = false}, 8, 0);
  cluster().add(guard);
  node(1).crash();
  reclaim(3, 8, 1);
  time_until_gone(3, 8);
  EXPECT_TRUE(guard.is_under_way);
  run_for(3 * kTimeout);
  EXPECT_FALSE(guard.is_under_way);
  EXPECT_THAT(events("checkpoint"), SizeIs(0));
  cluster().scenario().part_s = 0.1;
}

TEST_P(Ladder, ASuspensionWithoutSavesWaitsForALongKernel) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(0);
    scenario.settings.set_kernel_timeout_s(10);
  };
  begin(2);
  run_for(100);
  const Step done = node(0).gauges().step;
  machine(0).next_kernel_delay = machine(1).next_kernel_delay = 40;
  run_for(2);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  start(0);
  run_until_event("step");
  EXPECT_GE(restored_step(), done);
}

/// Its job gives no answer to check.
class Cancellation : public Script {
  void TearDown() override {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, Cancellation, ::testing::Values(1));

TEST_P(Cancellation, InARecoveryNamesTheSavedStep) {
  begin(5);
  run_until_event("saved");
  for (const int number : holders_and_others(5).first) node(number).cut_power();
  run_until([&] { return is_taking_stock(); });
  run_for(1);
  wire::Request request;
  request.mutable_cancel();
  client().ask(request);
  run_until([&] { return cluster().record().state() == wire::FAILED; });
  ASSERT_EQ(cluster().record().state(), wire::FAILED);
  EXPECT_GT(cluster().record().events().rbegin()->step(), 0);
}

// They would be killed with the only copies of the save.
TEST_P(Ladder, ASuspensionThatMeetsNoBoundaryWritesTheSaveInTime) {
  const int nodes = 1 + GetParam() % 3;
  begin(nodes);
  run_for(5);
  scale_kernels(1000);
  run_for(2);
  const auto steps = events("step").size();
  reclaim(0, nodes);
  EXPECT_LT(time_until_gone(0, nodes), 120);
  EXPECT_THAT(events("released"), SizeIs(nodes));
  // A superstep that was nearly over may yet end in time. Its result is then written as well.
  EXPECT_THAT(events("checkpoint"), SizeIs(events("step").size() > steps && nodes > 1 ? 2 : 1));
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  EXPECT_FALSE(needs_mending(cluster().record()));
  scale_kernels(0.001);
  start(0);
}

// A node that cannot write hands its part to a deputy, and nobody notices that the bytes are lost.
TEST_P(Ladder, ChunksThatAreLostWhileTheJobStandsAreAskedForAgain) {
  begin(3);
  run_for(0.1 * GetParam());
  machine(2).mount.kind = MountHealth::kFailsWrites;
  cluster().network().lose_chunks(machine(2).port, Network::ChunkLoss::kOutwardUnnoticed);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  if (GetParam() % 2 == 0) reclaim(0, 3);
  run_for(10);
  cluster().network().lose_chunks(machine(2).port, Network::ChunkLoss::kNone);
  run_for(60);
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  run_until([&] { return cluster().alive().empty(); });
  start(0);
}

TEST_P(Ladder, AllNodesGoOnTimeIfTheLedgerLeavesJustAfterTheyAreAskedFor) {
  begin(3);
  reclaim(0, 3);
  run_for(0.04 * GetParam());
  take_ledger_away(200);
  EXPECT_LT(time_until_gone(0, 3), 120);
  run_for(200);
  start(0);
}

TEST_P(Ladder, SuspensionsThatFailOneAfterAnotherDoNotStopSaves) {
  begin_with_supersteps(1, 3, 1, 0.15 * GetParam());
  fill_disk(420);
  reclaim(0, 3);
  for (int turn = 0; turn < 2; ++turn) {
    const Step saved = node(0).gauges().saved_step;
    run_for(200);
    EXPECT_GT(node(0).gauges().saved_step, saved);
  }
  run_for(20);
  EXPECT_LT(time_until_gone(0, 3), 30);
  scale_kernels(0.1);  // The replay is a long one.
  start(0);
}

TEST_P(Ladder, AShortNoticeIsNotSpentOnMargins) {
  adjust_ = [](Scenario& scenario) {
    for (Seconds& each : scenario.kernel_s) each /= 5;
    scenario.settings.set_release_within_s(3);
  };
  begin(4);
  run_for(0.03 * GetParam());
  reclaim(3, 4, 3);
  EXPECT_LT(time_until_gone(3, 4), 3);
  run_until_event("step");
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Ladder, LeaversThatShareASaveGoOnTimeWithoutALedger) {
  begin(4);
  take_ledger_away(200);
  const int first = GetParam() % 2;
  reclaim(first, first + 3);
  EXPECT_LT(time_until_gone(first, first + 3), 120);
}

// No recovery can begin, and no superstep can end.
TEST_P(Ladder, SoDoTheyIfAnotherNodeHasDied) {
  begin(6);
  run_for(0.3 * GetParam());
  take_ledger_away(300);
  GetParam() % 2 == 0 ? node(5).crash() : node(5).cut_power();
  run_for(GetParam() < 3 ? 0.1 : 20);
  reclaim(1, 5);
  EXPECT_LT(time_until_gone(1, 5), 120);
}

// By the deadline the next save is overdue, and some of its tiles would have reached it.
TEST_P(Ladder, SoDoTheyIfSuperstepsAreLong) {
  begin_with_supersteps(25, 10);
  reclaim(1, 10);
  run_for(1);
  take_ledger_away(200);
  EXPECT_LT(time_until_gone(1, 10), 119);
  scale_kernels(0.01);
}

// The node that stays can keep no new save, and the disk is full until one leaver has gone.
TEST_P(Ladder, TheSaveIsWrittenThoughOneOfItsOwnersHasGone) {
  adjust_ = [](Scenario& scenario) { scenario.shelf_bytes = 0; };
  begin(4);
  run_for(0.37 * GetParam());
  fill_disk(125);
  reclaim(1, 2);
  run_for(0.01);
  node(0).scratch().set_full(true);
  reclaim(2, 4);
  EXPECT_LT(time_until_gone(1, 4), 150);
  if (machine(0).process != nullptr) node(0).scratch().set_full(false);
}

// The checkpoint that falls due waits for the end of a superstep that never ends.
TEST_P(Ladder, TheSaveIsWrittenThoughAnotherCheckpointCannotBegin) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_checkpoint_every_s(30);
    scenario.settings.set_kernel_timeout_s(200);
  };
  begin(7);
  run_for(10 + 0.37 * GetParam());
  node(2).ail(Ailment::kHang);
  run_for(25);
  reclaim(2, 7);
  EXPECT_LT(time_until_gone(2, 7), 120);
}

// Each checkpoint that is tried rides on a save, and fails with it.
TEST_P(Ladder, SoIsItThoughEveryNewSaveFails) {
  adjust_ = [](Scenario& scenario) {
    scenario.shelf_bytes = 0;
    scenario.settings.set_checkpoint_every_s(8);
  };
  begin(3);
  fill_disk(60);
  run_for(5 + 0.37 * GetParam());
  node(0).scratch().set_full(true);
  reclaim(1, 3);
  EXPECT_LT(time_until_gone(1, 3), 120);
  if (machine(0).process != nullptr) node(0).scratch().set_full(false);
}

// A save on one node is never reported, but the job has nothing newer to go back to.
TEST_P(Ladder, AndThoughItWasNeverReported) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_kernel_timeout_s(200); };
  begin(1, 2);
  run_for(10 + 0.37 * GetParam());
  fill_disk(60);
  start(1);
  start(2);
  reclaim(0, 1);
  const Seconds asked_at = cluster().now();
  run_until([&] { return works(1); });
  node(1).ail(Ailment::kHang);
  time_until_gone(0, 1);
  EXPECT_LT(cluster().now() - asked_at, 120);
}

TEST_P(Ladder, ARecoveryGivesNoTilesToALeaverThatWentWhileItWasPlanned) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_kernel_timeout_s(200); };
  begin(5);
  node(1).ail(Ailment::kHang);
  run_for(2);
  reclaim(2, 3);
  run_for(115 + 0.2 * GetParam());
  node(0).hang_tasks(protocol::Pool::kPlan);
  node(1).crash();
  time_until_gone(2, 3);
  node(0).hang_tasks(std::nullopt);
  run_until_event("rollback");
}

// It is late already, and a moment more lets it tell the history of the checkpoint that frees it.
TEST_P(Ladder, ACoordinatorThatHadToStayIsReleasedInTheEnd) {
  begin(2);
  fill_disk(150 + 1.3 * GetParam());
  node(0).ail(Ailment::kHang);
  reclaim(0, 2);
  time_until_gone(0, 2);
  EXPECT_THAT(events("checkpoint"), Not(IsEmpty()));
  EXPECT_THAT(events("released"), SizeIs(2));
  start(0);
}

TEST_P(Ladder, AWarningNamesEveryLeaver) {
  begin(4);
  take_ledger_away(130);
  reclaim(1, 4);
  run_for(119);
  std::string warnings;
  for (const auto& event : cluster().whole_history()) {
    if (event.why().find("may be late") != std::string::npos) warnings += event.why();
  }
  for (int number = 1; number < 4; ++number)
    EXPECT_THAT(warnings, ::testing::HasSubstr(machine(number).name));
}

TEST_P(Ladder, ALeaverThatWentByItsOwnClockIsNotReportedReleased) {
  begin(4);
  take_ledger_away(125 + GetParam());
  reclaim(3, 4);
  run_until_event("rollback");
  EXPECT_THAT(events("released"), IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
