// A partition that outlasts the wait for the save's holders counts as several losses.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class LongPartition : public TimedScript {
 protected:
  wire::Restore cut_all_apart() {
    cut({0}, {1, 2, 3}, 300);
    cut({1}, {2, 3}, 300);
    cut({2}, {3}, 300);
    const Seconds cut_at = cluster().now();
    run_until_event("rollback");
    EXPECT_GT(cluster().now() - cut_at, 2 * kTimeout);
    EXPECT_LT(cluster().now() - cut_at, 120 + 5 * kTimeout);
    return cluster().record().restore();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongPartition, ::testing::Values(1));

TEST_P(LongPartition, GoesBackToTheStartIfThereIsNoCheckpoint) {
  begin(4);
  EXPECT_EQ(cut_all_apart().source(), wire::Restore::START);
}

TEST_P(LongPartition, GoesBackNoFurtherThanTheCheckpoint) {
  begin(4);
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  run_for(20);
  EXPECT_EQ(cut_all_apart().source(), wire::Restore::CHECKPOINT);
}

}  // namespace
}  // namespace bellows::sim
