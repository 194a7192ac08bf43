// A grow of a job whose supersteps are long.

#include <ranges>

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class LongStepGrow : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, LongStepGrow, ::testing::Range(1, 5));

// A seed spends most of its time in round trips, so a link is full only with many at once.
TEST_P(LongStepGrow, OneOverdueSuperstepDoesNotSlowTheSeedsForGood) {
  const auto more = [](Scenario& scenario) {
    scenario.fabric.latency = 0.1;
    scenario.settings.set_save_every(0);
  };
  begin_at({.kernel_s = 0.03, .crossing_s = 0.02, .tiles = 1000, .more = more, .is_timed = false},
           2, 8);
  run_for(40);
  run_until_event("step");
  run_for(10);
  const Seconds began = cluster().now();
  for (int number = 2; number < 10; ++number) start(number);
  run_for(2);
  machine(0).next_kernel_delay = 1;
  run_until([&] {
    return std::ranges::all_of(std::views::iota(2, 10), [&](int number) { return works(number); });
  });
  EXPECT_LT(cluster().now() - began, 30);  // The second boundary, and not a later one.
}

}  // namespace
}  // namespace bellows::sim
