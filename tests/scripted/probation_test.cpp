// Nodes that keep coming back.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::SizeIs;

struct Probation : Script {
  void restart(int number) {
    node(number).crash();
    run_for(3 * kTimeout);
    start(number);
    run_for(5 * kTimeout);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Probation, ::testing::Range(1, 4));

TEST_P(Probation, ALinkThatFlapsCostsOneRollbackAndWorksAgainOnceItHolds) {
  begin(5);
  run_for(2 * kTimeout);
  for (int flap = 0; flap < 6; ++flap) {
    cut({3}, {0, 1, 2, 4}, 2 * kTimeout);
    run_for(6 * kTimeout);
  }
  EXPECT_THAT(events("rollback"), SizeIs(1));
  EXPECT_THAT(warnings(), Contains(HasSubstr("node n3 has been lost of late")));
  run_for(63 * kTimeout);
  EXPECT_TRUE(works(3));
}

TEST_P(Probation, ItOutlastsTheCoordinator) {
  begin(5);
  run_for(2 * kTimeout);
  cut({3}, {0, 1, 2, 4}, 2 * kTimeout);
  run_for(3 * kTimeout);
  node(0).demand_release(120);
  run_for(4.5 * kTimeout);
  EXPECT_THAT(events("released"), SizeIs(1));
  EXPECT_FALSE(works(3));
  run_for(10 * kTimeout);
  EXPECT_TRUE(works(3));
}

TEST_P(Probation, OneRestartIsForgivenButNotTwo) {
  begin(4);
  restart(2);
  EXPECT_TRUE(works(2));
  restart(2);
  EXPECT_FALSE(works(2));
}

TEST_P(Probation, AJobThatHasNoSecondCopyTakesTheNodeAtOnce) {
  begin(2);
  node(1).pause(4 * kTimeout);
  run_for(10 * kTimeout);
  EXPECT_THAT(events("lost"), SizeIs(1));
  EXPECT_TRUE(works(1));
}

}  // namespace
}  // namespace bellows::sim
