// After a loss in a reclaim that is short of time, those who stay fetch the save from the leavers.
#include <gmock/gmock.h>

#include "scripted/timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

/// Eight nodes of twelve are to go. Their seeds have nearly crossed when a survivor dies.
class Fetching : public TimedScript {
 protected:
  static constexpr Seconds kNotice = 120;

  void lose_a_survivor_in_the_drain() {
    checks_last_copy_ = true;
    begin_at({.kernel_s = 0.2, .crossing_s = 0.6, .tiles = 216, .is_timed = false}, 12, 0);
    asked_at_ = cluster().now();
    reclaim(4, 12, kNotice);
    run_for(20);
    node(1).crash();
    run_until([&] { return is_fetching(); });
  }

  bool is_fetching() { return !cluster().record().restore().holders().empty(); }

  Seconds time_to_last_release() {
    time_until_gone(4, 12);
    return cluster().now() - asked_at_;
  }

 private:
  Seconds asked_at_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Fetching, ::testing::Range(0, 2));

TEST_P(Fetching, LeaversGoOnTimeWithTwoCopiesAndNoSecondDrain) {
  lose_a_survivor_in_the_drain();
  const auto drains = events("resize_begin").size();
  EXPECT_LT(time_to_last_release(), 0.9 * kNotice);
  EXPECT_THAT(events("resize_begin"), SizeIs(drains));
  EXPECT_THAT(events("rollback"), SizeIs(1));
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(Fetching, ItOutlivesTheLossOfALeaverThatItFetchesFrom) {
  lose_a_survivor_in_the_drain();
  run_for(5);
  node(11).crash();
  run_until_event("rollback");
  EXPECT_LT(time_to_last_release(), kNotice);
}

TEST_P(Fetching, TilesThatDoNotComeAreBroughtToLifeOnTheLeavers) {
  lose_a_survivor_in_the_drain();
  const double usual = cluster().scenario().fabric.chunk_scale;
  cluster().network().set_chunk_scale(10 * usual);
  run_until_event("rollback");
  cluster().network().set_chunk_scale(usual);
  EXPECT_FALSE(is_fetching());
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_LT(time_to_last_release(), kNotice);
}

}  // namespace
}  // namespace bellows::sim
