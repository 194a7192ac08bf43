// Single faults of the kinds that a long job meets.
#include <gmock/gmock.h>

#include <ranges>
#include "scripted/script.hpp"

namespace bellows::sim {
namespace {

using ::testing::SizeIs;

using Everyday = Script;
INSTANTIATE_TEST_SUITE_P(Seeds, Everyday, ::testing::Range(1, 4));

TEST_P(Everyday, InAnEvenSplitTheCoordinatorKeepsItsRole) {
  checks_last_copy_ = true;
  begin(8);
  prevent_rescue();
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
  run_for(140);
  EXPECT_THAT(events("coordinator"), SizeIs(1));
  run_until_event("rollback");
  EXPECT_THAT(events("coordinator"), SizeIs(1));
  EXPECT_THAT(events("rollback"), SizeIs(1));
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(Everyday, InAnEvenSplitANewlyElectedCoordinatorKeepsItsRole) {
  begin(8);
  prevent_rescue();
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
  // So the far side can take the role, and the near side is then back in full.
  for (const int number : {0, 1, 2, 3}) node(number).pause(2 * kTimeout);
  run_for(160);
  EXPECT_THAT(events("coordinator"), SizeIs(2));
  run_until_event("rollback");
  EXPECT_THAT(events("coordinator"), SizeIs(2));
  EXPECT_THAT(events("rollback"), SizeIs(1));
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(Everyday, SoItDoesWhenTheSaveGoesByWayOfTheFolder) {
  checks_last_copy_ = true;
  begin(8);
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
  for (const int number : {0, 1, 2, 3}) node(number).pause(2 * kTimeout);
  run_for(230);
  EXPECT_THAT(events("coordinator"), SizeIs(2));
  EXPECT_THAT(events("rollback"), SizeIs(1));
  EXPECT_GT(restored_step(), 0);
}

// The coordinator's rack has half of the nodes and few of the tiles, so some tiles have both copies
// on the other two.
TEST_P(Everyday, InAnEvenSplitTheSideThatHasTheWholeSaveGoesOn) {
  checks_last_copy_ = true;
  adjust_ = [](Scenario& scenario) {
    for (MachineSpec& spec : scenario.machines) {
      spec.rack = spec.host < 4 ? 0 : spec.host / 2 - 1;
      spec.threads = spec.host < 4 ? 1 : 3;
    }
    scenario.settings.set_save_every(1000);
  };
  begin(8);
  run_for(2 + GetParam());
  const auto is_held_by = [&](TileId tile, std::initializer_list<int> side) {
    return std::ranges::any_of(side, [&](int number) { return holds(number, tile); });
  };
  const auto tiles =
      std::views::iota(0U, static_cast<TileId>(cluster().scenario().kernel_s.size()));
  ASSERT_TRUE(std::ranges::all_of(tiles, [&](TileId it) { return is_held_by(it, {4, 5, 6, 7}); }));
  ASSERT_FALSE(std::ranges::all_of(tiles, [&](TileId it) { return is_held_by(it, {0, 1, 2, 3}); }));
  const Seconds cut_at = cluster().now();
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_LT(cluster().now() - cut_at, 8 * kTimeout);
  run_for(140);
  EXPECT_THAT(events("coordinator"), SizeIs(2));
}

TEST_P(Everyday, ASilentRackIsFoundInOneTimeout) {
  constexpr int kNodes = 48;
  // Some share the rack with their parents in the tree, and no faces are on their way to them.
  adjust_ = [](Scenario& scenario) {
    for (MachineSpec& spec : scenario.machines) spec.rack = spec.host % 4;
    scenario.kernel_s.assign(scenario.kernel_s.size(), 20);
  };
  begin(kNodes);
  const Seconds struck_at = cluster().now();
  for (int number = 1; number < kNodes; number += 4) node(number).cut_power();
  run_until([&] { return events("lost").size() == kNodes / 4; });
  EXPECT_LT(cluster().now() - struck_at, kTimeout + 2);
  run_until_event("rollback");
  EXPECT_THAT(events("lost"), SizeIs(kNodes / 4));
}

TEST_P(Everyday, ALossSoonAfterADoublingKeepsIt) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.clear_save_every();
    scenario.fabric.chunk_scale *= 10;
  };
  begin(4, 4);
  for (int number = 4; number < 8; ++number) start(number);
  run_until([&] { return works(4) && works(5) && works(6) && works(7); });
  run_for(15);
  node(1).crash();
  run_until_event("rollback");
  for (int number = 4; number < 8; ++number) EXPECT_TRUE(works(number));
}

// Survivors' places in the tree are below the dead, and a new coordinator has only their word.
TEST_P(Everyday, TheLossOfTheLargerRackIsNotWaitedOut) {
  constexpr int kNodes = 24;
  adjust_ = [](Scenario& scenario) {
    for (MachineSpec& spec : scenario.machines) spec.rack = spec.host < 14 ? 0 : 1;
  };
  begin(kNodes);
  const Seconds struck_at = cluster().now();
  for (int number = 0; number < 14; ++number) node(number).cut_power();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_LT(cluster().now() - struck_at, 8 * kTimeout);
}

class DeadlyTile : public Script {
 protected:
  /// From some superstep on, whoever computes `tile_` is killed.
  void begin_with_it(std::uint32_t threads = 1, Seconds kernel_s = 0.047) {
    adjust_ = [=](Scenario& scenario) {
      std::ranges::fill(scenario.kernel_s, kernel_s);
      scenario.fabric.chunk_scale *= 10;
      for (MachineSpec& spec : scenario.machines) spec.threads = threads;
    };
    begin(6);
    saved_ = node(0).copies().inventory().saves(0).step();
    for (Machine& each : cluster().machines()) {
      each.is_deadly = [this](TileId tile, Step step) { return tile == tile_ && step >= deadly_; };
    }
  }

