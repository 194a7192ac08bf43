// Newcomers that can call out, but cannot be called.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;

class DeafNewcomers : public TimedScript {
 protected:
  /// As behind a firewall that drops what comes in. They come a few seconds apart.
  void grant_deaf_nodes(int first, int last) {
    for (int number = first; number < last; ++number) {
      for (const Machine& other : cluster().machines()) {
        if (&other != &machine(number)) cluster().network().cut(other.port, machine(number).port);
      }
      start(number);
      run_for(0.4 * kTimeout);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeafNewcomers, ::testing::Range(1, 4));

TEST_P(DeafNewcomers, ADrainGoesAroundThem) {
  begin(4, 3);
  grant_deaf_nodes(4, 7);
  reclaim(3, 4);
  EXPECT_LT(time_until_gone(3, 4), 120);
  run_until_event("step");
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(DeafNewcomers, ADrainGoesAroundAStreamOfThemWithNewNames) {
  begin(4, 80);
  grant_deaf_nodes(4, 6);
  reclaim(3, 4);
  for (int next = 6; next < 84 && machine(3).process != nullptr; ++next)
    grant_deaf_nodes(next, next + 1);
  time_until_gone(3, 4);
  run_for(5 * kTimeout);
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(DeafNewcomers, ARecoveryGoesAroundThem) {
  begin(4, 3);
  grant_deaf_nodes(4, 7);
  for (const int number : {0, 1}) node(number).crash();
  run_for(200);
  EXPECT_FALSE(events("rollback").empty());
}

TEST_P(DeafNewcomers, OneIsWarnedOfAndJoinsOnceItCanBeCalled) {
  begin(4, 1);
  grant_deaf_nodes(4, 5);
  run_for(10 * kTimeout);
  EXPECT_EQ(events("joined").size(), 4U);
  EXPECT_EQ(events("warning").size(), 1U);
  for (const Machine& other : cluster().machines()) {
    if (&other != &machine(4)) cluster().network().mend(other.port, machine(4).port);
  }
  run_until([&] { return works(4); });
  EXPECT_THAT(events("lost"), IsEmpty());
}

}  // namespace
}  // namespace bellows::sim
