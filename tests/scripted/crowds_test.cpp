// Newcomers that have to wait: what they ask of the ledger meanwhile, and what they still notice.

#include <numeric>

#include "script.hpp"

namespace bellows::sim {
namespace {

/// Counts what nodes do that are not members.
struct Strangers : Watcher {
  void on_ledger_call(const Process& caller) override {
    if (cluster->member(caller.id()) == nullptr) ++ledger_calls;
  }
  void on_message(const wire::Message& sent) override {
    if (sent.has_join()) ++joins;
  }

  const Cluster* cluster = nullptr;
  int ledger_calls = 0;
  int joins = 0;
};

class Crowds : public Script {
 protected:
  static constexpr int kMembers = 5;
  static constexpr int kCrowd = 40;

  void begin_job() {
    begin(kMembers, kCrowd);
    strangers_.cluster = &cluster();
    cluster().add(strangers_);
  }
  static std::vector<int> crowd() {
    std::vector<int> numbers(kCrowd);
    std::iota(numbers.begin(), numbers.end(), kMembers);
    return numbers;
  }
  void start_crowd() {
    for (const int number : crowd()) start(number);
  }
  /// As in a ledger that is too busy.
  void let_swaps_time_out(std::optional<Seconds> after) {
    for (int number = 0; number < kMembers; ++number) machine(number).swaps_time_out = after;
  }
  Seconds time_until(const std::function<bool()>& done) {
    const Seconds since = cluster().now();
    run_until(done);
    return cluster().now() - since;
  }
  Seconds time_until_all_have_joined() {
    return time_until([&] {
      return std::ranges::all_of(crowd(), [&](int number) {
        return machine(number).process != nullptr && cluster().member(node(number).id()) != nullptr;
      });
    });
  }

  Strangers strangers_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Crowds, ::testing::Values(1, 2));

TEST_P(Crowds, LeaveTheLedgerAloneWhileTheCoordinatorAnswers) {
  begin_job();
  let_swaps_time_out(1);
  start_crowd();
  run_for(2.9 * kTimeout);
  EXPECT_EQ(strangers_.ledger_calls, 0);
  strangers_.joins = 0;
  run_for(15 * kTimeout);
  EXPECT_LE(strangers_.ledger_calls, 5 * kCrowd);
  EXPECT_LE(strangers_.joins, 31 * kCrowd);
  let_swaps_time_out(std::nullopt);
  EXPECT_LT(time_until_all_have_joined(), kTimeout);
}

TEST_P(Crowds, LeaveTheLedgerAloneWhileASilentCoordinatorWritesTheHistory) {
  begin_job();
  cut({0}, crowd(), 2.9 * kTimeout);
  start_crowd();
  run_for(2.9 * kTimeout);
  EXPECT_EQ(strangers_.ledger_calls, 0);
  EXPECT_LT(time_until_all_have_joined(), 2 * kTimeout);
}

TEST_P(Crowds, FollowTheHistoryFromADeposedCoordinatorThatStillAnswers) {
  begin_job();
  const NodeId first = node(0).id();
  ++machine(0).ledger_cuts;
  cut({0}, {1, 2, 3, 4}, 20 * kTimeout);
  start_crowd();
  run_until([&] { return cluster().record().coordinator() != first; });
  EXPECT_LT(time_until_all_have_joined(), kTimeout);
  EXPECT_LE(strangers_.ledger_calls, kCrowd);
  --machine(0).ledger_cuts;
}

TEST_P(Crowds, FindASuccessorThatOnlyTheLedgerKnowsOf) {
  begin_job();
  const NodeId first = node(0).id();
  ++machine(0).ledger_cuts;
  cut({0}, {1, 2, 3, 4}, 20 * kTimeout);
  cluster().job_volume()->set_failing("history");
  start_crowd();
  run_until([&] { return cluster().record().coordinator() != first; });
  EXPECT_LT(time_until_all_have_joined(), 7 * kTimeout);
  cluster().job_volume()->set_failing(std::nullopt);
  --machine(0).ledger_cuts;
}

TEST_P(Crowds, GoWhenTheJobIsSuspendedWithoutThem) {
  begin_job();
  cut({0}, crowd(), 20 * kTimeout);
  start_crowd();
  run_for(2 * kTimeout);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until_event("suspended");
  EXPECT_LT(time_until([&] { return cluster().alive().empty(); }), kTimeout);
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  start(0);
}

TEST_P(Crowds, TakeOverAJobWhoseMembersDieWhileTheyWait) {
  begin_job();
  let_swaps_time_out(1);
  start_crowd();
  run_for(4 * kTimeout);
  for (int number = 0; number < kMembers; ++number) node(number).crash();
  EXPECT_LT(time_until_all_have_joined(), 5 * kTimeout);
}

}  // namespace
}  // namespace bellows::sim
