// A machine that computes wrongly: for good or in passing, at work or as a newcomer.

#include "base/check.hpp"
#include "grid/slip.hpp"
#include "script.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/history/history.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using ::testing::StartsWith;

/// A fault that goes by the values: the machine errs again only if it is given its old audit
/// sample.
struct Relapse : Watcher {
  Relapse(NodeId now, NodeId earlier, int& to_make)
      : judge(now), audit_sample("audits/0-" + std::to_string(earlier) + "-"), errors(to_make) {}
  void on_message(const wire::Message& sent) override {
    for (const auto& debt : sent.order().audit().pending()) {
      if (debt.judge() == judge) errors = debt.path().starts_with(audit_sample) ? 1 : 0;
    }
  }

  NodeId judge;
  std::string audit_sample;
  int& errors;
};

class Dispute : public Script {
 protected:
  /// Machine `odd` errs in as many kernels as `errors_` says. No save overtakes a shadow.
  void begin_with(int odd, int nodes, int spare_machines, int save_every = 1000) {
    adjust_ = [=, this, more = adjust_](Scenario& scenario) {
      scenario.settings.set_save_every(save_every);
      scenario.settings.set_no_balancing(true);
      if (more) more(scenario);
    };
    prepare_ = [=, this] { machine(odd).errs = [this] { return errors_ > 0 && errors_-- > 0; }; };
    begin(nodes, spare_machines);
  }

  /// Too long for any audit but the last.
  void make_kernels_long(Seconds each = 0.3) {
    adjust_ = [=](Scenario& scenario) { std::ranges::fill(scenario.kernel_s, each); };
  }

  void do_without_reductions() {
    adjust_ = [](Scenario& scenario) {
      scenario.workload = Workload::without_reductions(64);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.fabric.chunk_scale = 1;
    };
  }

  void run_until_disputed() {
    run_until([&] { return !cluster().record().disputes().empty(); });
  }

  /// The seeds take so long that it stands still for the last.
  void drain_until_the_job_stands_still(int tiles) {
    adjust_ = [=](Scenario& scenario) {
      scenario.workload = Workload(tiles);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.kernel_s.assign(tiles, 4.0 / tiles);
      scenario.fabric.chunk_scale *= 96.0 / tiles / 0.05;
    };
    begin_with(1, 1, 1);
    start(1);
    run_until_event("joined");
    node(0).demand_release(120);
    const auto is_the_stop = [](const std::string& why) {
      return why.find("stands still") != std::string::npos;
    };
    run_until([&] { return std::ranges::any_of(warnings(), is_the_stop); });
  }

  /// All its tiles have computed when it is asked for, and there is no time for another superstep.
  void release_node_2_with_nothing_to_compare() {
    machine(0).next_kernel_delay = 30;
    run_for(100);
    const Seconds asked_at = cluster().now();
    node(2).demand_release(120);
    run_until([&] { return machine(2).process == nullptr; });
    EXPECT_LT(cluster().now() - asked_at, 120);
    std::ranges::fill(cluster().scenario().kernel_s, 0.01);
    cluster().scenario().workload.end_soon();
  }

  void run_until_settled() {
    run_until([&] { return !warnings().empty() && warnings().back().starts_with("settled"); });
  }

  /// Gives the outcome. The job's nodes have exited, and it must not have finished.
  std::string run_until_stopped() {
    run_until([&] { return cluster().alive().empty(); });
    EXPECT_THAT(events("finished"), IsEmpty());
    return cluster().record().outcome();
  }

  std::string run_until_in_doubt() {
    should_finish_ = false;
    const std::string outcome = run_until_stopped();
    EXPECT_THAT(outcome, EndsWith("all results since that node began to work are in doubt"));
    return outcome;
  }

  void ask_to_suspend() {
    wire::Request request;
    request.mutable_suspend();
    client().ask(request);
  }

  /// At the last boundary, where the only kernels left are theirs.
  void keep_judges_waiting(Seconds delay) {
    for (Process* process : cluster().alive()) process->machine().next_kernel_delay = delay;
  }

  void run_to_the_last_boundary() {
    const Step last = node(0).gauges().step + 4;
    cluster().scenario().workload.end_at(last);
    run_until([&] { return node(0).gauges().step == last; });
  }

  /// Gives how long it took until all were gone.
  Seconds release_all(Seconds within) {
    const Seconds asked_at = cluster().now();
    for (Process* process : cluster().alive()) process->demand_release(within);
    run_until_stopped();
    return cluster().now() - asked_at;
  }

