// Links that pass heartbeats and little else, and slowness that must not be taken for them.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Crawls : public Script {
 protected:
  static constexpr double kCrawl = 20'000;  ///< Bytes a second: a 450th of a link.

  /// Faces are dear, so that a crawl holds up each superstep for far longer than any timeout.
  void begin_with_heavy_faces(int nodes, int spare_machines = 0) {
    adjust_ = [](Scenario& scenario) { scenario.fabric.face_scale = 100; };
    begin(nodes, spare_machines);
    run_for(0.13 * GetParam());
  }

  void crawl(int number, double bytes_per_s) {
    cluster().network().crawl(machine(number).port, bytes_per_s);
  }

  Seconds time_for_supersteps(std::size_t count) {
    const Seconds began = cluster().now();
    run_until(
        [&, until = events("step").size() + count] { return events("step").size() >= until; });
    return cluster().now() - began;
  }

  void expect_retired(int number) {
    crawl(number, kCrawl);
    const Process& crawler = node(number);
    const Seconds began = cluster().now();
    const auto steps = events("step").size();
    const auto term = cluster().record().term();
    run_until([&] { return cluster().record().term() > term || !events("lost").empty(); });
    const bool was_deposed_alive = cluster().record().term() > term && crawler.alive();
    run_until([&] { return events("step").size() >= steps + 4; });
    EXPECT_LT(cluster().now() - began, 5 * kTimeout);
    EXPECT_THAT(events("lost"), ElementsAre(machine(number).name));
    // A child that happened to hear nothing at all for a timeout has rightly deposed it first.
    if (was_deposed_alive) return crawl(number, 0);
    EXPECT_THAT(events("sick"), ElementsAre(machine(number).name));
    run_until([&] { return machine(number).process == nullptr; });
  }

  void expect_named_though_writes_time_out(Seconds after) {
    adjust_ = [](Scenario& scenario) {
      scenario.fabric.face_scale = 100;
      scenario.settings.set_failure_timeout_s(10);
    };
    begin(5);
    run_for(0.13 * GetParam());
    machine(0).swaps_time_out = after;
    crawl(0, kCrawl);
    run_until_event("lost");
    EXPECT_THAT(events("sick"), ElementsAre("n0"));
    crawl(0, 0);
    machine(0).swaps_time_out.reset();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Crawls, ::testing::Range(1, 9));

TEST_P(Crawls, AWorkingNodeIsRetired) {
  begin_with_heavy_faces(3 + GetParam());
  expect_retired(2);
}

// The witness's timing comes behind many timeouts' worth of orders.
TEST_P(Crawls, OneThatCarriesLessThanItsHeartbeatsIsFound) {
  begin_with_heavy_faces(24);
  crawl(23, 3000);
  const Seconds deadline = cluster().now() + 30 * kTimeout;
  run_until([&] { return !events("lost").empty() || cluster().now() > deadline; });
  EXPECT_THAT(events("lost"), ElementsAre("n23"));
  crawl(23, 0);
}

TEST_P(Crawls, TheCoordinatorIsRetired) {
  begin_with_heavy_faces(2 + GetParam());
  expect_retired(0);
}

// It can take its announcement back from the ledger only in the moment between two calls.
TEST_P(Crawls, TheCoordinatorIsNamedThoughEachWriteToTheLedgerTimesOut) {
  expect_named_though_writes_time_out(2.2);  // Between two heartbeats.
}

// As when it is queued behind a read that has to time out first.
TEST_P(Crawls, TheCoordinatorIsNamedThoughOneWriteToTheLedgerOutlastsItsWait) {
  expect_named_though_writes_time_out(8);
}

TEST_P(Crawls, TheCoordinatorStaysIfAnotherHolderHasJustDied) {
  checks_last_copy_ = true;
  begin_with_heavy_faces(4);
  crawl(0, kCrawl);
  run_for(kTimeout + 1 + 0.25 * GetParam());
  node(2 + GetParam() % 2).cut_power();
  run_for(10 * kTimeout);
  crawl(0, 0);
}

TEST_P(Crawls, OneThatPassesSoonCostsNothing) {
  begin_with_heavy_faces(5);
  crawl(GetParam() % 2, kCrawl);
  run_for(kTimeout / 2);
  crawl(GetParam() % 2, 0);
  run_for(5 * kTimeout);
  EXPECT_THAT(events("sick"), IsEmpty());
  EXPECT_THAT(events("lost"), IsEmpty());
}

TEST_P(Crawls, ANetworkThatIsSlowForAllBlamesNobody) {
  begin_with_heavy_faces(5);
  for (int number = 0; number < 5; ++number) crawl(number, 2 * kCrawl);
  EXPECT_GT(time_for_supersteps(4), 5 * kTimeout);
  for (int number = 0; number < 5; ++number) crawl(number, 0);
  run_for(5 * kTimeout);
  EXPECT_THAT(events("sick"), IsEmpty());
  EXPECT_THAT(events("lost"), IsEmpty());
}

TEST_P(Crawls, OneThatHoldsASoleCopyStaysUntilThatIsRepaired) {
  begin_with_heavy_faces(5);
  node(4).crash();
  run_until_event("rollback");
  crawl(1, kCrawl);
  run_until([&] { return !warnings().empty() || !events("sick").empty(); });
  EXPECT_THAT(warnings(), Contains(HasSubstr("n1 slows the job, but stays until")));
  run_for(2 * kTimeout);
  EXPECT_THAT(events("lost"), ElementsAre("n4"));
  crawl(1, 0);
  run_until_event("saved");
}

TEST_P(Crawls, ARecoveryDoesNotWaitForOneThatItCanDoWithout) {
  begin_with_heavy_faces(5, 1);
  // The coordinator is slow enough to be deposed, but not to be taken for dead.
  crawl(0, 100 * GetParam());
  const Seconds began = cluster().now();
  run_until_event("rollback");
  EXPECT_LT(cluster().now() - began, 10 * kTimeout);
  EXPECT_THAT(events("lost"), ElementsAre("n0"));
  crawl(0, 0);
}

/// Both ends have the same vote, and each finds the other silent now and then.
TEST_P(Crawls, OfTwoWorkingNodesTheHealthyOneStays) {
  begin_with_heavy_faces(2, 2);
  const int crawler = GetParam() % 2;
  crawl(crawler, 400);
  if (GetParam() > 4) {
    start(2);
    start(3);
  }
  run_for(2 * kTimeout);
  crawl(crawler, 0);
  run_for(5 * kTimeout);
  EXPECT_THAT(events("lost"), Each(machine(crawler).name));
}

}  // namespace
}  // namespace bellows::sim
