// However long a partition lasts, a save is given up only if its holders show life nowhere.

#include "store/checkpoint/checkpoints.hpp"
#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class LongPartition : public TimedScript {
 protected:
  /// The nodes keep a save only a moment after it has been reported.
  Step last_saved() {
    Step step = node(0).copies().inventory().kept_step();
    for (const auto& event : cluster().whole_history()) {
      if (event.event() == "saved") step = std::max<Step>(step, event.step());
    }
    EXPECT_GT(step, 0);
    return step;
  }

  wire::Restore pause_all_but_one() {
    for (const int number : {1, 2, 3}) node(number).pause(300);
    const Seconds paused_at = cluster().now();
    run_until_event("rollback");
    EXPECT_GT(cluster().now() - paused_at, 2 * kTimeout);
    EXPECT_LT(cluster().now() - paused_at, 120 + 5 * kTimeout);
    return cluster().record().restore();
  }

  /// The job's three nodes are cut off, and a fourth comes on the ledger's side.
  void give_the_role_to_a_newcomer(Seconds cut_s) {
    for (const int number : {0, 1, 2}) {
      ++machine(number).ledger_cuts;
      cluster().timeline().after(cut_s, [this, number] { --machine(number).ledger_cuts; });
    }
    cut({0, 1, 2}, {3}, cut_s);
    start(3);
    run_until([&] { return events("coordinator").back() == machine(3).name; });
    run_for(40);
  }

  /// Neither side has the whole save. Returns once the cut has lasted for a little while.
  void split_evenly_over_a_slow_disk() {
    adjust_ = [](Scenario& scenario) {
      scenario.settings.set_saves_within_rack(true);
      scenario.part_s = 15;
    };
    checks_last_copy_ = true;
    begin(8, 0, 4);
    run_for(10);
    cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
    run_for(GetParam() == 1 ? 1 : 15);
  }

  /// The last of them is of the last save, and gets a damaged part or manifest. Gives its step.
  Step damage_the_last_of(int checkpoints) {
    adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(100'000); };
    begin(5);
    wire::Request request;
    request.mutable_checkpoint();
    for (int made = 0; made < checkpoints; ++made) {
      run_for(10);
      client().ask(request);
    }
    run_for(10);
    const auto disk = std::make_shared<Volume::Mount>(cluster().job_volume(), 0);
    const auto last = store::Checkpoints(disk).list().manifests.at(0);
    EXPECT_EQ(last.cursor().step(), node(0).copies().inventory().kept_step());
    EXPECT_TRUE(cluster().job_volume()->damage(
        "checkpoints/" + last.name() + (GetParam() == 1 ? "/part-" : "/manifest"),
        cluster().random()));
    return last.cursor().step();
  }

  /// No node can use the beacons for a while, and the holders' mounts are the last to come back.
  void expect_the_wait_to_outlast(MountHealth::Kind trouble) {
    begin(5);
    const auto [pair, others] = holders_and_others(5);
    const Step saved = last_saved();
    cut(pair, others, 185);
    for (const int number : pair) ++machine(number).ledger_cuts;
    prevent_rescue();
    run_for(150);  // Silent ones would no longer be waited for.
    for (const int number : pair)
      machine(number).mount = {
          .kind = MountHealth::kFailsWrites, .paths = "beacons/", .spares_nothing = true};
    run_for(2);
    machine(0).mount = {.kind = trouble,
                        .paths = "beacons/",
                        .spares_nothing = true,
                        .hangs_until = trouble == MountHealth::kHangs ? cluster().now() + 20 : 0,
                        .hangs_history = true};
    run_for(20);
    machine(0).mount = {};
    run_for(3);
    for (const int number : pair) machine(number).mount = {};
    run_for(5);
    for (const int number : pair) --machine(number).ledger_cuts;
    run_until([&] { return !events("rollback").empty(); });
    EXPECT_GE(restored_step(), saved);
  }

  void expect_the_save_to_last_for(Seconds cut_s) {
    const Step saved = last_saved();
    if (GetParam() == 1) {
      prevent_rescue();
      for (int half = 0; half < 2; ++half) run_for(cut_s / 2 - 1);
      EXPECT_THAT(events("rollback"), IsEmpty());
      EXPECT_THAT(warnings(), Contains(HasSubstr("still write to the job's folder")));
    }
    const Seconds began = cluster().now();
    const auto has_rolled_back = [&] { return !events("rollback").empty(); };
    run_until([&] { return has_rolled_back() || cluster().now() > began + cut_s / 2; });
    run_until(has_rolled_back);
    EXPECT_GE(restored_step(), saved);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongPartition, ::testing::Values(1, 2));

TEST_P(LongPartition, SilenceEverywhereGoesBackToTheStartIfThereIsNoCheckpoint) {
  begin(4);
  EXPECT_EQ(pause_all_but_one().source(), wire::Restore::START);
}

TEST_P(LongPartition, SilenceEverywhereGoesBackNoFurtherThanTheCheckpoint) {
  begin(4);
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  run_for(20);
  EXPECT_EQ(pause_all_but_one().source(), wire::Restore::CHECKPOINT);
}

TEST_P(LongPartition, ASaveThatWasGivenUpIsNotWaitedForAgain) {
  begin(4, 1);
  for (const int number : {1, 2, 3}) node(number).cut_power();
  const Seconds lost_at = cluster().now();
  run_for(60);
  start(4);
  run_until([&] { return works(4); });
  node(4).cut_power();
  run_until_event("rollback");
  EXPECT_LT(cluster().now() - lost_at, 120 + 10 * kTimeout);
}

TEST_P(LongPartition, ADeadlineEndsAMinoritysWaitForTheDead) {
  begin(6);
  for (const int number : {2, 3, 4, 5}) node(number).cut_power();
  reclaim(1, 2);
  const Seconds took = time_until_gone(1, 2);
  EXPECT_GT(took, 60);
  EXPECT_LE(took, 120);
  EXPECT_THAT(events("released"), Contains(machine(1).name));
}

TEST_P(LongPartition, ButNotItsWaitForTheLiving) {
  begin(6);
  cut({0, 1}, {2, 3, 4, 5}, 400);
  cut({2, 3}, {4, 5}, 400);
  reclaim(1, 2);
  expect_the_save_to_last_for(400);
}

TEST_P(LongPartition, HoldersThatReachTheFolderAreWaitedFor) {
  begin(4);
  cut({0}, {1, 2, 3}, 400);
  cut({1}, {2, 3}, 400);
  cut({2}, {3}, 400);
  expect_the_save_to_last_for(400);
}

TEST_P(LongPartition, TheirSaveGoesByWayOfTheFolder) {
  begin(5);
  run_for(10);
  const auto [pair, others] = holders_and_others(5);
  const Step saved = last_saved();
  cut(pair, others, 250);
  reclaim(others.back(), others.back() + 1);
  run_for(120);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_GE(restored_step(), saved);
  EXPECT_THAT(events("released"), Contains(machine(others.back()).name));
}

TEST_P(LongPartition, SoDoesThatOfAnEvenSplit) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_saves_within_rack(true); };
  begin(8, 0, 4);
  run_for(10);
  const Step saved = last_saved();
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 280);
  run_for(160);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_GE(restored_step(), saved);
  run_for(130);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_EQ(events("coordinator").size(), 1);
}