  /// Once `throws_` is set, every kernel throws until the job halts. Node 1 errs as ever. The first
  /// node to throw is put out, and `is_wrong_node_first_` says whether that is node 1.
  void begin_with_a_fault_to_come(Seconds at_rest_s = 20) {
    adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(2); };
    prepare_ = [this] {
      for (const int number : {0, 1, 2}) {
        machine(number).errs = [=, this] {
          const bool is_its_turn = (number == 1) == is_wrong_node_first_ || !events("lost").empty();
          if (throws_ && is_its_turn && !cluster().record().has_halt() &&
              (number != 1 || throws_on_node_1_-- > 0))
            throw Error("the flow has blown up");
          return number == 1 && errors_ > 0;
        };
      }
    };
    begin(3);
    run_for(at_rest_s);
  }

  Names deposits() { return cluster().job_disk().list("audits"); }

  /// An earlier process, which may have erred, has left an audit sample on the one machine whose
  /// mount still works. The other node cannot be retired, since half have been. Gives that process.
  NodeId hang_the_only_other_judge() {
    make_kernels_long();
    begin_with(0, 4, 0, 2);
    run_until_event("saved");
    const NodeId earlier = node(0).id();
    node(0).crash();
    errors_ = 0;
    run_until_event("rollback");
    start(0);
    run_until([&] { return works(0); });
    for (const int number : {2, 3}) {
      run_until_event("saved");
      node(number).ail(Ailment::kCrash);
      run_until_event("sick");
    }
    run_until_event("saved");
    run_to_the_last_boundary();
    machine(1).mount = {.kind = MountHealth::kHangs, .hangs_until_healed = true};
    return earlier;
  }

  /// In its next kernel, and nobody hears from it again.
  void let_node_1_see_and_die(const std::function<bool()>& see) {
    see_ = see;
    run_until([&] { return !see_; });
    run_for(1);
    node(1).crash();
  }

  void begin_with_a_witness() {
    prepare_ = [this] {
      machine(1).errs = [this] {
        if (see_) cut({1}, {0, 2}, 2);
        return see_ && std::exchange(see_, nullptr)();
      };
    };
    begin(3);
  }

  void checkpoint() {
    wire::Request request;
    request.mutable_checkpoint();
    client().ask(request);
    run_until_event("checkpoint");
  }

  /// The only owner has erred all along, and a newcomer has just differed from it.
  void dispute_a_checkpoint() {
    errors_ = kAlways;
    begin_with(0, 1, 2);
    checkpoint();
    start(1);
    run_until([&] { return !warnings().empty() && !cluster().record().disputes().empty(); });
  }

  void lose_all_nodes_and_the_ledger() {
    for (Process* process : cluster().alive()) process->crash();
    cluster().ledger().wipe();
  }

  /// As the command leaves the job's folder.
  void amend() {
    auto status = store::read_final_status(cluster().job_disk()).value();
    auto& settings = cluster().scenario().settings;
    settings.set_amendments(settings.amendments() + 1);
    settings.set_amended_step(status.checkpoint_step());
    settings.set_bygone_term(status.term());
    status.set_state(wire::SUSPENDED);
    set_end(status, wire::requested_suspension());
    const std::shared_ptr<store::Disk> disk(&cluster().job_disk(), [](auto*) {});
    store::open_history(disk, store::read_head(*disk).value())->write_final_status(status);
  }

  /// On the sound machines, as `run` does it.
  void resume() {
    store::clear_final_status(cluster().job_disk());
    for (const int number : {1, 2}) start(number);
    cluster().scenario().workload.end_at(100);
  }

  void expect_the_users_word_to_reopen_it() {
    if (!cluster().failure().empty() || cluster().finished()) return;
    if (GetParam() >= 2) cluster().ledger().wipe();
    amend();
    resume();
    run_until_event("finished");
    EXPECT_THAT(events("failed"), SizeIs(1));
  }

  void TearDown() override {
    if (should_finish_) return Script::TearDown();
    EXPECT_EQ(cluster().failure(), "");
  }

  static constexpr int kAlways = 1'000'000'000;
  int errors_ = 0;
  bool throws_ = false;
  bool is_wrong_node_first_ = false;
  int throws_on_node_1_ = kAlways;
  std::function<bool()> see_;
  std::optional<Relapse> relapse_;
  bool should_finish_ = true;
};

TEST_P(Dispute, AWrongLeaverIsCaughtThoughItsDrainTakesTheShortcut) {
  make_kernels_long(5);
  begin_with(2 + GetParam() % 4, 6, 0, 1);
  errors_ = kAlways;
  run_for(5 * GetParam());
  for (int number = 2; number < 6; ++number) node(number).demand_release(120);
  run_until([&] { return !cluster().record().disputes().empty() || !events("released").empty(); });
  EXPECT_THAT(events("released"), IsEmpty());
  should_finish_ = false;
}

TEST_P(Dispute, AWrongLeaverIsCaughtThoughItsTilesHaveNothingLeftToCompare) {
  make_kernels_long(4.2);
  begin_with(2, 3, 0, 1);
  errors_ = kAlways;
  release_node_2_with_nothing_to_compare();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n2"));
}

TEST_P(Dispute, SoIsOneThatWasWrongFromTheStart) {
  make_kernels_long(4.2);
  errors_ = kAlways;
  begin_with(2, 3, 0, 1);
  release_node_2_with_nothing_to_compare();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n2"));
}

TEST_P(Dispute, ASoundLeaverWithNothingLeftToCompareGoesOnTime) {
  make_kernels_long(4.2);
  begin_with(2, 3, 0, 1);
  release_node_2_with_nothing_to_compare();
  EXPECT_THAT(events("released"), ElementsAre("n2"));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Dispute, AWrongNodeIsCaughtThoughNoTileMoves) {
  begin_with(1, 3, 0);
  errors_ = kAlways;
  EXPECT_THAT(run_until_in_doubt(), StartsWith("node n1 computes differently"));
  EXPECT_THAT(events("resize_begin"), IsEmpty());
}

