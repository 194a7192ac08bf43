// Nodes that are not members: which stops they may undo, and how long they wait.

#include "script.hpp"
#include "store/history/history.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::SizeIs;

struct Joiners : Script {
  void suspend() {
    wire::Request request;
    request.mutable_suspend();
    client().ask(request);
    run_until_event("suspended");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Joiners, ::testing::Values(1, 2));

TEST_P(Joiners, ANodeThatIsLostInASuspensionDoesNotResumeTheJob) {
  begin(4);
  suspend();
  // It shows only if the node hears of its loss before it hears of the suspension.
  for (int attempt = 0; attempt < 20; ++attempt) {
    run_until([&] { return cluster().alive().empty(); });
    for (int number = 0; number < 4; ++number) start(number);
    run_until_event("saved");
    run_for(0.1 * attempt);
    if (!cluster().failure().empty()) return;
    const Port leader = coordinator().machine().port;
    const Port victim = machine(leader == machine(3).port ? 2 : 3).port;
    cluster().network().cut(victim, leader);
    suspend();
    run_for(10 * kTimeout);
    require(cluster().record().state() == wire::SUSPENDED, "the job went on by itself");
    cluster().network().mend(victim, leader);
  }
  start(0);
}

TEST_P(Joiners, ANodeThatWasStartedForOneSuspensionDoesNotUndoTheNext) {
  begin(2, 1);
  suspend();
  run_until([&] { return cluster().alive().empty(); });
  start(2);
  node(2).pause(30);  // As in a long main().
  start(0);
  run_until_event("step");
  suspend();
  run_for(40);
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  EXPECT_THAT(cluster().alive(), SizeIs(0));
  start(0);
}

TEST_P(Joiners, ANodeDoesNotUndoASuspensionThatTheJobHadBegunByItself) {
  begin(2, 1);
  start(2);
  node(2).pause(40);
  for (const int number : {0, 1}) {
    machine(number).mount.slowdown = 10;
    node(number).demand_release(120);
  }
  run_until([&] { return cluster().record().suspending(); });
  suspend();
  EXPECT_NE(cluster().record().cause(), wire::REQUESTED);
  run_for(60);
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  EXPECT_THAT(cluster().alive(), SizeIs(0));
  start(0);
}

TEST_P(Joiners, ALostNodeNeedsNoFinalStatusToLeaveASuspendedJobAlone) {
  begin(3);
  const NodeId first = node(2).id();
  node(2).pause(3 * kTimeout);
  run_until([&] { return machine(2).process != nullptr && node(2).id() != first; });
  node(2).pause(30);
  suspend();
  run_until([&] { return cluster().alive().size() == 1; });
  Volume::Mount job(cluster().job_volume(), 0);
  store::clear_final_status(job);
  run_for(60);
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  EXPECT_THAT(cluster().alive(), SizeIs(0));
  start(0);
}

TEST_P(Joiners, ANodeThatCannotReadTheJobGivesUp) {
  begin(2, 1);
  machine(2).mount.hangs_until_healed = machine(2).mount.hangs_history = true;
  start(2);
  run_for(115);
  EXPECT_NE(machine(2).process, nullptr);
  run_for(10);
  EXPECT_EQ(machine(2).process, nullptr);
}

TEST_P(Joiners, AJobThatDoesNotFitOnThoseWhoHaveComeSaysSo) {
  begin(4);
  suspend();
  run_until([&] { return cluster().alive().empty(); });
  const auto memory = std::exchange(cluster().scenario().memory_bytes, 1);
  start(0);
  run_for(40);
  EXPECT_THAT(warnings(), Contains(HasSubstr("waits for nodes: it has 1 of 4")));
  node(0).crash();
  cluster().scenario().memory_bytes = memory;
  for (int number = 0; number < 4; ++number) start(number);
}

TEST_P(Joiners, ANodeWaitsForALedgerForAsLongAsItTakes) {
  begin(2);
  suspend();
  run_until([&] { return cluster().alive().empty(); });
  take_ledger_away(280);
  start(0);
  run_for(270);
  run_until_event("step");
}

struct JoinersExpectedToFail : Joiners {};
INSTANTIATE_TEST_SUITE_P(Seeds, JoinersExpectedToFail, ::testing::Values(1));

TEST_P(JoinersExpectedToFail, ANodeThatIsTooSickToJoinIsNamed) {
  expect_to_fail("a-node-too-sick-to-join-is-not-named.md", "not named");
  begin(2, 1);
  machine(2).mount.hangs_until_healed = machine(2).mount.hangs_history = true;
  start(2);
  run_for(125);
  require(!events("sick").empty() || !events("refused").empty(), "the node was not named");
}

}  // namespace
}  // namespace bellows::sim
