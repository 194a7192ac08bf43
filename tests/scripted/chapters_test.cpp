// The chapters of a save's cursor follow its first tile, and outlast any one node.
#include "scripted/timed_script.hpp"

namespace bellows::sim {
namespace {

class LongIteration : public Script {
 protected:
  void begin_with_chapters() {
    checks_last_copy_ = true;
    adjust_ = [](Scenario& scenario) {
      Random random(GetParam());
      scenario.workload = Workload(random, 32, {.has_long_iterations = true});
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.settings.set_save_every(10);
      scenario.kernel_s.assign(scenario.workload.engine().tiling().tile_count(), 0.05);
    };
    begin(8);
    run_until_event("saved");
  }

  void release_and_lose_the_owner(Process& leaver) {
    leaver.demand_release(120);
    run_until_event("released");
    owner_of(0).crash();
    run_until_event("rollback");
    EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
    with_chapters_ += cluster().record().restore().cursor().has_chapters() ? 1 : 0;
    run_until_event("saved");
    run_until_event("saved");
  }

  int with_chapters_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongIteration, ::testing::Range(1, 7));

TEST_P(LongIteration, LastsThroughTheReleaseOfEachHolderAndACrash) {
  begin_with_chapters();
  release_and_lose_the_owner(owner_of(0));
  release_and_lose_the_owner(second_holder_of(0));
  release_and_lose_the_owner(coordinator());
  EXPECT_GT(with_chapters_, 0);
}

/// The scenes of tests/e2e/test_thin_links.py, by a clock that no busy machine can stretch.
class ThinLinks : public TimedScript {
 protected:
  static constexpr Seconds kCrossing = 6.3;  ///< For the bytes of all the gathers.

  void begin_late_in_an_iteration() {
    constexpr TileId kTiles = 10;
    constexpr Index kSide = 2048;
    constexpr int kGathers = 64;
    adjust_ = [](Scenario& scenario) {
      scenario.workload = Workload::with_gathers(kTiles, kSide, kGathers);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.settings.set_save_every(10);
      scenario.settings.set_failure_timeout_s(scenario.fabric.timeout = 10);
      scenario.kernel_s.assign(kTiles, 0.2);
      scenario.fabric.link_bytes_per_s = 4 * kTiles * kSide * kGathers / kCrossing;
      scenario.fabric.chunk_scale = 1;
    };
    begin(5);
    run_until([&] { return node(0).gauges().saved_step > 2 * kGathers; });
    run_for(0.37 * GetParam());
  }

  /// From now until the next coordinator has run five supersteps.
  Seconds longest_standstill() {
    const NodeId first = cluster().record().coordinator();
    const Workload& workload = cluster().scenario().workload;
    std::optional<Step> until;
    return longest_step_until([&] {
      if (!until && cluster().record().coordinator() != first) until = workload.furthest() + 5;
      return until && workload.furthest() >= until;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ThinLinks, ::testing::Range(1, 4));

TEST_P(ThinLinks, TheJobGoesOnSoonAfterItsCoordinatorsCrash) {
  begin_late_in_an_iteration();
  coordinator().crash();
  EXPECT_LT(longest_standstill(), 15);
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_THAT(events("lost"), ::testing::SizeIs(1));
}

TEST_P(ThinLinks, TheJobStepsWhileTheResultsGoToASuccessor) {
  begin_late_in_an_iteration();
  const Seconds asked_at = cluster().now();
  coordinator().demand_release(120);
  EXPECT_LT(longest_standstill(), 2);
  EXPECT_GT(cluster().now() - asked_at, kCrossing);
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
