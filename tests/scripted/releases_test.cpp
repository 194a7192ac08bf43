// Demands that race joins, losses and each other.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Releases : public Script {
 protected:
  /// The cells of a tile take `crossing_s` over a link.
  void begin_slowly(int nodes, int spare_machines, Seconds crossing_s) {
    adjust_ = [=](Scenario& scenario) { scenario.fabric.chunk_scale *= crossing_s / 0.05; };
    begin(nodes, spare_machines);
    run_for(0.13 * GetParam());
  }

  bool is_gone(int number) { return machine(number).process == nullptr; }

  void ask_for(int number) {
    wire::Request request;
    request.mutable_release()->add_names(machine(number).name);
    request.mutable_release()->set_within_s(120);
    client().ask(request);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Releases, ::testing::Range(1, 9));

// Every four seconds the oldest newcomer is reclaimed, and another comes.
TEST_P(Releases, ADrainOutlastsAStreamOfReclaimedReceivers) {
  is_timed_ = true;
  begin_slowly(4, 40, 0.2);
  for (int number = 1; number < 4; ++number) node(number).demand_release(120);
  start(4);
  start(5);
  const Seconds began = cluster().now();
  for (int oldest = 4; oldest < 40 && !(is_gone(1) && is_gone(2) && is_gone(3)); ++oldest) {
    run_for(4);
    start(oldest + 2);
    node(oldest).demand_release(120);
  }
  EXPECT_LT(cluster().now() - began, 60);
  run_until([&] {
    return std::ranges::none_of(cluster().record().members(), &wire::Member::has_deadline);
  });
}

TEST_P(Releases, ALeaverThatHasLeftTheTreeIsNotReportedWhileALossLeavesOneCopy) {
  begin(5);
  run_until_event("saved");
  node(4).demand_release(120);
  run_until([&] { return !protocol::find_member(cluster().record(), node(4).id())->working(); });
  coordinator().cut_power();
  run_until_event("released");
  if (!events("checkpoint").empty()) return;
  for (int tile = 0; tile < cluster().record().layout().owners_size(); ++tile)
    EXPECT_GE(holds(1, tile) + holds(2, tile) + holds(3, tile), 2) << tile;
}

TEST_P(Releases, ADeadlineThatComesToBeAtRiskIsWarnedOfInTime) {
  begin_slowly(4, 0, 0.1);
  ask_for(3);
  run_until_event("resize_begin");
  take_ledger_away(130);
  run_for(110);
  EXPECT_EQ(releases_.at(0).warning(), "");
  EXPECT_THAT(events("warning"), ElementsAre("n3"));
  run_until([&] { return is_gone(3); });
}

// The second drain begins before the first one's leavers have their save, and ends too late for
// them.
TEST_P(Releases, LeaversThatHaveBeenDrainedDoNotWaitForALaterDrain) {
  begin_slowly(4, 0, 2.2);
  const Seconds began = cluster().now();
  node(2).demand_release(120);
  node(3).demand_release(120);
  run_until_event("switch");
  node(1).demand_release(120);
  run_until([&] { return is_gone(2) && is_gone(3); });
  EXPECT_LT(cluster().now() - began, 120);
}

TEST_P(Releases, ADrainedCoordinatorHandsOverToALeaverIfThereIsNobodyElse) {
  begin_slowly(2, 2, 0.1);
  start(2);
  node(0).demand_release(120);
  node(1).demand_release(120);
  run_until([&] { return cluster().record().layout().nodes_size() == 1; });
  start(3);
  node(2).demand_release(120);
  run_until([&] { return cluster().record().coordinator() != node(0).id(); });
  EXPECT_TRUE(works(2));
  run_until([&] { return is_gone(0) && is_gone(1) && is_gone(2); });
}

// The second demand adds tiles to a drain that has begun. One owner after the other takes 80 s.
TEST_P(Releases, ReceiversPullFromAllLeaversAtOnce) {
  begin_slowly(2, 3, 1.5);
  node(0).demand_release(120);
  for (const int number : {2, 3, 4}) start(number);
  run_until_event("resize_begin");
  run_for(0.3);
  node(1).demand_release(120);
  const Seconds began = cluster().now();
  run_until_event("resize_commit");
  EXPECT_LT(cluster().now() - began, 65);
}

// The survivor's link alone would take 130 s.
TEST_P(Releases, ADrainThatWillBeLateTakesOnThoseWhoComeMeanwhile) {
  begin_slowly(4, 3, 2.5);
  const Seconds began = cluster().now();
  for (const int number : {1, 2, 3}) node(number).demand_release(120);
  run_for(10);
  for (const int number : {4, 5, 6}) start(number);
  run_until([&] { return is_gone(1) && is_gone(2) && is_gone(3); });
  EXPECT_LT(cluster().now() - began, 120);
}

