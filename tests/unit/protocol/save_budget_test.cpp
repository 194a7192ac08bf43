// Saves among long stretches. tests/scripted/save_budget_test.cpp has those of other jobs.

#include "protocol/coordinator/save/save_budget.hpp"

#include <gtest/gtest.h>

#include "programs/gauntlet.hpp"
#include "still_world.hpp"
#include "support/programs.hpp"

namespace bellows::protocol {
namespace {

constexpr Seconds kStretch = 1.5;
constexpr Seconds kCost = 0.3;
constexpr Seconds kAffordable = kCost * 100 / tuning::kSaveBudgetPercent;

class SaveBudgetTest : public ::testing::Test, public StillWorld {
 protected:
  SaveBudgetTest() { context_.set_view(std::make_shared<const View>(wire::Record())); }

  void run_stretch(Seconds took, bool next_has_save) {
    clock_ += took;
    wire::Order& order = state_.edit_order();
    order.mutable_cursor()->set_step(order.cursor().step() + tuning::kStepsInLongStretch);
    order.mutable_cursor()->set_layout(1);
    order.mutable_cursor()->set_issued_at(clock_);
    order.clear_next();
    if (next_has_save) order.mutable_next();
    budget_.watch();
  }

  /// Each begins as the last one ends, and lasts for two stretches. It lengthens only the first.
  void save_without_a_break(int saves) {
    for (int save = 1; save <= saves; ++save) {
      budget_.began(0);
      run_stretch(kStretch + kCost, true);
      run_stretch(kStretch, save < saves);
      budget_.succeeded();
    }
  }

  Context context_{
      *this,
      {.engine = grid::engine_of(gauntlet::make_program({}).definition(), Triple{16, 16, 16})}};
  CoordinatorState state_{context_, {}, {}, {}, {}};
  SaveBudget budget_{state_};
};

TEST_F(SaveBudgetTest, SavesHaveACostThoughNoStretchIsWithoutOne) {
  run_stretch(kStretch, true);  // Under no layout yet, so it does not count.
  save_without_a_break(4);
  EXPECT_NEAR(budget_.interval(), kAffordable, 1e-6);
}

TEST_F(SaveBudgetTest, OrThoughOnlyTheTunersSlowTrialsWere) {
  for (int trial = 1; trial <= 4; ++trial) run_stretch(2 * kStretch, trial == 4);
  save_without_a_break(4);
  EXPECT_NEAR(budget_.interval(), kAffordable, 1e-6);
}

}  // namespace
}  // namespace bellows::protocol
