// The chapters of a save's cursor follow its first tile, and outlast any one node.
#include "scripted/script.hpp"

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

}  // namespace
}  // namespace bellows::sim
