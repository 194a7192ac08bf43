// Stretches of supersteps that are cut short.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;

class Stretches : public TimedScript {
 protected:
  /// Supersteps go from milliseconds to so long, just as a stretch begins.
  void begin_and_slow_down(Seconds kernel_s, std::uint32_t threads = 1, Step save_every = 0) {
    adjust_ = [=](Scenario& scenario) {
      scenario.workload = Workload::without_reductions(16);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.settings.clear_save_every();
      if (save_every > 0) scenario.settings.set_save_every(save_every);
      scenario.kernel_s.assign(scenario.workload.engine().tiling().tile_count(), 4e-4);
      scenario.fabric.latency = 1e-4;
      scenario.fabric.chunk_scale = 1;
      for (MachineSpec& spec : scenario.machines) spec.threads = threads;
    };
    begin(4, 1);
    run_for(0.9 + 0.1 * GetParam());
    run_until([&, step = node(0).gauges().step] { return node(0).gauges().step != step; });
    std::ranges::fill(cluster().scenario().kernel_s, kernel_s);
  }

  void expect_release_without_rollback(int number) {
    reclaim(number, number + 1);
    EXPECT_LT(time_until_gone(number, number + 1), 120);
    run_until_event("step");
    EXPECT_THAT(events("rollback"), IsEmpty());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stretches, ::testing::Values(1, 2, 3));

TEST_P(Stretches, AShrinkInOneThatHasGrownLongNeedsNoRollback) {
  begin_and_slow_down(10);
  run_for(2);
  expect_release_without_rollback(3);
}

TEST_P(Stretches, TheCoordinatorLeavesInOneThatHasGrownLong) {
  begin_and_slow_down(10, 2);
  expect_release_without_rollback(0);
}

TEST_P(Stretches, OneThatHasGrownLongEndsAfterItsFirstSuperstep) {
  begin_and_slow_down(1);
  const Step step = node(0).gauges().step;
  run_until([&] { return node(0).gauges().step != step; });
  EXPECT_EQ(node(0).gauges().step, step + 1);
}

TEST_P(Stretches, ASaveAtTheEndOfOneThatIsCutShortIsStillMade) {
  begin_and_slow_down(1, 1, 4);
  const Step step = node(0).gauges().step;
  run_until([&] { return node(0).gauges().saved_step > step; });
  EXPECT_LE(node(0).gauges().saved_step, step + 4);
  EXPECT_THAT(events("warning"), IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
