// Releases that meet a fault, with too little time to wait it out.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

constexpr Seconds kNotice = 20;

class ShortNotices : public TimedScript {
 protected:
  void reclaim_two_of_six() {
    begin_at({.kernel_s = 0.05, .crossing_s = 0.5, .is_timed = false}, 6, 0);
    reclaim(4, 6, kNotice);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortNotices, ::testing::Values(1));

TEST_P(ShortNotices, OneIsMetThoughASurvivorDies) {
  reclaim_two_of_six();
  const Seconds deadline = cluster().now() + kNotice;
  run_until_event("resize_commit");
  node(1).cut_power();
  run_for(deadline - cluster().now());
  require(events("released").size() == 2, "the notice was missed");
  run_until_event("step");
  require(events("rollback").size() == 1, "the notice cost a second rollback");
}

TEST_P(ShortNotices, OneIsMetThoughTheHoldersOfATileAreSilent) {
  expect_to_fail("a-short-notice-does-not-survive-a-fault.md", "a leaver was late");
  begin(5);
  const auto [pair, others] = holders_and_others(5);
  for (const int number : pair) node(number).pause(50);
  node(others[1]).pause(50);
  reclaim(others[2], others[2] + 1, kNotice);
  const Seconds took = time_until_gone(others[2], others[2] + 1);
  require(took <= kNotice, fmt::format("a leaver was late: it went after {:.0f} s", took));
}

TEST_P(ShortNotices, ALeaverIsReleasedThoughTheLedgerIsAway) {
  expect_to_fail("nothing-is-released-without-the-ledger.md", "without being released");
  begin(4);
  take_ledger_away(200);
  reclaim(3, 4);
  run_for(120);
  require(machine(3).process == nullptr, "a leaver was late");
  require(!events("released").empty(), "the leaver went without being released");
}

TEST_P(ShortNotices, NoReceiverIsBlamedWhileTheJobWaitsForSilentNodes) {
  begin(6);
  for (const int number : {2, 3, 4, 5}) node(number).cut_power();
  reclaim(1, 2);
  run_for(90);
  EXPECT_THAT(events("resize_begin"), ::testing::SizeIs(1));
  EXPECT_THAT(events("resize_abort"), ::testing::IsEmpty());
  EXPECT_LE(time_until_gone(1, 2), 30);
}

}  // namespace
}  // namespace bellows::sim
