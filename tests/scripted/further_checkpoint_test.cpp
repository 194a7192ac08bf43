// One node is lost while a checkpoint is further on than the save.

#include "script.hpp"

namespace bellows::sim {
namespace {

class FurtherCheckpoint : public Script {
 protected:
  /// One that is made in a drain brings no save with it.
  Step make_one_after(Seconds work, double chunk_scale = 10) {
    adjust_ = [=](Scenario& scenario) {
      scenario.settings.set_save_every(100'000);
      scenario.fabric.chunk_scale *= chunk_scale;
    };
    begin(3);
    run_for(work);
    const Step reached = node(0).gauges().step;
    node(2).demand_release(120);
    run_until_event("resize_begin");
    wire::Request request;
    request.mutable_checkpoint();
    client().ask(request);
    run_until_event("checkpoint");
    return reached;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FurtherCheckpoint, ::testing::Range(1, 7));

TEST_P(FurtherCheckpoint, NoRollbackGoesBehindIt) {
  const Step reached = make_one_after(20);
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  EXPECT_GE(restored_step(), reached);
}

TEST_P(FurtherCheckpoint, OneThatGainsLittleIsNotRead) {
  make_one_after(2, 2);
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(FurtherCheckpoint, ADiskThatHangsCostsNoMoreThanItCouldGain) {
  make_one_after(20);
  const Seconds crashed_at = cluster().now();
  for (const int number : {0, 1, 2}) {
    machine(number).mount = {
        .kind = MountHealth::kHangs, .paths = "checkpoints", .hangs_until = crashed_at + 100};
  }
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  // The save is of the first superstep, so all the time before the crash could be gained.
  EXPECT_LT(cluster().now() - crashed_at, crashed_at + 2 * kTimeout);
}

TEST_P(FurtherCheckpoint, NorDoesOneThatSlowsOnceTheReadingHasBegun) {
  make_one_after(20);
  const Seconds crashed_at = cluster().now();
  node(GetParam() % 3).crash();
  run_until([&] { return restored_from() == wire::Restore::CHECKPOINT; });
  for (const int number : {0, 1, 2}) machine(number).mount.tile_read_s = 3;
  run_until([&] { return is_taking_stock(); });
  // A node skips the reads that are left, but the simulator would charge for them.
  for (const int number : {0, 1, 2}) machine(number).mount = {};
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_LT(cluster().now() - crashed_at, crashed_at + 4 * kTimeout);
}

}  // namespace
}  // namespace bellows::sim