  void expect_the_save_to_outlive_two_deaths() {
    run_until([&] { return events("lost").size() >= 2; });
    deadly_ = protocol::kNoStep;
    for (int number = 0; number < 6; ++number) start(number);
    run_until_event("rollback");
    EXPECT_GE(restored_step(), saved_);
  }

  void kill_the_owner_beside_its_shadow() {
    tile_ = first_tile_of(GetParam());
    const Process* keeper = &second_holder_of(tile_);
    fill_disk(30);  // Or a job that ends on one node would write its save first.
    for (int number = 0; number < 6; ++number) {
      if (&node(number) != keeper) node(number).demand_release(120);
    }
    keeper->machine().slowdown = 0.2;  // So that its shadows catch up.
    run_for(15);
    deadly_ = keeper->gauges().step + 2;
    run_until([&] { return machine(GetParam()).process == nullptr; });
    deadly_ = protocol::kNoStep;
    run_for(1);
    require(keeper->alive(), "the keeper died with the owner");
  }

  Step saved_ = 0;
  Step deadly_ = protocol::kNoStep;
  TileId tile_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeadlyTile, ::testing::Range(1, 5));

TEST_P(DeadlyTile, DoesNotTakeOwnerAndKeeperInADrain) {
  begin_with_it();
  tile_ = first_tile_of(GetParam());
  const Process* keeper = &second_holder_of(tile_);
  for (int number = 1; number < 6; ++number) {
    if (&node(number) != keeper) node(number).demand_release(120);
  }
  run_until_event("resize_begin");
  deadly_ = node(0).gauges().step + 2;
  cluster().network().set_chunk_scale(3 * cluster().scenario().fabric.chunk_scale);
  expect_the_save_to_outlive_two_deaths();
}

TEST_P(DeadlyTile, NorTheKeeperThatHasItsShadow) {
  begin_with_it(64);
  kill_the_owner_beside_its_shadow();
}

using LongDeadlyTile = DeadlyTile;
INSTANTIATE_TEST_SUITE_P(Seeds, LongDeadlyTile, ::testing::Range(0, 6));

TEST_P(LongDeadlyTile, SparesTheKeeperToo) {
  begin_with_it(64, 1);
  kill_the_owner_beside_its_shadow();
}

TEST_P(LongDeadlyTile, IsNeverBegunByTheKeeperBeforeTheOwnerHasSurvivedIt) {
  constexpr Seconds kKernel = 1;
  begin_with_it(64, kKernel);
  tile_ = first_tile_of(GetParam());
  Machine& keeper = second_holder_of(tile_).machine();
  std::map<Step, Seconds> by_owner;
  std::map<Step, Seconds> by_keeper;
  const auto noting_in = [this](std::map<Step, Seconds>& begun) {
    return [this, &begun](TileId tile, Step step) {
      if (tile == tile_) begun.emplace(step, cluster().now());
      return false;
    };
  };
  machine(GetParam()).is_deadly = noting_in(by_owner);
  keeper.is_deadly = noting_in(by_keeper);
  keeper.slowdown = 0.2;
  fill_disk(60);
  for (int number = 0; number < 6; ++number) {
    if (&machine(number) != &keeper) node(number).demand_release(120);
  }
  run_for(60);
  machine(GetParam()).is_deadly = keeper.is_deadly = nullptr;
  std::erase_if(by_keeper, [&](const auto& begun) { return !by_owner.contains(begun.first); });
  EXPECT_FALSE(by_keeper.empty());
  for (const auto& [step, at] : by_keeper) EXPECT_GT(at, by_owner[step] + kKernel / 2) << step;
}

TEST_P(Everyday, ASickMachineUnderAnotherNameIsNoSecondOpinion) {
  adjust_ = [](Scenario& scenario) {
    scenario.machines[5].host = 4;
    scenario.settings.set_save_every(0);
    scenario.plan_s = 3;
  };
  begin(5, 1);
  const Step deadly = node(0).gauges().step + 30;
  std::optional<TileId> first;
  machine(4).poison = [&](TileId tile, Step step) -> std::optional<Ailment> {
    if (step != deadly || tile != first.value_or(tile)) return std::nullopt;
    first = tile;
    return Ailment::kCrash;
  };
  machine(5).poison = machine(4).poison;
  run_until_event("lost");
  start(5);
  run_until_event("sick");
  EXPECT_THAT(events("fault"), ::testing::SizeIs(1));
  run_until([&] { return cluster().record().layout().nodes_size() == 5; });
  machine(4).poison = machine(5).poison = nullptr;
}

// A name that has worked before may have copies, so it is enlisted before any verdict.
TEST_P(Everyday, ASickMachineThatFailsUnderTwoNamesDoesNotFailTheJob) {
  adjust_ = [](Scenario& scenario) {
    scenario.machines[5].host = 4;
    scenario.settings.set_save_every(0);
    scenario.plan_s = 3;
  };
  begin(6);
  node(5).crash();
  run_until_event("rollback");
  const Step deadly = node(0).gauges().step + 30;
  std::optional<TileId> first;
  machine(4).poison = [&](TileId tile, Step step) -> std::optional<Ailment> {
    if (step != deadly || tile != first.value_or(tile)) return std::nullopt;
    first = tile;
    return Ailment::kCrash;
  };
  machine(5).poison = machine(4).poison;
  run_until_event("lost");
  start(5);
  run_until_event("fault");
  run_until([&] { return events("sick").size() == 2; });
  EXPECT_THAT(events("fault"), SizeIs(2));
  machine(4).poison = machine(5).poison = nullptr;
}

TEST_P(Everyday, APoisonedTileCostsTwoProcessesThoughItsMachineIsGivenOutAgain) {
  adjust_ = [](Scenario& scenario) {
    scenario.machines[5].host = 4;
    scenario.settings.set_save_every(0);
    scenario.plan_s = 3;
  };
  begin(5, 1);
  const Step deadly = node(0).gauges().step + 30;
  std::optional<TileId> poisoned;
  for (int number = 0; number < 6; ++number) {
    machine(number).poison = [&, number](TileId tile, Step step) -> std::optional<Ailment> {
      if (step == deadly && number == 4 && !poisoned) poisoned = tile;
      return step == deadly && tile == poisoned ? std::optional(Ailment::kCrash) : std::nullopt;
    };
  }
  run_until_event("lost");
  start(5);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(events("failed"), ::testing::SizeIs(1));
  EXPECT_THAT(events("fault"), ::testing::SizeIs(2));
  for (int number = 0; number < 6; ++number) machine(number).poison = nullptr;
  for (int number = 0; number < 4; ++number) start(number);
  run_until_event("step");
}

}  // namespace
}  // namespace bellows::sim
