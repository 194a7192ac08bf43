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

// No record can tell either of them that the other is a leaver.
TEST_P(Exits, LeaversDoNotCountOnEachOthersCopies) {
  begin_checked(2);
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

}  // namespace
}  // namespace bellows::sim
