// More output than the ledger could hold, while the history cannot take it. Every script ends by
// comparing all lines with a serial run's.

#include "protocol/coordinator/history/tuning.hpp"
#include "script.hpp"
#include "store/history/history.hpp"

namespace bellows::sim {
namespace {

struct MuchOutput : Script {
  /// Returns once the job has stood still for a while, on a disk that is still full.
  void begin_and_fill_the_disk() {
    adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(2 << 20); };
    begin(4);
    const Step before = step();
    cluster().job_volume()->set_full(true);
    run_for(8);
    held_at = step();
    EXPECT_GT(held_at, before + 2);
    run_for(4);
    EXPECT_EQ(step(), held_at) << "output is piling up, or is being dropped";
  }

  /// A save is due every second superstep.
  void expect_every_step_and_save() {
    Step step = 0;
    Step saved = 0;
    for (const auto& event : cluster().whole_history()) {
      if (event.event() == "step") {
        EXPECT_EQ(event.step(), step + 1);
        EXPECT_LE(step, saved + 10);
      }
      if (event.event() == "rollback") {
        EXPECT_EQ(event.step(), saved);
      }
      if (event.event() == "step" || event.event() == "rollback") step = event.step();
      if (event.event() == "saved") saved = event.step();
    }
  }

  void expect_save_in_history(Step step) {
    const auto is_it = [&](const auto& it) { return it.event() == "saved" && it.step() == step; };
    EXPECT_EQ(std::ranges::count_if(cluster().whole_history(), is_it), 1) << step;
  }

  Step step() { return node(1).gauges().step; }

  Step held_at = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MuchOutput, ::testing::Range(1, 3));

TEST_P(MuchOutput, TheJobWaitsForAFullDiskAndLosesNoLine) {
  begin_and_fill_the_disk();
  cluster().job_volume()->set_full(false);
  run_until([&] { return step() > held_at + 2; });
}

TEST_P(MuchOutput, WhatDiesWithTheCoordinatorIsComputedAgain) {
  begin_and_fill_the_disk();
  node(0).crash();
  cluster().job_volume()->set_full(false);
  run_until_event("rollback");
  run_until([&] { return step() > held_at + 2; });
}

TEST_P(MuchOutput, ACoordinatorThatLeavesHandsOnTheSuperstepsThatTheDiskRefused) {
  begin(4);
  cluster().job_volume()->set_full(true);
  run_for(5);
  node(0).demand_release(120);
  run_until([&] { return machine(0).process == nullptr; });
  cluster().job_volume()->set_full(false);
  run_for(5);
  expect_every_step_and_save();
}

TEST_P(MuchOutput, ACoordinatorThatDiesLeavesThemInTheLedger) {
  begin(4);
  cluster().job_volume()->set_full(true);
  run_for(10 + 0.3 * GetParam());
  node(0).crash();
  run_for(1);
  cluster().job_volume()->set_full(false);
  run_until_event("rollback");
  run_for(5);
  expect_every_step_and_save();
}

TEST_P(MuchOutput, SuperstepsThatNeitherDiskNorLedgerTookAreLogged) {
  begin(4);
  take_ledger_away(12);
  cluster().job_volume()->set_full(true);
  run_for(10);
  node(0).crash();
  cluster().job_volume()->set_full(false);
  run_until_event("rollback");
  run_for(5);
  expect_every_step_and_save();
}

// A checkpoint takes the job past them, and nobody is left to tell.
TEST_P(MuchOutput, SuperstepsThatAreLostWithAllNodesAreNamed) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_checkpoint_every_s(3); };
  begin(4);
  take_ledger_away(12);
  cluster().job_volume()->set_failing("events");
  run_for(10);
  for (Process* process : cluster().alive()) process->crash();
  cluster().job_volume()->set_failing(std::nullopt);
  for (const int number : {0, 1, 2, 3}) start(number);
  run_until_event("rollback");
  run_for(5);
  EXPECT_THAT(warnings(), ::testing::Contains(::testing::HasSubstr("lacks `step` events from")));
}

