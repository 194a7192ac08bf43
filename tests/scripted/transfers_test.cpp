// What a resize's transfers may take from a superstep.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Le;
using ::testing::SizeIs;

class Transfers : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, Transfers, ::testing::Range(1, 9));

/// Each time that a tile is packed, checked, unpacked or shelved, kernels lose so long.
std::function<void(Scenario&)> with_full_cores(Seconds copy_s) {
  return [=](Scenario& scenario) {
    scenario.are_cores_full = true;
    scenario.copy_s = copy_s;
    scenario.settings.set_save_every(0);
  };
}

TEST_P(Transfers, AGrowLeavesTheKernelsTheirCore) {
  begin_at({.kernel_s = 0.03, .crossing_s = 0.01, .tiles = 216, .more = with_full_cores(0.025)}, 1,
           3);
  for (int number = 1; number < 4; ++number) start(number);
  run_until([&] { return works(1) && works(2) && works(3); });
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

TEST_P(Transfers, AShrinkLeavesTheKernelsTheirCore) {
  begin_at({.kernel_s = 0.08, .crossing_s = 0.05, .tiles = 216, .more = with_full_cores(0.04)}, 4,
           0);
  reclaim(2, 4);
  EXPECT_LT(time_until_gone(2, 4), 80);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_P(Transfers, ADeadlineThatLeavesNoTimeToSpareTheKernelsIsKeptAndSaysSoFirst) {
  begin_at({.kernel_s = 0.08,
            .crossing_s = 0.05,
            .tiles = 216,
            .more = with_full_cores(0.08),
            .is_timed = false},
           4, 0);
  reclaim(2, 4, 50);
  const Seconds began = cluster().now();
  EXPECT_LT(longest_step_until([&] { return !warnings().empty(); }), 108 * 0.08 + 2);
  EXPECT_THAT(warnings(), Contains(HasSubstr("supersteps may stall")));
  time_until_gone(2, 4);
  EXPECT_LT(cluster().now() - began, 50);
  EXPECT_THAT(events("rollback"), IsEmpty());
}

// Each survivor has memory for 2.2 times its new share, and a disk that takes 24 s for one.
TEST_P(Transfers, NoSuperstepWaitsForADrainsSaveToSpill) {
  const auto more = [](Scenario& scenario) {
    const grid::Engine& engine = scenario.workload.engine();
    const auto share = static_cast<double>(32 * engine.packed_bytes(0));
    scenario.memory_bytes = scenario.shelf_bytes =
        48 * engine.live_bytes(0) + static_cast<std::uint64_t>(0.5 * share);
    scenario.scratch_s_per_byte = 24 / share;
    scenario.settings.set_save_every(40);
  };
  begin_at({.kernel_s = 0.125, .crossing_s = 0.005, .more = more}, 8, 0);
  reclaim(2, 8);
  EXPECT_LT(time_until_gone(2, 8), 80);
  EXPECT_THAT(warnings(), IsEmpty());
}

// No node has memory for copies, so the new owners would rather fetch theirs. But the leaver has
// none.
TEST_P(Transfers, NoSaveWaitsForCopiesThatALeaverWithAFullDiskCannotHold) {
  const auto more = [](Scenario& scenario) {
    scenario.shelf_bytes = 1;
    scenario.settings.set_save_every(40);
  };
  begin_at({.kernel_s = 0.125, .crossing_s = 0.005, .more = more}, 4, 0);
  node(2).scratch().set_full(true);
  reclaim(2, 3);
  EXPECT_LT(time_until_gone(2, 3), 15);
  EXPECT_THAT(warnings(), SizeIs(Le(1)));
  EXPECT_THAT(events("lost"), IsEmpty());
}

TEST_P(Transfers, NoDeadlineForcesAStall) {
  expect_to_fail("a-deadline-can-force-stalls.md", "stalled for");
  begin_at({.kernel_s = 0.08,
            .crossing_s = 0.05,
            .tiles = 216,
            .more = with_full_cores(0.16),
            .is_timed = false},
           4, 0);
  reclaim(2, 4, 50);
  const Seconds stall_s =
      longest_step_until([&] { return cluster().alive().size() == 2; }) - 108 * 0.08;
  require(stall_s < 2, fmt::format("a superstep stalled for {:.1f} s", stall_s));
}

TEST_P(Transfers, ADeepShrinkKeepsItsSpeedUntilTheCommit) {
  expect_to_fail("a-deep-shrink-slows-before-its-commit.md", "before the switch");
  begin_at({.kernel_s = 0.5, .crossing_s = 0.5}, 8, 0);
  reclaim(2, 8);
  const Seconds longest_s = longest_step_until([&] { return !events("switch").empty(); });
  require(longest_s < 4 + 2,
          fmt::format("a superstep of 4 s took {:.1f} s before the switch", longest_s));
}

}  // namespace
}  // namespace bellows::sim
