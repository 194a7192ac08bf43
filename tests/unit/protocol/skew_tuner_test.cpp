#include "protocol/work/tiles/skew_tuner.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <utility>

#include "still_world.hpp"
#include "support/programs.hpp"

namespace bellows::protocol {
namespace {

constexpr Step kStretch = 48;

std::shared_ptr<const grid::Definition> stencil() {
  Program<> program({{32, 1024, 1024}});
  const auto now = program.field<float>("now");
  const auto before = program.field<float>("before");
  auto phase = program.phase("step").any_box();
  phase.reads(now, {.depth = 4}).updates(before).swaps(now, before).kernel([](auto&) {});
  return grid::repeated(program, kStretch);
}

/// A node with too many tiles for the protocol's thread to plan.
class SkewTunerTest : public ::testing::Test, public StillWorld {
 protected:
  SkewTunerTest() {
    std::vector<TileId> tiles(context_.tile_count());
    std::iota(tiles.begin(), tiles.end(), 0);
    tuner_.set_tiles(tiles);
  }

  void run(Task task) override { tasks_.push_back(std::move(task)); }

  void let_planner_finish() {
    ASSERT_EQ(tasks_.size(), 1);
    tasks_.front().work();
    std::exchange(tasks_, {}).front().done(0);
  }

  /// Gives its band, or zero if it is not skewed.
  int run_stretch() {
    std::vector<SharedCursor> cursors;
    while (cursors.size() < kStretch) {
      auto cursor = std::make_shared<wire::Cursor>();
      cursor->set_step(step_++);
      cursors.push_back(cursor);
    }
    const auto schedule = tuner_.choose(cursors, 0).schedule;
    if (schedule) tuner_.timed({.swept_steps = kStretch, .ended_at = 1});
    return schedule ? schedule->pattern().band : 0;
  }

  Context context_{*this, {.engine = grid::engine_of(stencil(), Triple{32, 32, 32})}};
  SkewTuner tuner_{context_};
  std::vector<Task> tasks_;
  Step step_ = 0;
};

TEST_F(SkewTunerTest, GoesOnSkewingWhileTheNextBandIsPlanned) {
  ASSERT_EQ(run_stretch(), 0);
  let_planner_finish();
  const int first = run_stretch();
  ASSERT_GT(first, 0);
  EXPECT_EQ(run_stretch(), first);
  let_planner_finish();
  EXPECT_GT(run_stretch(), first);
}

}  // namespace
}  // namespace bellows::protocol