// The inquiry overtakes that judge, and the wrong node finds a second difference before its first
// is in the record.
TEST_P(Dispute, ItIsNamedThoughItsFirstJudgeIsLate) {
  begin_with(1, 3, 0);
  errors_ = kAlways;
  Process& late = node(GetParam() % 2 == 0 ? 0 : 2);
  late.hang_tasks(protocol::Pool::kCopy);
  take_ledger_away(6);
  run_for(2);
  late.hang_tasks(std::nullopt);
  EXPECT_THAT(run_until_in_doubt(), StartsWith("node n1 computes differently"));
}

TEST_P(Dispute, ANodeThatTurnsWrongInTheLastSuperstepsIsCaught) {
  begin_with(0, 4, 0);
  run_for(20);
  errors_ = kAlways;
  cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_in_doubt(), StartsWith("node n0 computes differently"));
}

TEST_P(Dispute, TheEndWaitsForAnAuditThatOutlastsTheLastCheckpoint) {
  make_kernels_long(4);
  errors_ = kAlways;
  begin_with(1, 3, 0);
  cluster().scenario().workload.end_soon();
  run_until_in_doubt();
}

TEST_P(Dispute, AWrongNodeIsCaughtThoughADeadlineIsNearAtTheEnd) {
  make_kernels_long();
  errors_ = kAlways;
  begin_with(1, 3, 0);
  cluster().scenario().workload.end_soon();
  run_until_event("step");
  node(2).demand_release(60);
  run_until_in_doubt();
}

TEST_P(Dispute, AWrongNodeWithLongKernelsIsCaughtByASuspension) {
  make_kernels_long(4);
  errors_ = kAlways;
  begin_with(1, 3, 0);
  ask_to_suspend();
  run_until_in_doubt();
}

TEST_P(Dispute, AWrongNodeThatWasLeftAloneIsCaughtByThoseWhoResume) {
  begin_with(1, 2, 2, 2);
  run_for(20);
  node(0).crash();
  run_until_event("rollback");
  run_for(20);  // The replay would be compared.
  errors_ = kAlways;
  run_for(5 + GetParam());
  ask_to_suspend();
  run_until_stopped();
  for (const int number : {2, 3}) start(number);
  run_until_event("rollback");
  cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, SoIsOneThatWasAloneFromTheStart) {
  errors_ = kAlways;
  begin_with(0, 1, 2);
  run_for(5);
  if (GetParam() % 2 == 0) {
    ask_to_suspend();
    run_until_stopped();
  } else {
    checkpoint();
    lose_all_nodes_and_the_ledger();
  }
  resume();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n0"));
}

TEST_P(Dispute, NodesOfOneWrongHostDoNotClearEachOther) {
  adjust_ = [](Scenario& scenario) {
    scenario.machines[1].host = 0;
    scenario.fabric.chunk_scale = 1;  // Or the checkpoint would know of later globals.
  };
  prepare_ = [this] {
    for (const int number : {0, 1}) machine(number).errs = [] { return true; };
  };
  begin(2, 2);
  run_for(5);
  if (GetParam() % 2 == 0) {
    ask_to_suspend();
    run_until_stopped();
  } else {
    checkpoint();
    run_for(1);
    lose_all_nodes_and_the_ledger();
  }
  for (const int number : {2, 3}) start(number);
  cluster().scenario().workload.end_at(100);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n0"));
}

TEST_P(Dispute, ANodeThatWasLeftAloneKeepsTheAuditSampleOfWhenItWasSound) {
  make_kernels_long();
  begin_with(1, 2, 0, 2);
  run_until_event("saved");
  node(0).demand_release(120);
  run_until_event("released");
  run_for(100);
  errors_ = kAlways;
  run_for(200);
  cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, ASuspensionInAReplayDoesNotForgetTheFirstRun) {
  begin_with(1, 3, 0);
  run_for(20);
  if (GetParam() % 2 == 0) checkpoint();  // The resume then prefers this one.
  run_for(1);
  errors_ = kAlways;
  run_for(5);
  node(1).crash();
  run_until_event("rollback");
  ask_to_suspend();
  run_until_stopped();
  for (const int number : {0, 2}) start(number);
  cluster().scenario().workload.end_at(100);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("went back"));
}

TEST_P(Dispute, TwoNodesThatHaveChallengedEachOtherAreNotSuspendedWithoutEnd) {
  begin_with(1, 2, 0);
  errors_ = kAlways;
  run_until([&] { return cluster().record().disputes_size() == 2; });
  for (Process* process : cluster().alive()) process->crash();
  for (int tries = 0; tries < 2 && events("failed").empty(); ++tries) {
    for (const int number : {0, 1}) start(number);
    run_until_stopped();
  }
  run_until_in_doubt();
}

