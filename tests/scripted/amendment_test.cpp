// Nodes that run another program than the job's, and never come to work for it.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::ElementsAre;

using Door = Script;

TEST_P(Door, MembersThatSleptThroughAnAmendmentAreNotTakenBack) {
  begin(3, 2);
  const std::vector old{node(0).id(), node(1).id(), node(2).id()};
  for (const int number : {0, 1, 2}) node(number).pause(4 * kTimeout);
  cluster().scenario().settings.set_amendments(1);
  start(3);
  start(4);
  run_until([&] { return cluster().record().amendments() == 1; });
  for (const NodeId id : old) EXPECT_EQ(cluster().member(id), nullptr);
  run_until([&] { return cluster().alive().size() == 2 && works(3) && works(4); });
}

TEST_P(Door, ANodeThatIsRefusedIsNamedOnceAndDisturbsNothing) {
  begin(3);
  wire::Request request;
  request.mutable_unfit()->set_node("odd");
  for (int again = 0; again < 3; ++again) {
    client().ask(request);
    run_until([&] { return !client().waiting(); });
  }
  run_for(kTimeout);
  EXPECT_THAT(events("refused"), ElementsAre("odd"));
  EXPECT_THAT(events("rollback"), ElementsAre());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Door, ::testing::Range(1, 4));

}  // namespace
}  // namespace bellows::sim
