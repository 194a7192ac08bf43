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
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
  run_for(140);
  EXPECT_THAT(events("coordinator"), SizeIs(1));
  EXPECT_THAT(events("rollback"), SizeIs(1));
}

TEST_P(Everyday, InAnEvenSplitANewlyElectedCoordinatorKeepsItsRole) {
  begin(8);
  cut({0, 1, 2, 3}, {4, 5, 6, 7}, 200);
  // So the far side can take the role, and the near side is then back in full.
  for (const int number : {0, 1, 2, 3}) node(number).pause(2 * kTimeout);
  run_for(160);
  EXPECT_THAT(events("coordinator"), SizeIs(2));
  EXPECT_THAT(events("rollback"), SizeIs(1));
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

}  // namespace
}  // namespace bellows::sim