TEST_P(Dispute, ALoneNodeThatHasTurnedWrongIsCaughtAsTheJobIsSuspendedOrEnds) {
  begin_with(0, 1, 0);
  run_for(5);
  errors_ = kAlways;
  run_for(5);
  GetParam() % 2 == 0 ? ask_to_suspend() : cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n0"));
}

TEST_P(Dispute, AWrongNodeIsCaughtThoughTheLastAuditTimesOut) {
  make_kernels_long();
  errors_ = kAlways;
  begin_with(1, 2, 0);
  run_to_the_last_boundary();
  keep_judges_waiting(80);
  run_until_in_doubt();
}

TEST_P(Dispute, ANodeThatHasJustTurnedWrongIsCaughtAsAllAreReleased) {
  begin_with(1, 5, 0);
  run_for(20);
  errors_ = kAlways;
  release_all(60);
  run_until_in_doubt();
}

TEST_P(Dispute, AnAuditThatADeadlineCutsShortIsOwedToTheResume) {
  make_kernels_long();
  errors_ = kAlways;
  begin_with(1, 3, 0);
  run_to_the_last_boundary();
  keep_judges_waiting(80);
  EXPECT_LT(release_all(20), 20);
  EXPECT_THAT(events("released"), SizeIs(3));
  if (GetParam() % 2 == 0) cluster().ledger().wipe();
  for (const int number : {0, 2}) start(number);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, ASoundJobThatOwesItsLastAuditFinishesOnceResumed) {
  begin_with(1, 3, 0);
  run_to_the_last_boundary();
  keep_judges_waiting(80);
  EXPECT_LT(release_all(20), 20);
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("still owed"));
  EXPECT_THAT(deposits(), SizeIs(3));
  start(GetParam() % 3);
  run_until_event("finished");
  EXPECT_THAT(deposits(), IsEmpty());
}

TEST_P(Dispute, AAuditSampleThatCannotBeReadKeepsTheJobFromFinishingUntilItIsDeleted) {
  make_kernels_long();
  begin_with(1, 3, 0);
  const auto path = "audits/0-1-2";
  store::replace_file(cluster().job_disk(), path, "new", "nothing that can be computed");
  cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_stopped(), HasSubstr(path));
  cluster().job_disk().remove(path);
  start(0);
}

TEST_P(Dispute, AJudgeWhoseMountHangsDoesNotKeepTheJobFromFinishing) {
  make_kernels_long();
  begin_with(1, 6, 0, 2);
  // They leave an audit sample for each of the others.
  for (const int number : {3, 4, 5}) {
    run_until_event("saved");
    node(number).crash();
    run_until_event("rollback");
  }
  run_until_event("saved");
  run_to_the_last_boundary();
  machine(GetParam() % 3).mount = {.kind = MountHealth::kHangs, .hangs_until_healed = true};
  run_until_event("finished");
  EXPECT_THAT(deposits(), IsEmpty());
}

TEST_P(Dispute, NorDoesTheOnlyOtherJudge) {
  hang_the_only_other_judge();
  run_until_event("finished");
  EXPECT_THAT(events("suspended"), IsEmpty());
}

TEST_P(Dispute, AWrongMachineDoesNotJudgeItselfWhileAnotherIsBrieflyUnable) {
  errors_ = kAlways;
  const NodeId earlier = hang_the_only_other_judge();
  cluster().add(relapse_.emplace(node(0).id(), earlier, errors_));
  run_until([&] {
    return std::ranges::any_of(cluster().record().members(), &wire::Member::cannot_write);
  });
  run_for(1 + 20 * GetParam());
  machine(1).mount = {};
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n0"));
}

TEST_P(Dispute, TheWaitForAnotherJudgeMakesNoLeaverLate) {
  hang_the_only_other_judge();
  run_for(60);
  const Seconds asked_at = cluster().now();
  node(GetParam() % 2).demand_release(30);
  run_until_event("released");
  EXPECT_LT(cluster().now() - asked_at, 30);
  should_finish_ = false;
}

TEST_P(Dispute, AWrongNodeWithLongKernelsIsCaughtAfterItsDeath) {
  make_kernels_long();
  errors_ = kAlways;
  begin_with(1, 3, 0, 2);
  run_until_event("saved");
  node(1).crash();
  run_until_event("rollback");
  cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, AWrongNodeThatIsLostBetweenTwoAuditsIsCaught) {
  begin_with(1, 3, 0, 2);
  run_for(20);
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  node(1).crash();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("went back"));
}

TEST_P(Dispute, AWrongCoordinatorThatIsLostBetweenTwoAuditsIsCaught) {
  begin_with(0, 3, 0, 2);
  run_for(20);
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  node(0).crash();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("went back"));
}

TEST_P(Dispute, AWrongNodeIsCaughtThoughAllAreLostAfterACheckpointThatOutlastedASuperstep) {
  adjust_ = [](Scenario& scenario) {
    std::ranges::fill(scenario.kernel_s, 0.3);  // Too long for the node to catch itself.
    scenario.part_s = 20;
  };
  begin_with(1, 3, 0, 2);
  run_for(20);
  errors_ = kAlways;
  checkpoint();
  lose_all_nodes_and_the_ledger();
  for (const int number : {0, 2}) start(number);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("went back"));
}