TEST_P(Releases, AJobThatStandsStillForADrainGoesOnIfTheLedgerIsAway) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload = Workload(2);
    *scenario.settings.mutable_schema() = scenario.workload.schema();
    scenario.kernel_s.assign(2, 2);
    scenario.fabric.chunk_scale *= 48 / 0.05;
    scenario.settings.set_release_within_s(240);  // Or the leaver would go by itself meanwhile.
  };
  begin(1, 1);
  start(1);
  run_until_event("joined");
  node(0).demand_release(120);
  const auto is_the_stop = [](const std::string& why) {
    return why.find("stands still") != why.npos;
  };
  run_until([&] { return std::ranges::any_of(warnings(), is_the_stop); });
  take_ledger_away(60);
  const auto steps = events("step").size();
  run_for(60);
  EXPECT_GT(events("step").size(), steps + 5);
  run_until([&] { return is_gone(0); });
}

// The rollback is to a save that only the coordinator and the leaver hold.
TEST_P(Releases, ALeaverKeepsItsCopyThroughARecoveryUntilANewcomerHasOne) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(1000); };
  begin(2, 3);
  for (const int number : {2, 3, 4}) start(number);
  run_until([&] { return works(2) && works(3) && works(4); });
  node(1).demand_release(120);
  run_until_event("release_requested");
  node(2).crash();
  run_until([&] { return is_gone(1); });
  node(0).crash();
  run_until_event("rollback");
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(Releases, ADrainOntoOneNodeWaitsForASecondThatHasComeSince) {
  begin_slowly(3, 1, 0.1);
  node(1).demand_release(120);
  node(2).demand_release(120);
  run_until_event("resize_begin");
  start(3);
  run_until([&] { return is_gone(1) && is_gone(2); });
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(Releases, ASecondNodeThatNeverWorksDoesNotCostTheDeadline) {
  begin_slowly(2, 1, 0.1);
  node(1).demand_release(120);
  const Seconds began = cluster().now();
  run_until_event("resize_begin");
  machine(2).slowdown = 100;
  start(2);
  run_until([&] { return is_gone(1); });
  EXPECT_LT(cluster().now() - began, 120);
}

TEST_P(Releases, ANodeThatWasRestartedJustBeforeItWasNamedIsGivenBack) {
  begin(4);
  node(3).cut_power();
  start(3);
  ask_for(3);
  run_for(4 * kTimeout);
  EXPECT_TRUE(is_gone(3));
  EXPECT_THAT(events("released"), ElementsAre("n3"));
  // Once that is known, the same name may be granted again.
  start(3);
  run_until([&] { return works(3); });
}

TEST_P(Releases, ANodeThatIsReclaimedWhileItsJoinIsHeldUpIsNotLost) {
  begin(3, 1);
  take_ledger_away(2.0 * GetParam());
  start(3);
  run_for(0.3);
  node(3).demand_release(120);
  run_for(30);
  EXPECT_THAT(events("lost"), IsEmpty());
  EXPECT_THAT(events("released"), ElementsAre("n3"));
}

// It is ready while the ledger is slow to take another's arrival, and dies before that is written.
TEST_P(Releases, ACommitNeverWaitsBehindAnotherWrite) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_max_waves(1); };
  begin(3, 2);
  start(3);
  run_until_event("resize_begin");
  take_ledger_away(6);
  start(4);
  run_for(5 + 0.05 * GetParam());
  node(3).crash();
  run_until([&] { return works(4); });
  EXPECT_THAT(events("lost"), ElementsAre("n3"));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

// The same, but it dies so late that its last report is still believed when the ledger is back.
TEST_P(Releases, NothingIsCommittedToANewcomerThatIsSuspected) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_max_waves(1); };
  begin(3, 2);
  start(3);
  run_until_event("resize_begin");
  take_ledger_away(6);
  start(4);
  run_for(5.5 + 0.05 * GetParam());
  node(3).crash();
  run_for(5 * kTimeout);
  EXPECT_THAT(events("lost"), ElementsAre("n3"));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

// The nodes are running ahead of the barrier when supersteps go from milliseconds to 10 s.
TEST_P(Releases, ADeadlineIsKeptThoughSuperstepsSuddenlyGrowLong) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload = Workload::without_reductions(16);
    *scenario.settings.mutable_schema() = scenario.workload.schema();
    scenario.settings.clear_save_every();
    scenario.kernel_s.assign(scenario.workload.engine().tiling().tile_count(), 4e-4);
    scenario.fabric.latency = 1e-4;
    scenario.fabric.chunk_scale = 1;
  };
  begin(4);
  run_for(1 + 0.003 * GetParam());
  std::ranges::fill(cluster().scenario().kernel_s, 2.4);
  const Seconds began = cluster().now();
  node(3).demand_release(120);
  run_until([&] { return is_gone(3); });
  EXPECT_LT(cluster().now() - began, 80) << "more than the stretch, and two supersteps to drain";
  EXPECT_THAT(events("released"), ElementsAre("n3"));
  EXPECT_THAT(events("exposed"), IsEmpty());
}

class LastResort : public Releases {
 protected:
  LastResort() { checks_last_copy_ = true; }

