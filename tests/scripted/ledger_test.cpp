// A ledger that is away or has gone back, and changes of coordinator.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::AnyOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::ElementsAreArray;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

struct CoordinatorState : Script {
  void kill_all() {
    for (Process* process : cluster().alive()) process->crash();
  }

  wire::Request release(int any, const Names& names = {}) {
    wire::Request request;
    request.mutable_release()->set_any(any);
    request.mutable_release()->set_within_s(120);
    request.mutable_release()->mutable_names()->Assign(names.begin(), names.end());
    return client().ask(request);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, CoordinatorState, ::testing::Range(1, 9));

// Between them the seeds take the ledger away before the verdict, and just as it is given.
TEST_P(CoordinatorState, NoVerdictWaitsForTheLedgerAndFallsOnOneThatHasRecovered) {
  begin(4);
  node(2).pause(2 * kTimeout);
  run_for(kTimeout - 0.25 * GetParam());
  take_ledger_away(8 * kTimeout);
  run_for(10 * kTimeout);
  EXPECT_THAT(events("lost"), IsEmpty());
}

TEST_P(CoordinatorState, ARetriedReleaseGetsTheSameNodesFromAJobThatLostItsLedger) {
  begin(4);
  const auto request = release(1);
  run_until_event("released");
  kill_all();
  cluster().ledger().wipe();
  for (int number = 0; number < 4; ++number) start(number);
  run_until_event("rollback");
  client().ask(request);
  run_until([&] { return !client().waiting(); });
  EXPECT_THAT(releases_.back().ids(), ElementsAreArray(releases_.front().ids()));
  run_for(20);
  EXPECT_EQ(events("released").size(), 1);
}

TEST_P(CoordinatorState, ARetriedReleaseThatMayHaveLeftNoTraceIsRefused) {
  begin(4);
  cluster().job_volume()->set_full(true);
  const auto request = release(1);
  run_until([&] { return cluster().alive().size() == 3; });
  kill_all();
  cluster().ledger().wipe();
  cluster().job_volume()->set_full(false);
  for (int number = 0; number < 4; ++number) start(number);
  run_until_event("rollback");
  client().ask(request);
  run_until([&] { return !client().waiting(); });
  EXPECT_THAT(releases_.back().error(), ::testing::HasSubstr("may have granted it already"));
}

TEST_P(CoordinatorState, AReleaseOutlivesTheLedgerAndTheOnlyNodeThatKnewOfIt) {
  begin(4);
  cut({0}, {1, 2, 3}, 1);
  release(0, {"n2"});
  run_until([&] { return !client().waiting(); });
  node(0).cut_power();
  cluster().ledger().wipe();
  run_until_event("released");
  EXPECT_THAT(events("released"), ElementsAre("n2"));
}

TEST_P(CoordinatorState, ANodeWhoseReleaseTheLedgerForgotIsNotCountedAsLost) {
  begin(3, 1);
  cut({3}, {1, 2}, 3);
  start(3);
  run_until_event("resize_begin");
  run_for(0.1);
  cut({0}, {1, 2, 3}, 1);
  release(0, {"n3"});
  run_until_event("released");
  node(0).cut_power();
  cluster().ledger().wipe();
  run_until_event("rollback");
  run_for(2 * kTimeout);
  EXPECT_EQ(machine(3).process, nullptr);
  EXPECT_THAT(events("lost"), ElementsAre("n0"));
}

TEST_P(CoordinatorState, OneThatWasLostAndTakesOverThroughAWipedLedgerIsFollowed) {
  begin(4);
  cut({1}, {0, 2, 3}, 4.5 * kTimeout);
  ++machine(1).ledger_cuts;
  run_until_event("rollback");
  node(0).crash();
  cluster().ledger().wipe();
  --machine(1).ledger_cuts;
  for (const int other : {2, 3}) ++machine(other).ledger_cuts;
  run_until_event("rollback");
  for (const int other : {2, 3}) --machine(other).ledger_cuts;
  EXPECT_THAT(events("lost"), Each(AnyOf("n0", "n1")));
}

TEST_P(CoordinatorState, OneThatAloneIsCutFromTheLedgerStillReleasesAndRecovers) {
  begin(6);
  ++machine(0).ledger_cuts;
  run_for(GetParam());
  // Between them the seeds take the member that makes the calls, and others.
  const int leaver = 1 + GetParam() % 5;
  node(leaver).demand_release(120);
  run_for(40);
  EXPECT_THAT(events("released"), ElementsAre(machine(leaver).name));
  EXPECT_THAT(events("rollback"), IsEmpty());
  node(1 + leaver % 5).crash();
  run_for(30);
  EXPECT_EQ(events("rollback").size(), 1);
  EXPECT_THAT(events("coordinator"), ElementsAre("n0"));
  EXPECT_THAT(warnings(), Contains(HasSubstr("n0 coordinates, but cannot reach the ledger")));
}

TEST_P(CoordinatorState, ALedgerThatIsAwayForAllCausesNoDetour) {
  begin(4);
  take_ledger_away(20 + 0.3 * GetParam());
  run_for(40);
  EXPECT_THAT(warnings(), Not(Contains(HasSubstr("calls it instead"))));
}

TEST_P(CoordinatorState, ElectionsDoNotHideThatTheLedgerWentBack) {
  begin(3, 1);
  std::optional<protocol::LedgerEntry> old;
  cluster().ledger().read(true, [&](auto entry) { old = entry; });
  run_for(1);
  start(3);
  run_until_event("joined");
  kill_all();
  run_for(0.5);
  cluster().ledger().wipe();
  cluster().ledger().swap(true, "", *old, [](auto) {});
  run_for(0.5);
  start(0);
  run_until([&] { return cluster().record().term() == 2; });
  kill_all();
  for (int number = 0; number < 3; ++number) start(number);
  run_until_event("rollback");
  EXPECT_THAT(events("lost"), ::testing::Contains("n3"));
}

// The check of saves reads the holders in every answer to the client.
TEST_P(CoordinatorState, ASuccessorThatIsYoungerThanTheSaveKnowsItsHolders) {
  begin(2, 2);
  start(2);
  start(3);
  run_until_event("resize_commit");
  release(0, {"n0", "n1"});
  run_until([&] { return events("released").size() == 2; });
}

TEST_P(CoordinatorState, ALeaverDoesNotHandOverToTheDead) {
  begin(3);
  node(1).cut_power();
  node(0).demand_release(120);
  run_until_event("released");
  EXPECT_THAT(events("coordinator"), ElementsAre("n0", "n2"));
}

}  // namespace
}  // namespace bellows::sim
