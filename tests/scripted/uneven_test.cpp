// What a job has learned of its tiles' costs must outlive the nodes that learned it.

#include <numeric>

#include "script.hpp"
#include "sim/checks/step_time.hpp"

namespace bellows::sim {
namespace {

class Uneven : public Script {
 protected:
  /// The first eighth of the tiles is most of the work. Returns once that has been spread out.
  void begin_balanced() {
    adjust_ = [](Scenario& scenario) {
      std::fill_n(scenario.kernel_s.begin(), scenario.kernel_s.size() / 8, 0.8);
      scenario.settings.set_checkpoint_every_s(10);
    };
    begin(8);
    run_for(60);
    run_until_event("checkpoint");
    ASSERT_LT(overload(), 1.3);
  }

  /// The superstep of the committed layout, over that of an even share.
  double overload() {
    const auto& kernels = cluster().scenario().kernel_s;
    const auto& layout = cluster().record().layout();
    return step_time(cluster(), holdings_of(layout)) * layout.nodes_size() /
           std::reduce(kernels.begin(), kernels.end());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Uneven, ::testing::Range(1, 5));

TEST_P(Uneven, AFallBackWithoutTheCoordinatorIsPlannedByCost) {
  begin_balanced();
  for (const int number : {0, 1, 2, 3}) node(number).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
  EXPECT_LT(overload(), 1.2);
}

TEST_P(Uneven, ALossBringsNoBalancingThatWasForbidden) {
  adjust_ = [](Scenario& scenario) {
    std::fill_n(scenario.kernel_s.begin(), scenario.kernel_s.size() / 8, 0.8);
    scenario.settings.set_no_balancing(true);
  };
  begin(8);
  node(5).crash();
  run_until_event("rollback");
  run_for(120);
  EXPECT_GT(overload(), 1.3);
  EXPECT_EQ(events("resize_begin").size(), 0U);
}

}  // namespace
}  // namespace bellows::sim
