// A full disk should not stop a job, and a job that cannot step should hold no leaver.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

constexpr const char* kFullDiskPage = "a-full-disk-holds-a-job-that-writes.md";

class Holdups : public TimedScript {
 protected:
  void begin_with_snapshots() {
    adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
    begin(4);
  }

  void require_steps_once_the_disk_has_been_full_for(Seconds time) {
    fill_disk(time + 7);
    run_for(time);
    const Step before = cluster().scenario().workload.furthest();
    run_for(6);
    require(cluster().scenario().workload.furthest() > before, "the job stood still");
  }

  void require_release_within(Seconds notice) {
    reclaim(3, 4, notice);
    run_for(notice);
    require(machine(3).process == nullptr, "a leaver was late");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Holdups, ::testing::Values(1));

TEST_P(Holdups, AJobThatPrintsMuchGoesOnThoughTheDiskIsFull) {
  expect_to_fail(kFullDiskPage, "the job stood still");
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(2 << 20); };
  begin(4);
  require_steps_once_the_disk_has_been_full_for(8);
}

TEST_P(Holdups, SoDoesOneThatTakesSnapshots) {
  expect_to_fail(kFullDiskPage, "the job stood still");
  begin_with_snapshots();
  require_steps_once_the_disk_has_been_full_for(40);
}

TEST_P(Holdups, SnapshotsThatFindNoRoomHoldNoLeaver) {
  begin_with_snapshots();
  fill_disk(200);
  run_for(20);
  require_release_within(120);
}

TEST_P(Holdups, AKernelThatHangsEverywhereHoldsNoLeaver) {
  begin(4);
  for (Machine& each : cluster().machines()) {
    each.poison = [step = node(0).gauges().step + 3](TileId, Step at) {
      return at == step ? std::optional(Ailment::kHang) : std::nullopt;
    };
  }
  run_for(10);
  require_release_within(120);
  for (Process* process : cluster().alive()) process->crash();
  for (Machine& each : cluster().machines()) each.poison = nullptr;
  run_for(1);
  start(0);
}

}  // namespace
}  // namespace bellows::sim
