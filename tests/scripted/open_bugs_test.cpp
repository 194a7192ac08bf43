// Bugs that are still open. Each test asks for what should happen, and is expected to fail.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class OpenBugs : public TimedScript {
 protected:
  bool is_gone(int number) { return machine(number).process == nullptr; }
  bool goes_well() { return cluster().failure().empty(); }

  void require_release_without_rollback(int first, int last) {
    reclaim(first, last);
    require(time_until_gone(first, last) < 120, "a leaver was late");
    run_until_event("step");
    require(events("rollback").empty(), "the release cost a rollback");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OpenBugs, ::testing::Values(1));

// ---- Releases.

// Its seed needs 110 s. To stand still from the first would be in time.
TEST_P(OpenBugs, AJobOfOneHugeTileMovesWithNoRollback) {
  expect_to_fail("one-huge-seed-is-waited-for-too-late.md", "rollback");
  begin_at({.kernel_s = 0.5, .crossing_s = 100, .tiles = 1}, 1, 1);
  start(1);
  require_release_without_rollback(0, 1);
}

TEST_P(OpenBugs, ALeaverThatCanLearnNothingGoesOnTime) {
  expect_to_fail("a-leaver-that-is-cut-off-stays.md", "a leaver was late");
  begin(4);
  fill_disk(200);
  ++machine(3).ledger_cuts;
  cut({3}, {0, 1, 2}, 200);
  reclaim(3, 4);
  run_for(120);
  require(is_gone(3), "a leaver was late");
}

TEST_P(OpenBugs, LeaversGoThoughTheCoordinatorAndTheLedgerAreGone) {
  expect_to_fail("leavers-stay-if-the-save-cannot-be-written.md", "a leaver was late");
  begin(6);
  take_ledger_away(200);
  node(0).crash();
  reclaim(1, 5);
  run_for(120);
  for (int leaver = 1; leaver < 5; ++leaver) require(is_gone(leaver), "a leaver was late");
}

// ---- The simulator's own. A chunk is a whole tile, and all else on its lane waits behind it.

class HugeChunks : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, HugeChunks, ::testing::Values(8, 13));

TEST_P(HugeChunks, ASaveOutlastsChunksThatHoldALinkForLong) {
  expect_to_fail("the-simulators-chunks-can-be-too-large.md", "in vain for tile");
  begin_at({.kernel_s = 0.5, .crossing_s = 22, .tiles = 8, .is_timed = false}, 4, 0);
  run_for(280);
  for (const auto& warning : warnings()) require(!warning.starts_with("a save failed"), warning);
}

TEST_P(HugeChunks, SoDoHealthyNodes) {
  begin_at({.kernel_s = 0.5, .crossing_s = 30, .tiles = 8, .is_timed = false}, 2, 6);
  for (int number = 2; number < 8; ++number) start(number);
  run_for(280);
  require(events("lost").empty(), "a healthy node was put out");
}

}  // namespace
}  // namespace bellows::sim
