// Nodes whose saved copies have nowhere to go, and saves that cannot be brought to life.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class FullScratch : public Script {
 protected:
  void begin_spilling(int nodes) {
    adjust_ = [](Scenario& scenario) { scenario.shelf_bytes = 0; };
    begin(nodes);
    run_for(0.37 * GetParam());
  }

  Seconds time_to_go(int number) {
    const Seconds began = cluster().now();
    run_until([&] { return machine(number).process == nullptr; });
    return cluster().now() - began;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullScratch, ::testing::Range(1, 7));

TEST_P(FullScratch, TheNodeIsDrainedAndSavesGoOn) {
  begin_spilling(4);
  const int victim = GetParam() % 4;
  node(victim).scratch().set_full(true);
  EXPECT_LT(time_to_go(victim), 40);
  run_until_event("saved");
  EXPECT_THAT(warnings(), Contains(HasSubstr("no space")));
  EXPECT_THAT(events("sick"), ElementsAre(machine(victim).name));
  EXPECT_THAT(events("rollback"), IsEmpty());
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(FullScratch, ADiskThatFailsOnlyEveryOtherSaveIsFoundToo) {
  begin_spilling(4);
  for (int round = 0; round < 10 && events("sick").empty(); ++round) {
    node(2).scratch().set_full(true);
    // The verdict can reach the history just after the last round's save.
    const auto warnings = events("warning").size();
    run_until([&] { return events("warning").size() > warnings || !events("sick").empty(); });
    if (!events("sick").empty()) break;
    run_for(0.6);
    if (machine(2).process != nullptr) node(2).scratch().set_full(false);
    run_until_event("saved");
  }
  EXPECT_THAT(events("sick"), ElementsAre("n2"));
}

TEST_P(FullScratch, AHealthyLeaverIsNotHeldUp) {
  begin_spilling(5);
  node(2).scratch().set_full(true);
  node(4).demand_release(120);
  EXPECT_LT(time_to_go(4), 60);
  EXPECT_THAT(events("sick"), ElementsAre("n2"));
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(FullScratch, ACheckpointThatWasAskedForComes) {
  begin_spilling(4);
  node(2).scratch().set_full(true);
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  EXPECT_THAT(events("sick"), ElementsAre("n2"));
}

// There is room for the kept save and for a node's own tiles, but not for further second copies.
TEST_P(FullScratch, CheckpointsDoWithoutASaveThatDoesNotFit) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(100'000);
    scenario.shelf_bytes = 430 * scenario.workload.engine().packed_bytes(0);
  };
  begin(2);
  for (const int number : {0, 1}) node(number).scratch().set_full(true);
  wire::Request request;
  request.mutable_checkpoint();
  for (int turn = 0; turn < 10; ++turn) {
    run_for(2);
    client().ask(request);
    run_until([&] { return !client().waiting(); });
  }
  EXPECT_EQ(events("checkpoint").size(), 10);
  EXPECT_THAT(warnings(), Contains(HasSubstr("a save failed")));
  EXPECT_THAT(events("sick"), IsEmpty());
  for (const int number : {0, 1}) {
    if (machine(number).process != nullptr) node(number).scratch().set_full(false);
  }
}

TEST_P(FullScratch, TheFinalStateStillReachesTheDisk) {
  begin_spilling(4);
  node(2).scratch().set_full(true);
  cluster().scenario().workload.end_soon();
  run_until([&] { return cluster().finished(); });
  EXPECT_THAT(events("sick"), ElementsAre("n2"));
  EXPECT_THAT(events("checkpoint"), ::testing::Not(IsEmpty()));
}

TEST_P(FullScratch, ItDoesSoThoughAllAreFull) {
  begin_spilling(4);
  for (Process* process : cluster().alive()) process->scratch().set_full(true);
  cluster().scenario().workload.end_soon();
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_EQ(cluster().record().state(), wire::FINISHED);
}

TEST_P(FullScratch, WhenAllAreFullTheJobCanStillBeSuspended) {
  begin_spilling(4);
  for (Process* process : cluster().alive()) process->scratch().set_full(true);
  run_for(30);
  const Step step = node(0).gauges().step;
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  start(0);
  run_until_event("rollback");
  EXPECT_GE(restored_step(), step);
}

TEST_P(FullScratch, WhenAllAreFullNobodyIsBlamedAndALeaverGoesOnTime) {
  begin_spilling(4);
  for (Process* process : cluster().alive()) process->scratch().set_full(true);
  node(3).demand_release(120);
  EXPECT_LE(time_to_go(3), 120);
  run_for(1);
  EXPECT_THAT(events("released"), ElementsAre("n3"));
  EXPECT_THAT(events("exposed"), ::testing::SizeIs(1));
  EXPECT_THAT(events("sick"), IsEmpty());
  for (Process* process : cluster().alive()) process->scratch().set_full(false);
  run_for(20);
  EXPECT_THAT(events("sick"), IsEmpty());
  run_until_event("saved");
}

class NoRoom : public Script {
 protected:
  /// Four nodes can hold the job, and three cannot.
  void begin_tightly(int spare_machines) {
    adjust_ = [](Scenario& scenario) {
      const auto& engine = scenario.workload.engine();
      scenario.memory_bytes = engine.live_bytes(0) * engine.tiling().tile_count() / 3;
    };
    begin(4, spare_machines);
    run_until_event("saved");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, NoRoom, ::testing::Range(1, 5));

// The check of saves fails these if the job goes back behind its last save.
TEST_P(NoRoom, TheSaveIsWrittenOutAndTheJobSuspended) {
  begin_tightly(0);
  node(GetParam() % 4).crash();
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  EXPECT_THAT(events("rollback"), IsEmpty());
  for (int number = 0; number < 4; ++number) start(number);
  run_until_event("rollback");
  EXPECT_GT(restored_step(), 1);
}

TEST_P(NoRoom, AFullDiskIsWaitedFor) {
  begin_tightly(1);
  cluster().job_volume()->set_failing("checkpoints");
  node(GetParam() % 4).crash();
  run_for(200);
  EXPECT_EQ(cluster().alive().size(), 3);
  start(4);
  cluster().job_volume()->set_failing(std::nullopt);
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
  EXPECT_THAT(events("suspended"), IsEmpty());
}

class ScratchThatMends : public Script {
 protected:
  void take_checkpoint() {
    run_for(2);
    wire::Request request;
    request.mutable_checkpoint();
    client().ask(request);
    run_until([&] { return !client().waiting(); });
  }

  /// The disks are full for so many checkpoints, and have room for the next.
  bool saves_again_after(int checkpoints) {
    adjust_ = [](Scenario& scenario) {
      scenario.settings.set_save_every(100'000);
      scenario.shelf_bytes = 430 * scenario.workload.engine().packed_bytes(0);
    };
    begin(2);
    for (const int number : {0, 1}) node(number).scratch().set_full(true);
    for (int turn = 0; turn < checkpoints; ++turn) take_checkpoint();
    run_for(1);
    EXPECT_THAT(warnings(), Contains(HasSubstr("a save failed")));
    for (const int number : {0, 1}) node(number).scratch().set_full(false);
    const auto saves = events("saved").size();
    take_checkpoint();
    return events("saved").size() > saves;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ScratchThatMends, ::testing::Range(1, 7));

TEST_P(ScratchThatMends, TheNextCheckpointBringsASaveAgain) {
  EXPECT_TRUE(saves_again_after(1));
}

// Checkpoints no longer try for a save by then, as a third failure could have a node retired.
TEST_P(ScratchThatMends, AfterTwoFailuresALossDoesNotGoBehindTheCheckpoint) {
  saves_again_after(2);
  run_for(30);
  const Step reached = node(0).gauges().step;
  take_checkpoint();
  node(GetParam() % 2).crash();
  run_until_event("rollback");
  EXPECT_GE(restored_step(), reached);
}

}  // namespace
}  // namespace bellows::sim