TEST_P(MuchOutput, ACheckpointAheadOfAReplayLeavesNoGap) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(10'000);
    scenario.settings.set_checkpoint_every_s(0);
  };
  begin(4);
  run_for(5);
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  node(2).crash();
  run_until_event("rollback");
  run_until_event("step");
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 1, 2, 3}) start(number);
  run_until_event("rollback");
  run_for(5);
  EXPECT_THAT(warnings(), ::testing::Not(::testing::Contains(::testing::HasSubstr("lacks"))));
}

TEST_P(MuchOutput, ASaveThatNeitherDiskNorLedgerTookIsLogged) {
  begin(4);
  take_ledger_away(32);
  cluster().job_volume()->set_full(true);
  const auto logged = node(1).gauges().step;
  run_until([&] { return node(1).gauges().saved_step > logged + 1; });
  const Step shown = node(1).gauges().saved_step;
  node(0).crash();
  cluster().job_volume()->set_full(false);
  run_until_event("rollback");
  run_for(5);
  expect_save_in_history(shown);
  expect_every_step_and_save();
}

/// Far more is printed than the ledger could hold, and the disk stays full throughout.
struct Arrears : MuchOutput {
  void begin_in_arrears(int nodes, int spare_machines = 0) {
    checks_last_copy_ = true;
    adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(64 << 10); };
    begin(nodes, spare_machines);
    before = step();
    cluster().job_volume()->set_full(true);
    run_for(12 + 0.27 * GetParam());
  }

  void lose_coordinator() {
    shown.push_back(coordinator().gauges().saved_step);
    coordinator().crash();
  }

  void run_until_it_steps_again() {
    run_until([&, era = cluster().record().era()] {
      return cluster().record().era() > era && cluster().record().state() == wire::RUNNING;
    });
  }

  void expect_nothing_lost() {
    cluster().job_volume()->set_full(false);
    run_for(10);
    for (const Step save : shown) expect_save_in_history(save);
    expect_every_step_and_save();
  }

  /// The count is judged last, so that a case which is known to miss it has every other check.
  void TearDown() override {
    Script::TearDown();
    if (!is_a_save_short) {
      for (const Step save : shown) EXPECT_GT(save, before + 16);
      return;
    }
    const std::string page = "journal/bugs/a-job-in-arrears-is-a-save-short.md";
    const Step saved = std::ranges::min(shown) - before;
    ASSERT_LE(saved, 16) << "This passes now. Take its mark away, and amend " << page;
    ASSERT_GE(saved, 15) << "That is not the bug of " << page;
    GTEST_SKIP() << "Expected to fail (" << page << "): " << saved << " supersteps were saved";
  }

  bool is_a_save_short = false;
  Step before = 0;
  std::vector<Step> shown;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Arrears, ::testing::Range(1, 3));

TEST_P(Arrears, TheyOutliveOneCoordinatorAfterAnother) {
  is_a_save_short = true;
  begin_in_arrears(5);
  for (int loss = 0; loss < 2; ++loss) {
    lose_coordinator();
    run_for(6);
  }
  expect_nothing_lost();
}

TEST_P(Arrears, TheyOutliveASuccessorThatDiesAsItTakesOver) {
  begin_in_arrears(4);
  run_for(10);
  node(0).demand_release(120);
  run_until([&, first = node(0).id()] { return cluster().record().coordinator() != first; });
  run_until([&] { return coordinator().gauges().coordinating; });
  lose_coordinator();
  run_until_it_steps_again();
  expect_nothing_lost();
}

TEST_P(Arrears, ASuccessorThatHasNeverWorkedCollectsThem) {
  is_a_save_short = GetParam() == 1;
  begin_in_arrears(3, 1);
  start(3);
  run_until([&] { return cluster().record().members_size() == 4; });
  run_for(0.1);
  for (const int number : {1, 2}) ++machine(number).ledger_cuts;
  lose_coordinator();
  if (GetParam() == 1) cluster().job_volume()->set_full(false);
  run_until_it_steps_again();
  EXPECT_EQ(cluster().record().coordinator(), node(3).id());
  for (const int number : {1, 2}) --machine(number).ledger_cuts;
  expect_nothing_lost();
}