TEST_P(LongPartition, AnEvenSplitLeavesTimeForASlowDiskBeforeADeadline) {
  split_evenly_over_a_slow_disk();
  const Step saved = last_saved();
  reclaim(1, 2);
  EXPECT_LT(time_until_gone(1, 2), 120);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_GE(restored_step(), saved);
}

TEST_P(LongPartition, SoItDoesIfAllOfTheCoordinatorsSideAreAskedBack) {
  split_evenly_over_a_slow_disk();
  const Step saved = last_saved();
  reclaim(0, 4);
  EXPECT_LT(time_until_gone(0, 4), 120);
  run_until_event("rollback");
  EXPECT_GE(restored_step(), saved);
}

TEST_P(LongPartition, AWriterThatDiesMeanwhileIsReplaced) {
  begin(4);
  const Step saved = last_saved();
  cut({0}, {1, 2, 3}, 290);
  cut({1}, {2, 3}, 290);
  cut({2}, {3}, 290);
  for (const int number : {0, 1, 2, 3})
    machine(number).mount = {.kind = MountHealth::kFailsWrites, .paths = "checkpoints"};
  run_for(200);
  node(&coordinator() == &node(3) ? 2 : 3).cut_power();
  for (const int number : {0, 1, 2, 3}) machine(number).mount = {};
  run_for(40);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_GE(restored_step(), saved);
}

