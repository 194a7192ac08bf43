// Checkpoints come at their interval, or else as fast as the store allows.

#include "script.hpp"

namespace bellows::sim {
namespace {

class CheckpointTimes : public Script {
 protected:
  static constexpr Seconds kEvery = 40;
  static constexpr int kNodes = 6;

  void begin_where_writing_takes(Seconds writing_s, double chunk_scale = 1) {
    adjust_ = [=](Scenario& scenario) {
      scenario.settings.set_checkpoint_every_s(kEvery);
      scenario.settings.set_failure_timeout_s(15);
      scenario.fabric.chunk_scale *= chunk_scale;
      scenario.part_s = writing_s / kNodes;
      scenario.parts_take_turns = true;
    };
    begin(kNodes, 1);
    run_until_event("checkpoint");
  }

  Seconds time_to_next() {
    const Seconds last = cluster().now();
    run_until_event("checkpoint");
    return cluster().now() - last;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointTimes, ::testing::Range(1, 3));

TEST_P(CheckpointTimes, AStoreThatCanJustKeepUpIsEnough) {
  begin_where_writing_takes(0.9 * kEvery);
  for (int count = 0; count < 3; ++count) EXPECT_LT(time_to_next(), 1.05 * kEvery);
}

TEST_P(CheckpointTimes, SlowSavesDoNotPutTheNextOneOff) {
  begin_where_writing_takes(0.9 * kEvery, 30);
  for (int count = 0; count < 6; ++count) EXPECT_LT(time_to_next(), 1.15 * kEvery);
}

TEST_P(CheckpointTimes, ASlowerStoreSetsThePace) {
  begin_where_writing_takes(1.5 * kEvery);
  for (int count = 0; count < 2; ++count) EXPECT_LT(time_to_next(), 1.55 * kEvery);
}

TEST_P(CheckpointTimes, OneAfterAnotherTheyStopNoSaveAndNoResize) {
  begin_where_writing_takes(1.5 * kEvery);
  const auto saves = events("saved").size();
  start(kNodes);
  run_for(kEvery / 2);
  EXPECT_TRUE(works(kNodes));
  EXPECT_GT(events("saved").size(), saves + 3);
  coordinator().demand_release(120);
  run_for(120);
  EXPECT_THAT(events("released"), ::testing::SizeIs(1));
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
