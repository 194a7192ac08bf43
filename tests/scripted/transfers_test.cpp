// What a resize's transfers may take from a superstep.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Le;
using ::testing::SizeIs;

/// Each time that a tile is packed, checked, unpacked or shelved, kernels lose so long.
std::function<void(Scenario&)> with_full_cores(Seconds copy_s) {
  return [=](Scenario& scenario) {
    scenario.are_cores_full = true;
    scenario.copy_s = copy_s;
    scenario.settings.set_save_every(0);
  };
}

class Transfers : public TimedScript {
 protected:
  void begin_with_four_busy_nodes(Seconds kernel_s, Seconds copy_s) {
    const auto more = [=](Scenario& scenario) {
      with_full_cores(copy_s)(scenario);
      scenario.settings.set_save_every(1000);
    };
    begin_at(
        {.kernel_s = kernel_s, .crossing_s = 0.07, .tiles = 216, .more = more, .is_timed = false},
        4, 0);
    run_for(20);
  }

  void begin_with_eight_nodes_that_must_spill() {
    const auto more = [](Scenario& scenario) {
      const grid::Engine& engine = scenario.workload.engine();
      const auto share = static_cast<double>(32 * engine.packed_bytes(0));
      scenario.memory_bytes = scenario.shelf_bytes =
          48 * engine.live_bytes(0) + static_cast<std::uint64_t>(0.5 * share);
      scenario.scratch_s_per_byte = 24 / share;
      scenario.settings.set_save_every(40);
    };
    begin_at({.kernel_s = 0.125, .crossing_s = 0.005, .more = more}, 8, 0);
  }

