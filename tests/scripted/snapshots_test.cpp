// Snapshots that a loss interrupts. The script's own check compares each with a serial run's.

#include "script.hpp"

namespace bellows::sim {
namespace {

struct Snapshots : Script {
  bool is_one_unfinished() {
    return std::ranges::any_of(cluster().job_disk().list("snapshots"), [&](const auto& name) {
      return name.starts_with('.') && cluster().job_disk().size("snapshots/" + name + "/manifest");
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Snapshots, ::testing::Range(1, 7));

TEST_P(Snapshots, ACoordinatorThatMisreadsAManifestNeitherSpoilsNorLosesOne) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
  begin(4);
  run_for(GetParam());
  for (Machine& machine : cluster().machines()) machine.mount.slowdown = 10;
  run_until([&] { return is_one_unfinished(); });
  run_until_event("saved");
  run_until([&] { return is_one_unfinished(); });
  machine(0).mount = {.kind = MountHealth::kFlipsReads};
  node(3).crash();
  run_for(GetParam() % 2 == 0 ? 3 : 30);
  for (Machine& machine : cluster().machines()) machine.mount = {};
  run_until_event("snapshot");
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

TEST_P(Snapshots, ACoordinatorWhoseMountHangsHandsOverThoughTheJobWaitsForThem) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
  begin(4);
  run_for(0.37 * GetParam());
  const Seconds began = cluster().now();
  machine(0).mount = {.kind = MountHealth::kHangs, .hangs_until = 1e5, .hangs_history = true};
  run_until([&] { return cluster().record().term() > 1; });
  EXPECT_LT(cluster().now() - began, 40);
  run_until([&] { return machine(0).process == nullptr; });
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