// The checkpoint is published before another superstep has ended, as its save takes no time.
TEST_P(Dispute, AWrongNodeIsCaughtThoughAllAreLostBetweenTwoAudits) {
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale = 1; };
  begin_with(1, 3, 0, 2);
  run_for(20);
  errors_ = kAlways;
  checkpoint();
  lose_all_nodes_and_the_ledger();
  for (const int number : {0, 2}) start(number);
  cluster().scenario().workload.end_at(100);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, AWrongNodeThatIsLostIsCaughtThoughNoReductionShowsIt) {
  do_without_reductions();
  const int odd = GetParam() % 2;
  begin_with(odd, 3, 0, GetParam() < 2 ? 2 : 1);
  run_for(20);
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  run_for(0.1);  // One kernel.
  node(odd).crash();
  run_until_event("rollback");
  cluster().scenario().workload.end_soon();
  EXPECT_THAT(run_until_in_doubt(), HasSubstr(odd == 0 ? "n0" : "n1"));
}

TEST_P(Dispute, ANodeThatHasTurnedWrongIsCaughtThoughAFaultHaltsTheJob) {
  begin_with_a_fault_to_come();
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  throws_ = true;
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, AJobWhoseKernelsThrowStopsAndSaysWhyThoughTheFirstToThrowWasAWrongNode) {
  should_finish_ = false;
  is_wrong_node_first_ = true;
  begin_with_a_fault_to_come();
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  throws_ = true;
  EXPECT_THAT(run_until_stopped(),
              ::testing::AnyOf(HasSubstr("the flow has blown up"),
                               EndsWith("all results since that node began to work are in doubt")));
}

TEST_P(Dispute, ANodeThatHasTurnedWrongIsCaughtBeforeItIsPutOutForOneKernelThatThrows) {
  is_wrong_node_first_ = true;
  throws_on_node_1_ = 1;
  begin_with_a_fault_to_come();
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  throws_ = true;
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, AWrongNodeIsCaughtByAHaltBeforeTheFirstAudit) {
  errors_ = kAlways;
  is_wrong_node_first_ = GetParam() % 2 == 0;
  begin_with_a_fault_to_come(0);
  throws_ = true;
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, ANodeThatHasTurnedWrongIsCaughtByAHaltNearADeadline) {
  begin_with_a_fault_to_come();
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  throws_ = true;
  run_until([&] { return cluster().record().has_halt(); });
  const Seconds notice = 6 + 4 * GetParam();
  EXPECT_LT(release_all(notice), notice);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, ASoundJobThatAFaultHaltsIsNotInDoubt) {
  begin_with_a_fault_to_come();
  throws_ = true;
  run_until_stopped();
  EXPECT_NE(cluster().record().cause(), wire::IN_DOUBT);
  EXPECT_THAT(deposits(), IsEmpty());
  should_finish_ = false;
}

TEST_P(Dispute, AJobFinishesThoughItsCoordinatorLeavesDuringTheLastAudit) {
  make_kernels_long();
  begin_with(1, 3, 0);
  run_to_the_last_boundary();
  keep_judges_waiting(20);
  run_for(2 + 5 * GetParam());
  GetParam() % 2 == 0 ? node(0).demand_release(60) : node(0).crash();
  run_until_event("finished");
  EXPECT_THAT(deposits(), IsEmpty());
}

TEST_P(Dispute, DepositsDoNotPileUp) {
  make_kernels_long();
  begin_with(1, 3, 0, 2);
  EXPECT_THAT(deposits(), SizeIs(3));
  node(2).demand_release(120);
  run_until_event("released");
  EXPECT_THAT(deposits(), SizeIs(2));
  checkpoint();
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 1}) start(number);
  run_until_event("rollback");
  run_for(40);
  EXPECT_THAT(deposits(), SizeIs(4));
  ask_to_suspend();
  run_until_stopped();
  EXPECT_THAT(deposits(), IsEmpty());
  start(0);
}

TEST_P(Dispute, DepositsTakeNoMoreRoomThanACheckpointThoughTheJobIsOftenKilled) {
  make_kernels_long();
  begin_with(1, 8, 0);
  for (int kills = 0; kills < 12; ++kills) {
    for (Process* process : cluster().alive()) process->crash();
    for (int number = 0; number < 8; ++number) start(number);
    run_until_event("rollback");
    run_for(15);
  }
  EXPECT_LE(deposits().size(), 64 + 8);
}

TEST_P(Dispute, TheLastAuditOutlivesARollbackToTheLastSuperstep) {
  begin_with(1, 3, 0, 1);
  run_to_the_last_boundary();
  keep_judges_waiting(20);
  run_for(10);
  node(2).crash();
  run_until_event("rollback");
  errors_ = kAlways;
  run_until_in_doubt();
}

TEST_P(Dispute, ASlipIsHeardOfThoughItsWitnessDiesUnheard) {
  begin_with_a_witness();
  let_node_1_see_and_die([]() -> bool { throw grid::slip("it reads beyond its halo"); });
  cluster().scenario().workload.end_at(100);
  EXPECT_THAT(run_until_stopped(), HasSubstr("beyond its halo"));
  should_finish_ = false;
}

