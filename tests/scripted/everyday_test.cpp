// Single faults of the kinds that a long job meets.
#include <gmock/gmock.h>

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
