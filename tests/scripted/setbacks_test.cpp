// Many losses in one superstep stop the job if a kernel may be their cause, and only then.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class Setbacks : public Script {
 protected:
  static constexpr int kGroup = 10;

  /// Racks of that many hosts, or else hosts of that many nodes.
  void begin_in_groups(int groups, bool are_racks) {
    adjust_ = [=](Scenario& scenario) {
      std::ranges::fill(scenario.kernel_s, 2.0);
      for (MachineSpec& spec : scenario.machines) {
        const std::uint32_t group = spec.host / kGroup;
        (are_racks ? spec.rack : spec.host) = group;
      }
    };
    begin(groups * kGroup);
  }

  /// The first group has the coordinator.
  void lose_node_by_node(int group) {
    for (int number = group * kGroup; number < (group + 1) * kGroup; ++number) {
      const auto earlier = events("rollback").size();
      node(number).crash();
      run_until([&] { return events("rollback").size() > earlier || !events("failed").empty(); });
      require(events("failed").empty(), "the job failed");
      run_for(1);
    }
    run_until_event("step");
    EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
    EXPECT_THAT(events("failed"), IsEmpty());
  }

  /// The eighth would stop the job.
  void expect_each_death_of_one_tiles_owner_to_count() {
    const TileId deadly = first_tile_of(kGroup + GetParam());
    for (int death = 0; death < 7; ++death) {
      owner_of(deadly).crash();
      run_until_event("rollback");
      run_for(1);
    }
    EXPECT_THAT(warnings(), Contains(HasSubstr("set back 7 times")));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Setbacks, ::testing::Range(0, 4));

TEST_P(Setbacks, ARackThatDiesNodeByNodeIsOneFault) {
  begin_in_groups(2 + GetParam() / 2, true);
  lose_node_by_node(GetParam() % 2);
}

TEST_P(Setbacks, SoIsAHost) {
  begin_in_groups(2 + GetParam() / 2, false);
  lose_node_by_node(GetParam() % 2);
}

TEST_P(Setbacks, NorIsTheProgramBlamedIfAllNodesOfOneHostFail) {
  begin_in_groups(3, false);
  const int first = GetParam() % 2 * kGroup;
  for (int number = first; number < first + kGroup; ++number) node(number).ail(Ailment::kCrash);
  run_until_event("sick");
  run_until_event("saved");
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Setbacks, PreemptionsInATrickleAreNotBlamedOnTheProgram) {
  adjust_ = [](Scenario& scenario) {
    std::ranges::fill(scenario.kernel_s, 2.0);
    for (MachineSpec& spec : scenario.machines) spec.preemptible = spec.host >= kGroup;
  };
  begin(2 * kGroup);
  lose_node_by_node(1);
}

TEST_P(Setbacks, ADeadlyTileStillCountsOnPreemptibleNodes) {
  adjust_ = [](Scenario& scenario) {
    std::ranges::fill(scenario.kernel_s, 2.0);
    for (MachineSpec& spec : scenario.machines) spec.preemptible = true;
  };
  begin(2 * kGroup);
  expect_each_death_of_one_tiles_owner_to_count();
}

TEST_P(Setbacks, ADeadlyTileStillCountsInRacks) {
  begin_in_groups(2, true);
  expect_each_death_of_one_tiles_owner_to_count();
}

TEST_P(Setbacks, AndOnFewHosts) {
  begin_in_groups(2, false);
  expect_each_death_of_one_tiles_owner_to_count();
}

// A resize during the replay may take a deadly tile back to the host that it came from.
TEST_P(Setbacks, DeathsOnOneHostCountIfTilesHaveMovedBetweenThem) {
  constexpr int kNodes = 6;
  constexpr int kDeaths = 3;
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(60);
    for (int number = 1; number <= kDeaths + 1; ++number) scenario.machines.at(number).host = 1;
  };
  begin(kNodes, kDeaths);
  const Step deadly = node(0).gauges().step + 40;
  for (int death = 1; death <= kDeaths; ++death) {
    require(node(0).gauges().step < deadly, "the resize took longer than the replay");
    run_until([&] { return node(0).gauges().step >= deadly; });
    node(death).crash();
    run_until_event("rollback");
    if (death == kDeaths) break;
    start(kNodes + death);
    run_until_event("resize_commit");
  }
  EXPECT_THAT(warnings(), Contains(HasSubstr("set back 3 times")));
  EXPECT_THAT(events("checkpoint"), Not(IsEmpty()));
}

}  // namespace
}  // namespace bellows::sim
