// Most members refuse the connections of the rest: they have crashed, or a firewall is between.
#include "scripted/script.hpp"

namespace bellows::sim {
namespace {

constexpr int kNodes = 20;
constexpr Seconds kDefaultTimeout = 10;

class Refusals : public Script {
 protected:
  /// The first machine coordinates, and so many are in its rack.
  void begin_with_a_first_rack_of(int size) {
    adjust_ = [size](Scenario& scenario) {
      scenario.settings.set_failure_timeout_s(kDefaultTimeout);
      for (MachineSpec& spec : scenario.machines)
        spec.rack = std::cmp_less(spec.host, size) ? 0 : 1;
    };
    begin(kNodes);
    run_for(0.3 * GetParam());
  }

  Seconds time_to_recover_from_a_crash_of(int first, int end) {
    const Seconds struck_at = cluster().now();
    for (int number = first; number < end; ++number) node(number).crash();
    run_until_event("rollback");
    EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
    return cluster().now() - struck_at;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Refusals, ::testing::Range(0, 4));

TEST_P(Refusals, ACrashOfTheLargerRackWithTheCoordinatorIsNotWaitedOut) {
  begin_with_a_first_rack_of(12);
  // The dead come first in the tree, and the living leave them their turns to stand.
  EXPECT_LT(time_to_recover_from_a_crash_of(0, 12), 8.5);
}

TEST_P(Refusals, NorIsOneWithoutIt) {
  begin_with_a_first_rack_of(8);
  EXPECT_LT(time_to_recover_from_a_crash_of(8, kNodes), 7);
}

TEST_P(Refusals, TheLargerRackKeepsTheJobThoughItRefusesTheCoordinators) {
  begin_with_a_first_rack_of(8);
  auto& network = cluster().network();
  const auto for_each_way_out = [&](const auto& act) {
    for (int near = 0; near < 8; ++near) {
      for (int far = 8; far < kNodes; ++far) act(machine(near).port, machine(far).port);
    }
  };
  for_each_way_out([&](Port from, Port to) { network.refuse(from, to); });
  run_until_event("rollback");
  for (int number = 8; number < kNodes; ++number)
    EXPECT_THAT(events("lost"), ::testing::Not(::testing::Contains(machine(number).name)));
  for_each_way_out([&](Port from, Port to) { network.admit(from, to); });
}

TEST_P(Refusals, ACrashOfTheLargerRackCostsNoMoreTimeThanOneNodes) {
  expect_to_fail("a-lost-rack-holds-the-job.md", "the job stood");
  begin_with_a_first_rack_of(8);
  require(time_to_recover_from_a_crash_of(8, kNodes) < 3, "the job stood for over 3 s");
}

}  // namespace
}  // namespace bellows::sim