TEST_P(Dispute, ADifferenceIsHeardOfThoughItsWitnessDiesUnheard) {
  begin_with_a_witness();
  run_to_the_last_boundary();
  let_node_1_see_and_die([] { return true; });
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("n1"));
}

TEST_P(Dispute, ANodeThatHasWorkedIsNoHarmlessNewcomerWhenItComesBack) {
  begin_with(1, 4, 0, 2);
  run_for(20);
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  node(1).crash();
  run_until_event("rollback");
  start(1);
  run_until_in_doubt();
}

TEST_P(Dispute, NorIsItAfterTheLossOfTheLedger) {
  begin_with(1, 4, 0, 2);
  run_for(20);
  node(1).crash();
  run_until_event("rollback");
  checkpoint();
  lose_all_nodes_and_the_ledger();
  for (const int number : {0, 2, 3}) start(number);
  run_until_event("rollback");
  errors_ = kAlways;
  start(1);
  run_until_in_doubt();
}

TEST_P(Dispute, ANewcomerThatWasFoundWrongGetsNoTilesAfterAResume) {
  errors_ = kAlways;
  begin_with(3, 3, 1, 2);
  start(3);
  run_until_event("sick");
  ask_to_suspend();
  run_until_stopped();
  for (const int number : {0, 1, 2, 3}) start(number);
  run_until_event("rollback");
  run_for(10);
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Dispute, ANewcomerThatWasFoundWrongDoesNotResumeTheJobAlone) {
  errors_ = kAlways;
  begin_with(3, 3, 1, 2);
  start(3);
  run_until_event("sick");
  ask_to_suspend();
  run_until_stopped();
  cluster().scenario().workload.end_at(100);
  start(3);
  EXPECT_THAT(run_until_stopped(), HasSubstr("its only nodes have computed differently"));
  start(0);
}

TEST_P(Dispute, NoSaveIsKeptBeyondADifferenceThatIsOpen) {
  errors_ = kAlways;
  begin_with(3, 3, 1, 2);
  start(3);
  run_until_disputed();
  machine(3).next_kernel_delay = 3.5;
  const auto saves = events("saved").size();
  run_for(3.5);
  EXPECT_LE(events("saved").size(), saves + 1) << "one from before it may have been under way";
  run_until_event("sick");
}

TEST_P(Dispute, AResumePassesOverACheckpointFromAfterTheDifference) {
  errors_ = kAlways;
  begin_with(1, 1, 2);
  checkpoint();
  start(1);
  run_until_disputed();
  checkpoint();
  run_until_stopped();
  start(0);
  start(2);
  run_until_settled();
}

TEST_P(Dispute, OfTwoWorkingNodesThatDifferNeitherIsBlamed) {
  begin_with(1, 2, 0);
  errors_ = kAlways;
  cluster().scenario().workload.end_at(30);
  EXPECT_THAT(run_until_in_doubt(), HasSubstr("one of them is faulty"));
  EXPECT_THAT(events("checkpoint"), SizeIs(1));
}

