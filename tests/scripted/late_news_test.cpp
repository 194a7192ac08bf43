// The job does not look again at what has changed since it decided. These bugs are still open.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class LateNews : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, LateNews, ::testing::Values(1));

TEST_P(LateNews, NodesThatJoinBeforeAJobHasStoppedForWantOfThemKeepItGoing) {
  expect_to_fail("newcomers-are-sent-away-as-not-fitting.md", "suspended beside newcomers");
  begin_at({.kernel_s = 0.5, .is_timed = false}, 4, 4);
  reclaim(0, 4);
  run_for(1);
  for (int number = 4; number < 8; ++number) join(number);
  ASSERT_THAT(events("suspended"), ::testing::IsEmpty());
  run_for(120);
  require(events("suspended").empty(), "the job was suspended beside newcomers");
}

TEST_P(LateNews, ADrainDoesWithoutAReceiverWhoseScratchIsFull) {
  expect_to_fail("a-full-scratch-suspends-a-job-that-fits.md", "suspended though it fits");
  adjust_ = [](Scenario& scenario) {
    const auto& engine = scenario.workload.engine();
    const auto tiles = engine.tiling().tile_count();
    // Two nodes can hold the live tiles, if their copies spill.
    scenario.memory_bytes = scenario.shelf_bytes = engine.live_bytes(0) * tiles * 2 / 3;
    scenario.settings.set_save_every(100'000);
    scenario.machines[1].threads = 3;  // So that it is given the most.
    scenario.settings.set_release_within_s(30);
  };
  begin(8);
  run_for(2);
  node(1).scratch().set_full(true);
  reclaim(4, 8, 30);
  run_for(60);
  require(events("suspended").empty(), "the job was suspended though it fits");
}

}  // namespace
}  // namespace bellows::sim