  Seconds longest_step_since(std::string_view name) {
    Seconds longest = 0;
    Seconds last = protocol::kNever;
    for (const auto& event : cluster().whole_history()) {
      if (event.event() == name) last = event.t();
      if (event.event() != "step" || last == protocol::kNever) continue;
      longest = std::max(longest, event.t() - std::exchange(last, event.t()));
    }
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Transfers, ::testing::Range(1, 9));

TEST_P(Transfers, AGrowLeavesTheKernelsTheirCore) {
  begin_at({.kernel_s = 0.03, .crossing_s = 0.01, .tiles = 216, .more = with_full_cores(0.025)}, 1,
           3);
  for (int number = 1; number < 4; ++number) start(number);
  run_until([&] { return works(1) && works(2) && works(3); });
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

TEST_P(Transfers, AGrowLeavesTheHalosTheirLinksThoughItCausesNoDelay) {
  const auto more = [](Scenario& scenario) {
    scenario.fabric.starves_halos = true;
    scenario.settings.set_save_every(0);
  };
  begin_at({.kernel_s = 0.002, .crossing_s = 0.05, .tiles = 216, .more = more}, 2, 4);
  run_for(3);
  for (int number = 2; number < 6; ++number) start(number);
  const auto all_work = [&] { return works(2) && works(3) && works(4) && works(5); };
  EXPECT_LT(longest_step_until(all_work), 108 * 0.002 + 2);
}

TEST_P(Transfers, AGrowGoesOnWhileTheProgramWorksBetweenSupersteps) {
  const auto more = [](Scenario& scenario) {
    scenario.decision_s = 8;
    scenario.settings.set_save_every(0);
  };
  begin_at({.kernel_s = 0.002, .crossing_s = 0.1, .tiles = 216, .more = more, .is_timed = false}, 2,
           2);
  run_for(30);
  const Seconds began = cluster().now();
  for (const int number : {2, 3}) start(number);
  run_until([&] { return works(2) && works(3); });
  EXPECT_LT(cluster().now() - began, 30);
}

TEST_P(Transfers, SavesGoOnThroughAGrowThatIsSlowedForTheKernels) {
  const auto more = [](Scenario& scenario) {
    with_full_cores(0.055)(scenario);
    scenario.settings.clear_save_every();
  };
  begin_at({.kernel_s = 0.22, .crossing_s = 0.02, .tiles = 216, .more = more, .is_timed = false}, 2,
           2);
  run_for(30);
  for (const int number : {2, 3}) start(number);
  for (int saves = 0; saves < 2; ++saves) {
    const Seconds began = cluster().now();
    run_until_event("saved");
    EXPECT_LT(cluster().now() - began, 150);
  }
  run_until([&] { return works(2) && works(3); });
}

TEST_P(Transfers, AShrinkLeavesTheKernelsTheirCore) {
  begin_at({.kernel_s = 0.08, .crossing_s = 0.05, .tiles = 216, .more = with_full_cores(0.04)}, 4,
           0);
  reclaim(2, 4);
  EXPECT_LT(time_until_gone(2, 4), 80);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_P(Transfers, ADrainsSaveLeavesTimeForTheDebtAtTheSwitch) {
  begin_with_four_busy_nodes(0.03, 0.01);
  reclaim(2, 4);
  time_until_gone(2, 4);
  EXPECT_LT(longest_step_since("switch"), 108 * 0.03 + 1.8);
  EXPECT_THAT(warnings(), IsEmpty());
}

// It depends on the moment of the request, so the job grows and shrinks until that has been met.
TEST_P(Transfers, SeedsThatCostMuchToMoveStallNoShrink) {
  expect_to_fail("costly-seeds-stall-a-shrink.md", "stalled for");
  begin_with_four_busy_nodes(0.05, 0.015);
  Seconds stall_s = 0;
  for (int drains = 0; drains < 60 && stall_s < 2; ++drains) {
    if (drains > 0) {
      for (const int number : {2, 3}) start(number);
      run_until([&] { return works(2) && works(3); });
      run_for(20 + 0.9 * drains);
    }
    const auto warned = warnings().size();
    reclaim(2, 4);
    const auto is_over = [&] { return cluster().alive().size() == 2; };
    stall_s =
        longest_step_until([&] { return is_over() || warnings().size() > warned; }) - 108 * 0.05;
    run_until(is_over);
  }
  require(stall_s < 2, fmt::format("a superstep stalled for {:.1f} s, unannounced", stall_s));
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
  begin_with_eight_nodes_that_must_spill();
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

// The seeds take 90 s, so the job mostly has to commit at the first boundary after them.
TEST_P(Transfers, ADrainThatStandsStillOnlyForItsUsualWaitDoesNotStall) {
  const auto more = [](Scenario& scenario) { scenario.settings.clear_save_every(); };
  begin_at({.kernel_s = 0.28, .crossing_s = 0.75, .tiles = 216, .more = more, .is_timed = false}, 9,
           0);
  reclaim(2, 9);
  for (int step = 0; step < 8; ++step) {
    const Seconds began = cluster().now();
    run_until([&, steps = events("step").size()] { return events("step").size() > steps; });
    ASSERT_LT(cluster().now() - began, 108 * 0.28 + 2);
  }
  EXPECT_THAT(events("released"), SizeIs(7));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

// Left alone, this drain mostly takes 75 s. A crawl as its save begins makes about every other
// late.
TEST_P(Transfers, ASurvivorThatFallsBehindInADrainsSaveMakesNoLeaverLate) {
  expect_to_fail("seeds-that-are-sent-again-wait-behind-a-save.md", "the leavers went after");
  const auto more = [](Scenario& scenario) {
    with_full_cores(0.055)(scenario);
    scenario.settings.clear_save_every();
  };
  begin_at({.kernel_s = 0.037, .crossing_s = 0.37, .tiles = 216, .more = more, .is_timed = false},
           4, 0);
  for (int drains = 0; drains < 12 && cluster().failure().empty(); ++drains) {
    if (drains > 0) {
      for (const int number : {2, 3}) start(number);
      run_until([&] { return works(2) && works(3); });
      run_until_event("saved");
    }
    run_for(20);
    reclaim(2, 4, 90);
    const Seconds began = cluster().now();
    run_for(15);
    const auto saved_bytes = [&] { return node(3).gauges().sent.save_bytes(); };
    run_until([&, before = saved_bytes()] { return saved_bytes() > before; });
    crawl(1, 20, 5);
    time_until_gone(2, 4);
    const Seconds took = cluster().now() - began;
    require(took < 90, fmt::format("the leavers went after {:.0f} s", took));
  }
}

TEST_P(Transfers, ADeepShrinkKeepsItsSpeedUntilTheCommit) {
  expect_to_fail("a-deep-shrink-slows-before-its-commit.md", "before the switch");
  begin_at({.kernel_s = 0.5, .crossing_s = 0.5}, 8, 0);
  reclaim(2, 8);
  const Seconds longest_s = longest_step_until([&] { return !events("switch").empty(); });
  require(longest_s < 4 + 2,
          fmt::format("a superstep of 4 s took {:.1f} s before the switch", longest_s));
}

TEST_P(Transfers, AnOverdueSaveStallsNoGrow) {
  expect_to_fail("a-save-can-stall-a-superstep.md", "stalled for");
  const auto more = [](Scenario& scenario) {
    with_full_cores(0.055)(scenario);
    scenario.settings.clear_save_every();
  };
  begin_at({.kernel_s = 0.22, .crossing_s = 0.02, .tiles = 216, .more = more, .is_timed = false}, 2,
           2);
  run_for(30);
  for (const int number : {2, 3}) start(number);
  const Seconds stall_s = longest_step_until([&] { return works(2) && works(3); }) - 108 * 0.22;
  require(stall_s < 2, fmt::format("a superstep stalled for {:.1f} s", stall_s));
}

TEST_P(Transfers, ADrainOntoAVerySlowNewcomerKeepsTheJobsSpeed) {
  expect_to_fail("a-slow-newcomer-sets-a-drains-pace.md", "stalled for");
  const auto more = [](Scenario& scenario) { scenario.machines[2].speed = 0.2; };
  begin_at({.kernel_s = 0.02, .more = more, .is_timed = false}, 2, 1);
  join(2);
  reclaim(0, 2);
  const Seconds stall_s =
      longest_step_until([&] { return cluster().alive().size() == 1; }) - 64 * 0.02;
  require(stall_s < 2, fmt::format("a superstep stalled for {:.1f} s", stall_s));
}

}  // namespace
}  // namespace bellows::sim
