// A save that has been reported outlives any one fault, wherever its copies have to lie.

#include <set>
#include <string>

#include "promise_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class SingleFaults : public PromiseScript {
 protected:
  void expect_to_outlive(const std::vector<int>& doomed) {
    const Step promised = saved_step();
    for (const int number : doomed) node(number).crash();
    expect_to_go_on_from(promised);
  }
  void run_until_a_new_save() {
    run_until([&, now = cluster().scenario().workload.furthest()] { return saved_step() > now; });
  }

  /// The checkpoints that are no writing of the kept save.
  struct FreshCuts : sim::Watcher {
    void on_message(const wire::Message& sent) override {
      const auto& checkpoint = sent.order().checkpoint();
      if (sent.order().has_checkpoint() && !checkpoint.is_of_kept_save())
        names.insert(checkpoint.name());
    }
    std::set<std::string> names;
  } fresh_cuts_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SingleFaults, ::testing::Range(1, 4));

TEST_P(SingleFaults, ARackThatTheOthersCannotKeep) {
  begin(8, 0, 7);
  run_until_a_new_save();
  expect_to_outlive({0, 1, 2, 3, 4, 5, 6});
}

TEST_P(SingleFaults, ARackThatALossHasLeftTooLarge) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(100'000); };
  begin(9, 0, 7);
  ASSERT_EQ(cluster().record().layout().separation(), wire::RACKS_APART);
  node(8).crash();
  run_until_event("repaired");
  ASSERT_EQ(cluster().record().layout().separation(), wire::SAME_RACK);
  expect_to_outlive({0, 1, 2, 3, 4, 5, 6});
}

TEST_P(SingleFaults, ASuccessorWritesTheSaveThatARepairHasLeftTooNear) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(100'000); };
  begin(9, 0, 7);
  cluster().job_volume()->set_failing("checkpoints");
  node(8).crash();
  run_for(30);
  ASSERT_THAT(events("repaired"), IsEmpty());
  node(0).demand_release(120);
  run_until_event("coordinator");
  cluster().job_volume()->set_failing(std::nullopt);
  run_until_event("repaired");
  EXPECT_THAT(events("checkpoint"), SizeIs(1));
}

TEST_P(SingleFaults, ARackThatAReleaseLeavesTooLarge) {
  adjust_ = [](Scenario& scenario) { scenario.part_s = 10; };
  begin(9, 0, 7);
  node(8).demand_release(120);
  run_until_event("released");
  ASSERT_EQ(cluster().record().layout().separation(), wire::SAME_RACK);
  run_for(2 * GetParam());
  expect_to_outlive({0, 1, 2, 3, 4, 5, 6});
}

TEST_P(SingleFaults, TheSameRackFromTheMomentOfThatRelease) {
  adjust_ = [](Scenario& scenario) { scenario.part_s = 10; };
  begin(9, 0, 7);
  node(8).demand_release(120);
  run_until_event("released");
  ASSERT_EQ(cluster().record().layout().separation(), wire::SAME_RACK);
  run_for(GetParam() - 1);
  expect_to_outlive({0, 1, 2, 3, 4, 5, 6});
}

TEST_P(SingleFaults, APreemptionBesideAStableNodeWithLittleMemory) {
  adjust_ = [](Scenario& scenario) {
    const auto& engine = scenario.workload.engine();
    scenario.memory_bytes = scenario.shelf_bytes =
        engine.live_bytes(0) * engine.tiling().tile_count() / 3;
    for (int number = 1; number < 8; ++number) scenario.machines[number].preemptible = true;
  };
  begin(8, 7);
  ASSERT_TRUE(cluster().record().layout().is_preemptible());
  run_until_a_new_save();
  const Step promised = saved_step();
  for (int number = 1; number < 8; ++number) node(number).crash();
  for (int number = 8; number < 15; ++number) start(number);
  expect_to_go_on_from(promised);
}

TEST_P(SingleFaults, ARackWhoseOnlyNeighbourIsOnProbation) {
  begin(5, 0, 3);
  run_for(2 * kTimeout);
  cut({3, 4}, {0, 1, 2}, 3 * kTimeout);
  run_until([&] { return events("joined").size() == 7; });
  run_until_a_new_save();
  ASSERT_FALSE(works(3) || works(4));
  expect_to_outlive({0, 1, 2});
}

TEST_P(SingleFaults, NoneIsReportedWhileTheDiskRefusesItButMemoryGoesOnSaving) {
  begin(8, 0, 7);
  cluster().job_volume()->set_failing("checkpoints");
  run_for(5);
  const Step promised = saved_step();
  run_for(20);
  EXPECT_EQ(saved_step(), promised);
  node(3).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_GT(restored_step(), promised);
  cluster().job_volume()->set_failing(std::nullopt);
  run_until_a_new_save();
}

TEST_P(SingleFaults, ASlowDiskHoldsNoLeaverOnceItHasTheSave) {
  adjust_ = [](Scenario& scenario) { scenario.part_s = 40; };
  begin(8, 0, 7);
  node(3).demand_release(120);
  run_for(30);
  EXPECT_THAT(events("released"), SizeIs(1));
}

TEST_P(SingleFaults, WritingsOfTheSaveDoNotPutOffThePeriodicCheckpoint) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_checkpoint_every_s(10); };
  begin(8, 0, 7);
  cluster().add(fresh_cuts_);
  run_for(45);
  EXPECT_GE(fresh_cuts_.names.size(), 3U);
}

TEST_P(SingleFaults, CopiesThatLieApartNeedNoDisk) {
  begin(8, 0, 4);
  node(5).demand_release(120);
  run_for(30);
  EXPECT_THAT(events("checkpoint"), IsEmpty());
}

TEST_P(SingleFaults, NorDoThoseThatWereToStayInTheirRack) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_saves_within_rack(true); };
  begin(8, 0, 7);
  run_for(10);
  EXPECT_THAT(events("checkpoint"), IsEmpty());
}

class LateHolders : public PromiseScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, LateHolders, ::testing::Values(1));

TEST_P(LateHolders, AreUsedWhileTheJobIsStillBehindTheirSave) {
  expect_to_fail("holders-that-wake-too-late.md", "still behind");
  begin(6);
  run_for(150);
  const Step promised = saved_step();
  for (const int number : holders_and_others(6).first) node(number).pause(140);
  run_for(170);
  ASSERT_THAT(events("joined"), SizeIs(8));
  require(restored_step() >= promised, "the job is still behind the save that its holders have");
}

}  // namespace
}  // namespace bellows::sim