TEST_P(Dispute, AnOwnerThatErrsForAMomentOfAMoveStopsTheJob) {
  begin_with(1, 3, 1);
  run_for(10);
  start(3);
  run_until([&] { return node(3).gauges().shadows > 0 && node(3).gauges().busy_s > 0; });
  errors_ = kAlways;
  run_until_disputed();
  errors_ = 0;
  run_until_in_doubt();
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(Dispute, AResizeIsAbortedForItsDifferenceThoughTheVerdictOvertakesTheLedger) {
  errors_ = kAlways;
  begin_with(3, 3, 1);
  start(3);
  run_until_event("resize_begin");
  take_ledger_away(3);
  run_until_event("resize_abort");
  EXPECT_THAT(warnings(), Contains(StartsWith("a resize was aborted: on node n3, tile")));
}

TEST_P(Dispute, AWrongNewcomerCostsNoRollback) {
  errors_ = kAlways;
  begin_with(3, 3, 1, 2);
  start(3);
  run_until_event("sick");
  EXPECT_THAT(events("sick"), ElementsAre("n3"));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Dispute, ANewcomerThatErrsOnceIsFoundOutByGoingBack) {
  errors_ = 1;
  begin_with(3, 3, 1);
  start(3);
  run_until_event("sick");
  EXPECT_THAT(events("sick"), ElementsAre("n3"));
  EXPECT_THAT(events("rollback"), SizeIs(1));
}

TEST_P(Dispute, ItIsSettledThoughTheNewcomerAndTheCoordinatorAreLost) {
  errors_ = kAlways;
  begin_with(3, 3, 1);
  start(3);
  run_until_disputed();
  node(3).crash();
  node(0).crash();
  run_until_settled();
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Dispute, WithNoThirdNodeTheJobStopsAndAResumeSettlesIt) {
  errors_ = kAlways;
  begin_with(1, 1, 2);
  run_for(3);
  start(1);
  EXPECT_THAT(run_until_stopped(), HasSubstr("no third node"));
  EXPECT_THAT(events("checkpoint"), SizeIs(1));
  start(0);
  start(2);
  run_until_settled();
}

TEST_P(Dispute, AWrongOwnerIsNotForgivenByASuspension) {
  errors_ = kAlways;
  begin_with(0, 1, 2);
  start(1);
  run_until_disputed();
  ask_to_suspend();
  run_until_stopped();
  if (GetParam() % 2 == 0) cluster().ledger().wipe();
  start(1);
  start(2);
  run_until_in_doubt();
}

TEST_P(Dispute, AWrongOwnerIsNotForgivenByAnAmendment) {
  dispute_a_checkpoint();
  ask_to_suspend();
  run_until_stopped();
  if (GetParam() % 2 == 0) cluster().ledger().wipe();
  amend();
  resume();
  run_until_in_doubt();
  expect_the_users_word_to_reopen_it();
}

TEST_P(Dispute, AWrongOwnerIsNotForgivenByTheLossOfAllNodesAndTheLedger) {
  dispute_a_checkpoint();
  lose_all_nodes_and_the_ledger();
  resume();
  run_until_in_doubt();
  expect_the_users_word_to_reopen_it();
}

TEST_P(Dispute, AWrongOwnerIsNotForgivenByTheLossOfAllNodes) {
  dispute_a_checkpoint();
  for (Process* process : cluster().alive()) process->crash();
  run_for(1);
  cluster().scenario().workload.end_at(100);
  start(1);
  start(2);
  run_until_stopped();
  should_finish_ = false;
}

TEST_P(Dispute, AWrongOwnerIsNotForgivenByAFinalStatusThatIsDamaged) {
  dispute_a_checkpoint();
  ask_to_suspend();
  run_until_stopped();
  auto& disk = cluster().job_disk();
  for (const auto& name : disk.list("final-status"))
    store::replace_file(disk, "final-status/" + name, "new", "?");
  cluster().scenario().workload.end_at(100);
  start(1);
  start(2);
  run_until_stopped();
  should_finish_ = false;
}

TEST_P(Dispute, OneThatWasSettledDoesNotComeBackWithTheLossOfTheLedger) {
  errors_ = kAlways;
  begin_with(3, 3, 1, 2);
  start(3);
  run_until_event("sick");
  lose_all_nodes_and_the_ledger();
  for (const int number : {0, 1, 2}) start(number);
  run_until_event("rollback");
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Dispute, AWrongOwnerIsNotForgivenByItsDeadline) {
  errors_ = kAlways;
  adjust_ = [](Scenario& scenario) { scenario.settings.set_release_within_s(6 + 3 * GetParam()); };
  begin_with(0, 1, 2, 2);
  node(0).demand_release(6 + 3 * GetParam());
  start(1);
  start(2);
  cluster().scenario().workload.end_at(100);
  run_until_stopped();
  EXPECT_THAT(warnings(), Contains(HasSubstr("different results")));
  should_finish_ = false;
}

TEST_P(Dispute, NewcomersWhoseShadowsThrowAreRetiredAndHoldUpNoRelease) {
  prepare_ = [this] {
    for (const int number : {3, 4})
      machine(number).errs = []() -> bool { throw Error("no licence on this machine"); };
  };
  begin(3, 2);
  start(3);
  start(4);
  run_for(100);
  EXPECT_THAT(events("sick"), SizeIs(2));
  node(2).demand_release(20);
  run_for(20);
  EXPECT_THAT(events("released"), ElementsAre("n2"));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Dispute, NoSeedIsCommittedUnchecked) {
  drain_until_the_job_stands_still(2);
  run_for(10);  // The shadow that it has is level by then, and has matched.
  errors_ = kAlways;
  run_until_stopped();
  EXPECT_THAT(events("resize_commit"), IsEmpty());
  should_finish_ = false;
}

// The only seed is lost on its way, and taken again while the job stands. So it has nothing to
// replay, and only the superstep that is let through can check it.
TEST_P(Dispute, ASeedWithNothingToReplayIsCheckedAllTheSame) {
  drain_until_the_job_stands_still(1);
  cluster().network().set_chunk_scale(1);
  for (int resets = 0; resets < 4; ++resets) cluster().network().reset_one(node(0).id());
  run_until([&, step = node(0).gauges().step] {
    return node(0).gauges().step > step || !events("resize_commit").empty();
  });
  errors_ = kAlways;
  run_until_stopped();
  EXPECT_THAT(events("resize_commit"), IsEmpty());
  EXPECT_THAT(warnings(), Contains(HasSubstr("different results")));
  should_finish_ = false;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Dispute, ::testing::Range(0, 4));

/// Errors that audits may miss, by line 1 of the contract in docs/limits.md. These tests ask for
/// what is still promised.
class MissedErrors : public Dispute {
 protected:
  /// Gives the digest, or nothing if the job has caught the error and stopped in doubt.
  std::optional<std::string> run_to_the_end() {
    should_finish_ = false;
    cluster().scenario().workload.end_soon();
    run_until([&] { return cluster().alive().empty(); });
    for (const wire::Event& event : cluster().whole_history()) {
      if (event.event() == "finished") return event.digest();
    }
    EXPECT_THAT(cluster().record().outcome(),
                EndsWith("all results since that node began to work are in doubt"));
    return std::nullopt;
  }

  void expect_right_lines() {
    ASSERT_TRUE(run_to_the_end());
    std::vector<wire::Event> standing;
    for (const wire::Event& event : cluster().whole_history()) {
      if (event.event() == "output") standing.push_back(event);
      if (event.event() == "superseded")
        std::erase_if(standing, [&](const auto& line) { return line.step() > event.step(); });
    }
    std::vector<std::string> lines;
    for (const wire::Event& line : standing) lines.push_back(line.text());
    EXPECT_EQ(events("superseded").size(), 1);
    const auto right = cluster().scenario().workload.run_serially().output;
    ASSERT_EQ(lines.size(), right.size());
    require(lines == right, "it finished with wrong lines");
  }

  std::string digest_of_a_second_run() {
    return cluster().scenario().workload.run_serially().digest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, MissedErrors, ::testing::Values(1));

TEST_P(MissedErrors, ASecondRunShowsThoseOfANodeThatWorksAlone) {
  errors_ = kAlways;
  begin_with(0, 1, 0);
  const auto digest = run_to_the_end();
  EXPECT_NE(digest, digest_of_a_second_run());
}

TEST_P(MissedErrors, ThoseSinceTheCheckpointLeaveTheDigestExactIfAllNodesAreLost) {
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(20); };
  begin_with(1, 3, 0);
  run_for(20);
  checkpoint();
  run_for(1);
  errors_ = kAlways;
  run_for(20);
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 2}) start(number);
  run_until_event("rollback");
  run_for(40);
  const auto digest = run_to_the_end();
  EXPECT_TRUE(!digest || digest == digest_of_a_second_run());
}