  /// Half of the time the coordinator is among the three.
  void expect_three_back_in_time() {
    const int first = GetParam() % 2;
    const Seconds began = cluster().now();
    for (int number = first; number < first + 3; ++number) node(number).demand_release(120);
    run_until([&] { return is_gone(first) && is_gone(first + 1) && is_gone(first + 2); });
    EXPECT_LT(cluster().now() - began, 120);
    run_for(1);
    EXPECT_THAT(events("released"), ::testing::SizeIs(3));
    EXPECT_THAT(events("lost"), IsEmpty());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LastResort, ::testing::Range(0, 4));

TEST_P(LastResort, LeaversGoOnTimeThoughNoSuperstepEnds) {
  begin(5);
  run_for(0.3 * GetParam());
  auto& kernel_s = cluster().scenario().kernel_s;
  const auto usual = kernel_s;
  std::ranges::fill(kernel_s, 10);
  run_for(2);
  expect_three_back_in_time();
  kernel_s = usual;
  run_until_event("saved");
}

TEST_P(LastResort, LeaversGoOnTimeThoughTheirTilesCannotCross) {
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 3 / 0.05; };
  begin(4);
  expect_three_back_in_time();
  for (Seconds& each : cluster().scenario().kernel_s) each /= 10;  // The replay is a long one.
}

TEST_P(Releases, ALeaverThatWaitsOnlyForTheLedgerIsWarnedOf) {
  begin(4);
  wire::Request request;
  request.mutable_release()->add_names("n3");
  request.mutable_release()->set_within_s(40);
  client().ask(request);
  run_until([&] { return !cluster().member(node(3).id())->working(); });
  take_ledger_away(60);
  run_for(50);
  EXPECT_THAT(events("warning"), ElementsAre("n3"));
}

// One comes and one goes, so the plan gives it all the leaver's tiles.
TEST_P(Releases, ADrainDoesWithoutItsOnlyReceiverIfThatCrawls) {
  begin_slowly(4, 1, 0.2);
  cluster().network().crawl(machine(4).port, 100'000);
  node(3).demand_release(120);
  start(4);
  const Seconds began = cluster().now();
  run_until([&] { return is_gone(3); });
  EXPECT_LT(cluster().now() - began, 60);
  EXPECT_THAT(events("rollback"), IsEmpty());
  cluster().network().crawl(machine(4).port, 0);
}

// It is suspected for longer than the notice, which is the coordinator's in every other run.
TEST_P(Releases, OrIfThatHangs) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_failure_timeout_s(40);
    scenario.settings.set_release_within_s(30);
    scenario.fabric.timeout = 40;
  };
  begin(4, 1);
  const int leaver = GetParam() % 2 == 0 ? 0 : 3;
  start(4);
  run_until_event("joined");
  node(4).pause(100);
  run_for(GetParam() % 4 < 2 ? 0 : 41);
  node(leaver).demand_release(30);
  run_for(20);
  EXPECT_TRUE(is_gone(leaver));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Releases, ALeaverDoesNotWaitForASecondNodeInAJobOfOneTile) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload = Workload(1);
    *scenario.settings.mutable_schema() = scenario.workload.schema();
    scenario.kernel_s.assign(1, 0.5);
  };
  begin(1, 2);
  start(1);
  start(2);
  run_for(3);
  node(0).demand_release(120);
  run_for(30);
  EXPECT_TRUE(is_gone(0));
}

TEST_P(Releases, AJobWithoutSavesThatHasComputedNothingLetsALeaverGo) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(0);
    scenario.settings.set_release_within_s(20);
  };
  begin(4);
  run_for(200);
  const auto usual = cluster().scenario().kernel_s;
  node(1).crash();
  run_until([&] { return is_taking_stock(); });
  std::ranges::fill(cluster().scenario().kernel_s, 3);
  node(2).demand_release(20);
  run_until([&] { return is_gone(2); });
  cluster().scenario().kernel_s = usual;
  run_for(250);  // It has all its work to do again.
  EXPECT_THAT(events("released"), ElementsAre("n2"));
}

// While the ledger is away no request is answered, so each is sent again and again.
TEST_P(Releases, ManyRequestsThatWaitForTheLedgerAreGrantedOnceEach) {
  constexpr int kRequests = 20;
  begin(32);
  take_ledger_away(8);
  wire::Request request;
  request.mutable_release()->set_any(1);
  request.mutable_release()->set_within_s(120);
  for (int i = 0; i < kRequests; ++i) client().ask(request);
  run_for(100);
  EXPECT_EQ(events("release_requested").size(), kRequests);
}

TEST_P(Releases, ReleaseAnyTakesAPreemptibleCoordinatorFirst) {
  prepare_ = [this] {
    for (const int number : {0, 1, 2}) machine(number).spec.preemptible = number == 0;
  };
  begin(3);
  wire::Request request;
  request.mutable_release()->set_any(1);
  client().ask(request);
  run_until_event("released");
  require(events("released") == Names{machine(0).name}, "a stable node was given back");
}

}  // namespace
}  // namespace bellows::sim