TEST_P(Arrears, ItLogsNoSaveFromThemThatHasBeenLostMeanwhile) {
  begin_in_arrears(3, 1);
  start(3);
  run_until([&] { return cluster().record().members_size() == 4; });
  run_for(0.1);
  ++machine(2).ledger_cuts;
  for (const int number : {0, 1}) node(number).crash();
  cluster().job_volume()->set_full(false);
  run_until_it_steps_again();
  --machine(2).ledger_cuts;
  run_for(10);
  bool is_lost = false;
  for (const auto& event : cluster().whole_history()) {
    if (event.event() == "rollback") break;
    is_lost = is_lost || event.event() == "lost";
    EXPECT_FALSE(is_lost && event.event() == "saved") << event.step();
  }
  EXPECT_TRUE(is_lost);
}

using ManyEvents = Script;
INSTANTIATE_TEST_SUITE_P(Seeds, ManyEvents, ::testing::Values(1));

TEST_P(ManyEvents, ADecisionIsLoggedHoweverManyEventsAreWaiting) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload = Workload(1);
    *scenario.settings.mutable_schema() = scenario.workload.schema();
    scenario.settings.set_save_every(0);
    scenario.kernel_s.assign(scenario.workload.engine().tiling().tile_count(), 1e-4);
  };
  begin(1, 3);
  cluster().job_volume()->set_full(true);
  run_until([&] { return node(0).gauges().step > protocol::tuning::kMaxPendingEvents + 1000; });
  for (const int number : {1, 2, 3}) {
    start(number);
    run_until([&] { return cluster().record().members_size() == 1 + number; });
    run_for(0.3);
  }
  cluster().job_volume()->set_full(false);
  run_for(2);
  EXPECT_EQ(events("joined").size(), 4);
  Step last = 0;
  for (const auto& event : cluster().whole_history()) {
    if (event.event() != "step") continue;
    ASSERT_EQ(event.step(), ++last);
  }
  EXPECT_THAT(warnings(), ::testing::Not(::testing::Contains(::testing::HasSubstr("lacks"))));
}

TEST_P(MuchOutput, TheEndIsWrittenThoughTheDiskRefusesItAtFirst) {
  begin(3);
  cluster().scenario().workload.end_soon();
  run_until([&] { return cluster().record().state() == wire::FINISHED; });
  fill_disk(2 * GetParam());
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_TRUE(store::read_final_status(cluster().job_disk()));
  EXPECT_EQ(std::ranges::count(cluster().whole_history(), "finished", &wire::Event::event), 1);
}

TEST_P(MuchOutput, ARollbackThatTheDiskRefusedIsLoggedOnceByTheSuccessor) {
  begin(4);
  cluster().job_volume()->set_full(true);
  run_for(2);
  node(3).crash();
  run_for(15);
  node(0).demand_release(120);
  run_until([&] { return machine(0).process == nullptr; });
  cluster().job_volume()->set_full(false);
  run_for(5);
  EXPECT_EQ(events("rollback").size(), 1);
}

TEST_P(MuchOutput, ASickCoordinatorHandsOnItsLastSaveWithIt) {
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(10); };
  begin(4);
  run_for(0.37 * GetParam());
  machine(0).mount = {.kind = MountHealth::kHangs, .hangs_until = 1e5, .hangs_history = true};
  run_until([&] { return machine(0).process == nullptr; });
  run_until_event("saved");
  // The steps go on without a gap, so nothing else would tell of the saves in between.
  Step step = 0;
  Step saved = 0;
  for (const auto& event : cluster().whole_history()) {
    if (event.event() == "step") step = event.step();
    if (event.event() == "saved") saved = event.step();
    if (event.event() == "coordinator") {
      EXPECT_LE(step, saved + 6);
    }
  }
}

// The history ends with times that the job will not reach again for an hour.
TEST_P(MuchOutput, ASuccessorLogsTheRollbacksOfAJobThatASlowerClockHasResumed) {
  prepare_ = [&] {
    for (Machine& it : cluster().machines()) it.clock_skew = 3600;
  };
  begin(4);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  for (int number = 0; number < 4; ++number) {
    machine(number).clock_skew = 0;
    start(number);
    run_until_event("joined");
  }
  run_until_event("saved");
  const auto before = events("rollback").size();
  fill_disk(40);
  node(3).crash();
  run_for(20);
  node(0).crash();
  run_for(30);
  EXPECT_EQ(events("rollback").size(), before + 2);
}

}  // namespace
}  // namespace bellows::sim
