// Leavers that nobody is able to release.

#include "script.hpp"

namespace bellows::sim {
namespace {

class Exits : public Script {
 protected:
  static constexpr Seconds kWithin = 20;

  void begin_checked(int nodes) {
    checks_last_copy_ = true;
    adjust_ = [](Scenario& scenario) { scenario.settings.set_release_within_s(kWithin); };
    begin(nodes);
    run_for(0.13 * GetParam());
  }

  bool is_gone(int number) { return machine(number).process == nullptr; }

  Step last_step_of(const std::string& kind) {
    Step step = 0;
    for (const auto& event : cluster().whole_history()) {
      if (event.event() == kind) step = event.step();
    }
    return step;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Exits, ::testing::Range(1, 5));

TEST_P(Exits, ALeaverThatIsCutOffGoesByItsDeadline) {
  begin_checked(4);
  take_ledger_away(3 * kWithin);
  cut({3}, {0, 1, 2}, 3 * kWithin);
  node(3).demand_release(kWithin);
  run_for(kWithin);
  EXPECT_TRUE(is_gone(3));
}

TEST_P(Exits, ALeaverGoesByItsDeadlineWithoutALedger) {
  begin_checked(4);
  take_ledger_away(3 * kWithin);
  node(3).demand_release(kWithin);
  run_for(kWithin - 1);
  EXPECT_FALSE(is_gone(3));
  run_for(1);
  EXPECT_TRUE(is_gone(3));
}

TEST_P(Exits, SoDoesTheCoordinator) {
  begin_checked(4);
  take_ledger_away(3 * kWithin);
  node(0).demand_release(kWithin);
  run_for(kWithin);
  EXPECT_TRUE(is_gone(0));
}

// No record can tell either of them that the other is a leaver, and the disk cannot take the save.
TEST_P(Exits, LeaversDoNotCountOnEachOthersCopies) {
  begin_checked(2);
  fill_disk(3 * kWithin);
  take_ledger_away(3 * kWithin);
  for (const int number : {0, 1}) node(number).demand_release(kWithin);
  run_for(2 * kWithin);
  EXPECT_FALSE(is_gone(0) || is_gone(1));
  run_until([&] { return is_gone(0) && is_gone(1); });
  start(0);
}

TEST_P(Exits, ALeaverStaysIfTheOtherCopyIsOutOfReach) {
  begin_checked(2);
  take_ledger_away(3 * kWithin);
  cut({0}, {1}, 2 * kWithin);
  node(1).demand_release(kWithin);
  run_for(2 * kWithin - 1);
  EXPECT_FALSE(is_gone(1));
}

// The ledger answers it, and has not been told that it is lost. So the fault may be the others'.
TEST_P(Exits, ALeaverThatReachesTheLedgerDoesNotTakeSilenceForItsOwnFault) {
  checks_last_copy_ = true;
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_release_within_s(kWithin);
    scenario.fabric.chunk_scale *= 40;
  };
  begin(3);
  fill_disk(kWithin + 5);
  node(2).demand_release(kWithin);
  run_for(kWithin - 4);
  const Step saved = last_step_of("saved");
  node(0).pause(10);
  node(1).cut_power();
  run_until_event("rollback");
  EXPECT_GE(last_step_of("rollback"), saved);
}

// It has a copy of every tile, and one failure has taken all the others, and the ledger.
TEST_P(Exits, ALeaverStaysIfAllWhoAreSilentShareAHostOrARack) {
  checks_last_copy_ = true;
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_release_within_s(kWithin);
    if (GetParam() % 2 == 0) scenario.machines[1].host = 0;
  };
  begin(3, 0, GetParam() % 2 == 0 ? 0 : 2);
  run_for(3);
  take_ledger_away(2 * kWithin);
  const Step saved = last_step_of("saved");
  for (const int number : {0, 1}) node(number).cut_power();
  node(2).demand_release(kWithin);
  run_until([&] { return is_gone(2); });
  start(0);
  run_until_event("rollback");
  EXPECT_GE(last_step_of("rollback"), saved);
}

// The node that has the leaver's other copies is to be evicted, and neither of them can know.
TEST_P(Exits, AnEvictionThatTheLedgerHoldsUpIsJudgedAgain) {
  begin_checked(3);
  run_for(3);
  take_ledger_away(3 * kWithin);
  node(2).ail(Ailment::kCrash);
  run_for(3);
  const Step saved = last_step_of("saved");
  GetParam() % 2 == 0 ? node(1).demand_release(kWithin) : node(1).crash();
  run_until_event("rollback");
  EXPECT_GE(last_step_of("rollback"), saved);
}

struct ExitsExpectedToFail : Exits {};
INSTANTIATE_TEST_SUITE_P(Seeds, ExitsExpectedToFail, ::testing::Values(1));

TEST_P(ExitsExpectedToFail, ALeaverThatReachesNothingStaysIfItsPartnerHasDiedSince) {
  expect_to_fail("cut-off-leaver-took-the-last-copy.md", "was lost when n2 stopped");
  begin_checked(3);
  run_for(3);
  take_ledger_away(2 * kWithin);
  cut({2}, {0, 1}, 2 * kWithin);
  node(2).demand_release(kWithin);
  run_for(kWithin / 2);
  node(1).crash();
  run_until_event("rollback");
}

}  // namespace
}  // namespace bellows::sim