TEST_P(MissedErrors, NoWrongLineStaysIfAllNodesAreLost) {
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(20); };
  begin_with(1, 3, 0);
  run_for(20);
  checkpoint();
  run_for(1);
  errors_ = kAlways;
  run_for(20);
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 2}) start(number);
  run_until_event("rollback");
  run_for(40);
  expect_right_lines();
}

TEST_P(MissedErrors, NorOneOfTheOnlySuperstepThatNoCheckpointRemembers) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload.emit_in_each_superstep(20);
    std::ranges::fill(scenario.kernel_s, 0.04);
  };
  begin_with(1, 3, 0);
  run_for(20);
  checkpoint();
  errors_ = kAlways;
  const auto watcher = std::make_shared<Volume::Mount>(cluster().job_volume(), 0);
  const wire::Manifest last = store::Checkpoints(watcher).list().manifests.front();
  const Step remembered = last.first_run().step();
  run_until([&] { return store::summarise(*watcher).last_step > remembered; });
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 2}) start(number);
  run_until_event("rollback");
  run_for(40);
  expect_right_lines();
}

TEST_P(MissedErrors, NorIfTheCoordinatorDiesBeforeItHasWrittenThat) {
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(20); };
  begin_with(1, 3, 1, 5);
  checkpoint();
  run_for(1);
  errors_ = kAlways;
  run_for(20);
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 2, 3}) start(number);
  run_until_event("rollback");
  fill_disk(60);
  run_for(50);
  coordinator().crash();
  run_for(100);
  expect_right_lines();
}

TEST_P(MissedErrors, NorIfAnOldFileOfTheHistoryCannotBeRead) {
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(20); };
  begin_with(1, 3, 0);
  checkpoint();
  run_for(1);
  errors_ = kAlways;
  run_for(20);
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 2}) start(number);
  run_until([&] { return events("coordinator").size() > 1; });
  cluster().job_volume()->set_failing("events/0000000001");
  run_for(40);
  EXPECT_THAT(warnings(), ::testing::Contains(::testing::HasSubstr("cannot be compared")));
  cluster().job_volume()->set_failing(std::nullopt);
  run_for(40);
  expect_right_lines();
}

TEST_P(MissedErrors, AnOldFileOfTheHistoryThatCannotBeReadHoldsUpNoNewEvent) {
  adjust_ = [](Scenario& scenario) { scenario.workload.emit_in_each_superstep(20); };
  begin_with(1, 3, 0);
  checkpoint();
  run_for(20);
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 2}) start(number);
  run_until([&] { return events("coordinator").size() > 1; });
  cluster().job_volume()->set_failing("events/0000000001");
  const auto steps = events("step").size();
  run_for(40);
  EXPECT_GT(events("step").size(), steps + 10);
  EXPECT_THAT(warnings(), ::testing::Contains(::testing::HasSubstr("cannot be compared")));
  cluster().job_volume()->set_failing(std::nullopt);
  expect_right_lines();
}

TEST_P(MissedErrors, ASecondRunShowsThoseOfANodeThatDiesWithinOneKernelOfTheSave) {
  do_without_reductions();
  begin_with(1, 3, 0, 2);
  run_for(20);
  errors_ = kAlways;
  run_until_event("saved");
  run_until_event("saved");
  node(1).crash();
  run_until_event("rollback");
  const auto digest = run_to_the_end();
  EXPECT_NE(digest, digest_of_a_second_run());
  EXPECT_THAT(events("lost"), ElementsAre("n1"));
}

}  // namespace
}  // namespace bellows::sim