TEST_P(LongPartition, SoIsOneWhoseMountFails) {
  begin(5);
  run_for(10);
  const auto [pair, others] = holders_and_others(5);
  const Step saved = last_saved();
  cut(pair, others, 280);
  machine(GetParam() == 1 ? pair[0] : others.back()).mount = {.kind = MountHealth::kFailsWrites,
                                                              .paths = "checkpoints"};
  run_for(150);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_GE(restored_step(), saved);
  EXPECT_THAT(warnings(), Contains(HasSubstr("has yet to write its part")));
}

TEST_P(LongPartition, AnOlderCheckpointMakesRoomForThatSaveWhichIsReportedOnce) {
  begin(5);
  const auto make_checkpoint = [this] {
    wire::Request request;
    request.mutable_checkpoint();
    client().ask(request);
    run_for(10);
  };
  make_checkpoint();
  make_checkpoint();
  cluster().job_volume()->set_quota(cluster().job_volume()->bytes_of_checkpoints() * 5 / 4);
  const auto [pair, others] = holders_and_others(5);
  const Step saved = last_saved();
  cut(pair, others, 200);
  run_for(120);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_GE(restored_step(), saved);
  make_checkpoint();
  EXPECT_EQ(events("checkpoint").size(), 4);
}

TEST_P(LongPartition, ANewcomerSuspendsTheJobByWayOfTheFolder) {
  begin(3, 1);
  give_the_role_to_a_newcomer(290);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_for(200);
  EXPECT_EQ(events("suspended").size(), 1);
  run_until([&] { return cluster().alive().empty(); });
  start(3);
}

TEST_P(LongPartition, ASaveThatWasNeverReportedGoesByWayOfTheFolderToo) {
  expect_to_fail("a-lasting-partition-stopped-the-job-for-good.md", "the job stands");
  begin(3, 1);
  fill_disk(50);
  run_for(15);
  give_the_role_to_a_newcomer(290);
  run_for(200);
  require(!events("rollback").empty(), "the job stands");
}

TEST_P(LongPartition, TheWaitEndsWhenTheyAreKilled) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 400);
  prevent_rescue();
  run_for(200);
  EXPECT_THAT(events("rollback"), IsEmpty());
  for (const int number : pair) node(number).cut_power();
  run_for(3 * kTimeout);
  EXPECT_EQ(events("rollback").size(), 1);
}

TEST_P(LongPartition, LeaversWithTheOnlyCopiesStayForAsLong) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 500);
  for (const int number : pair) node(number).demand_release(120);
  expect_the_save_to_last_for(500);
}

TEST_P(LongPartition, SoDoThoseThatAreAskedForOnceTheyAreOut) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 500);
  run_for(30);
  for (const int number : pair) node(number).demand_release(120);
  expect_the_save_to_last_for(470);
}

// Some of them hear their parents, and have nothing to send to the other side.
TEST_P(LongPartition, HoldersThatNoticeNothingShowLifeToo) {
  constexpr int kNodes = 40;
  begin(kNodes);
  std::vector<int> far;
  for (int number = 1; number < kNodes; ++number) {
    far.push_back(number);
    ++machine(number).ledger_cuts;
    cluster().timeline().after(300, [this, number] { --machine(number).ledger_cuts; });
  }
  cut({0}, far, 300);
  expect_the_save_to_last_for(300);
}

TEST_P(LongPartition, HoldersAreWaitedForThoughTheDiskIsFull) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  fill_disk(200);
  cut(pair, others, 200);
  run_until([&] { return is_taking_stock(); });
  run_until([&] { return !is_taking_stock(); });
  require(restored_from() == wire::Restore::MEMORY, "the save was given up");
}

TEST_P(LongPartition, AndThoughTheyAreCutOffFromTheFolderToo) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  for (const int number : pair)
    machine(number).mount = {.kind = MountHealth::kHangs, .hangs_until = cluster().now() + 400};
  cut(pair, others, 400);
  expect_the_save_to_last_for(400);
}

TEST_P(LongPartition, AWaitByTheLedgerEndsTooWhenTheyAreKilled) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  fill_disk(250);
  cut(pair, others, 400);
  run_for(200);
  EXPECT_TRUE(is_taking_stock());
  for (const int number : pair) node(number).cut_power();
  run_for(3 * kTimeout);
  EXPECT_FALSE(is_taking_stock());
}

TEST_P(LongPartition, HoldersAreWaitedForThoughOthersTakeTheirNames) {
  begin(5, 2);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 200);
  cut(pair, {5, 6}, 200);
  run_for(40);
  for (const int nth : {0, 1}) {
    machine(5 + nth).name = machine(pair[nth]).name;
    start(5 + nth);
  }
  expect_the_save_to_last_for(160);
}

TEST_P(LongPartition, HoldersThatHaveSavedOnUnreportedAreWaitedFor) {
  begin(3, 1);
  run_for(5);
  const Step saved = last_saved();
  fill_disk(45);
  run_for(10);
  give_the_role_to_a_newcomer(200);
  run_until_event("rollback");
  EXPECT_GT(restored_step(), saved);
}

TEST_P(LongPartition, ANewcomerThatIsAskedBackDoesNotEndTheJob) {
  begin(3, 1);
  const Step saved = last_saved();
  give_the_role_to_a_newcomer(300);
  node(3).demand_release(120);
  run_for(120);
  EXPECT_EQ(machine(3).process, nullptr);
  ASSERT_THAT(events("suspended"), IsEmpty());
  run_until_event("rollback");
  EXPECT_GE(restored_step(), saved);
}

TEST_P(LongPartition, ButSuspendsItInTimeIfTheHoldersAreDead) {
  begin(3, 1);
  give_the_role_to_a_newcomer(300);
  for (const int number : {0, 1, 2}) node(number).cut_power();
  node(3).demand_release(120);
  run_for(120);
  EXPECT_EQ(events("suspended").size(), 1);
  ASSERT_EQ(machine(3).process, nullptr);
  start(3);
}

TEST_P(LongPartition, HoldersAreWaitedForOnceTheCheckpointProvesDamaged) {
  const Step saved = damage_the_last_of(2);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 45);
  run_until_event("rollback");
  EXPECT_EQ(restored_step(), saved);
}

TEST_P(LongPartition, SoTheyAreIfItWasTheOnlyOneAndTheyNeverHearOfTheirLoss) {
  const Step saved = damage_the_last_of(1);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 200);
  for (const int number : pair) ++machine(number).ledger_cuts;
  run_for(150);
  for (const int number : pair) --machine(number).ledger_cuts;
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_EQ(restored_step(), saved);
}

TEST_P(LongPartition, IfTheyAreDeadThatJobStillDoesNotStartAgain) {
  damage_the_last_of(1);
  cluster().job_disk().remove("checkpoints");
  const auto [pair, others] = holders_and_others(5);
  for (const int number : pair) node(number).cut_power();
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_EQ(cluster().record().cause(), wire::NO_CHECKPOINT_LEFT);
  cluster().job_disk().create(store::kStartAgain)->close();
  start(0);
}

TEST_P(LongPartition, HoldersAreNotTakenForDeadWhileTheFolderFails) {
  expect_the_wait_to_outlast(GetParam() == 1 ? MountHealth::kFailsReads : MountHealth::kHangs);
}

TEST_P(LongPartition, HoldersInALongKernelShowLife) {
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  const Step saved = last_saved();
  for (const int number : pair) {
    machine(number).next_kernel_delay = 70;
    machine(number).kernel_ends_at = cluster().now() + 70;
  }
  run_for(2);
  cut(pair, others, 3 * kTimeout);
  run_until_event("rollback");
  EXPECT_GE(restored_step(), saved);
}

}  // namespace
}  // namespace bellows::sim
