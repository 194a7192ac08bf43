// Leavers that nobody is able to release.

#include <algorithm>
#include <set>
#include <utility>

#include "script.hpp"

namespace bellows::sim {
namespace {

class Exits : public Script {
 protected:
  static constexpr Seconds kWithin = 20;

  bool allows_rescue_ = false;

  void begin_checked(int nodes) {
    checks_last_copy_ = true;
    adjust_ = [](Scenario& scenario) { scenario.settings.set_release_within_s(kWithin); };
    begin(nodes);
    run_for(0.13 * GetParam());
  }

  bool is_gone(int number) { return machine(number).process == nullptr; }

  /// Any two of them have both copies of some tile. None coordinates.
  std::vector<int> three_that_share_tiles(int nodes) {
    const auto share = [&](int a, int b) {
      for (TileId tile = 0; tile < cluster().scenario().kernel_s.size(); ++tile) {
        if (holds(a, tile) && holds(b, tile)) return true;
      }
      return false;
    };
    for (int a = 1; a < nodes; ++a) {
      for (int b = 1; b < a; ++b) {
        for (int c = 1; c < b; ++c) {
          if (share(a, b) && share(a, c) && share(b, c)) return {a, b, c};
        }
      }
    }
    return {};
  }

  /// From all but each other, and from the ledger. The job never hears that they are asked for.
  void cut_off_and_reclaim(const std::vector<int>& leavers, int nodes, Seconds lasts) {
    std::vector<int> others;
    for (int number = 0; number < nodes; ++number) {
      if (std::ranges::count(leavers, number) == 0) others.push_back(number);
    }
    cut(leavers, others, lasts);
    for (const int number : leavers) {
      ++machine(number).ledger_cuts;
      cluster().timeline().after(lasts, [this, number] { --machine(number).ledger_cuts; });
      node(number).demand_release(kWithin);
    }
  }

  /// A repair and a checkpoint take seconds. Returns the leaver, which has the last copies.
  int begin_with_the_last_copy_cut_off(Seconds lasts) {
    checks_last_copy_ = true;
    adjust_ = [](Scenario& scenario) {
      scenario.settings.set_release_within_s(kWithin);
      scenario.fabric.chunk_scale *= 30;
      scenario.part_s = 5;
    };
    begin(5);
    if (!allows_rescue_) prevent_rescue();
    run_for(130 + 0.13 * GetParam());
    const auto pair = holders_and_others(5).first;
    cut_off_and_reclaim({pair[0]}, 5, lasts);
    node(pair[1]).cut_power();
    return pair[0];
  }

  /// Each after the first comes as soon as the leaver has been taken back.
  void require_save_to_outlive_cuts(int cuts) {
    const int leaver = begin_with_the_last_copy_cut_off(kWithin + 10);
    for (int turn = 1; turn <= cuts; ++turn) {
      run_until([&] { return is_taking_stock(); });
      run_until([&] { return !is_taking_stock(); });
      require(restored_from() == wire::Restore::MEMORY, "the save was lost");
      if (turn < cuts && !is_gone(leaver)) cut_off_and_reclaim({leaver}, 5, kWithin);
    }
  }

  /// Cuts off both holders of a tile, though not from the ledger, and returns once they have begun
  /// to join again.
  std::vector<int> begin_and_fence_off_a_pair(Seconds lasts) {
    begin_checked(5);
    if (!allows_rescue_) prevent_rescue();
    run_for(130);
    const auto [pair, others] = holders_and_others(5);
    cut(pair, others, lasts);
    const std::set before{node(pair[0]).id(), node(pair[1]).id()};
    run_until([&, both = pair] {
      return std::ranges::none_of(
          both, [&](int number) { return is_gone(number) || before.contains(node(number).id()); });
    });
    return pair;
  }

  void expect_restore_from_memory() {
    run_until([&] { return !is_taking_stock(); });
    EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  }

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
  fill_disk(3 * kWithin);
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

// It cannot tell that from a job that has no need of it.
TEST_P(Exits, ALeaverThatReachesNothingStaysIfItsPartnerHasDiedSince) {
  begin_checked(3);
  run_for(3);
  const Step saved = last_step_of("saved");
  if (GetParam() % 2 == 0) fill_disk(2 * kWithin);
  take_ledger_away(2 * kWithin);
  cut({2}, {0, 1}, 2 * kWithin);
  node(2).demand_release(kWithin);
  run_for(kWithin / 2);
  node(1).crash();
  run_until_event("rollback");
  EXPECT_GE(last_step_of("rollback"), saved);
}

// Each has the other's second copies, so only the history can tell them that they may go.
TEST_P(Exits, LeaversThatAreCutOffTogetherGoOnceTheJobHasGoneOnWithoutThem) {
  begin_checked(5);
  const auto [pair, others] = holders_and_others(5);
  cut(pair, others, 200);
  for (const int number : pair) {
    ++machine(number).ledger_cuts;
    node(number).demand_release(kWithin);
  }
  run_until_event("rollback");
  run_for(kWithin);
  for (const int number : pair) {
    EXPECT_TRUE(is_gone(number));
    --machine(number).ledger_cuts;
  }
}

// The job never heard that they were asked for, and waits for them as for any others.
TEST_P(Exits, LeaversThatAreCountedAsLostBringTheirCopiesBack) {
  begin_checked(5);
  run_for(130);
  const Step saved = last_step_of("saved");
  const auto [pair, others] = holders_and_others(5);
  const Seconds cut_for = kWithin + (GetParam() % 2 == 0 ? -5 : 15);
  cut(pair, others, cut_for);
  for (const int number : pair) {
    ++machine(number).ledger_cuts;
    node(number).demand_release(kWithin);
  }
  run_for(cut_for);
  for (const int number : pair) --machine(number).ledger_cuts;
  run_until_event("rollback");
  EXPECT_GE(last_step_of("rollback"), saved);
  run_until([&, both = pair] { return is_gone(both[0]) && is_gone(both[1]); });
}

TEST_P(Exits, SoDoLeaversThatTheLedgerHasForgotten) {
  checks_last_copy_ = true;
  begin(4, 1);
  run_for(120);
  const Step saved = last_step_of("saved");
  wire::Request request;
  const auto pair = holders_and_others(4).first;
  for (const int number : pair) request.mutable_release()->add_names(machine(number).name);
  request.mutable_release()->set_within_s(120);
  client().ask(request);
  run_until_event("release_requested");
  run_for(0.1);
  for (int number = 0; number < 4; ++number) node(number).pause(30);
  cluster().ledger().wipe();
  start(4);
  run_until_event("rollback");
  EXPECT_GE(last_step_of("rollback"), saved);
  run_until([&] { return is_gone(pair[0]) && is_gone(pair[1]); });
}

// Half of the job is cut off for longer than a majority would wait. The first to answer makes one.
TEST_P(Exits, LeaversAreNotPutOutAsAPartitionHeals) {
  checks_last_copy_ = true;
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 10; };
  begin(6);
  run_for(0.13 * GetParam());
  auto [pair, near] = holders_and_others(6);
  const int first_back = near.back();
  near.pop_back();
  for (const int number : pair) node(number).demand_release(120);
  run_until([&] { return events("release_requested").size() == 2; });
  cut(near, {first_back}, 40);
  for (const int number : pair) node(number).pause(42);
  ++machine(first_back).ledger_cuts;
  run_for(50);
  --machine(first_back).ledger_cuts;
  for (const int number : pair)
    EXPECT_EQ(std::ranges::count(events("lost"), machine(number).name), 0);
}

// It has no copies, and does not stop the saves.
TEST_P(Exits, ASilentNewcomerIsWorthNoCheckpointWhileTheLedgerIsAway) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_release_within_s(kWithin); };
  begin(3, 1);
  start(3);
  run_until([&] { return cluster().member(node(3).id()) != nullptr; });
  take_ledger_away(5 * kWithin);
  node(3).pause(5 * kWithin);
  const auto before = events("checkpoint").size();
  run_for(4 * kWithin);
  EXPECT_EQ(events("checkpoint").size(), before);
}

TEST_P(Exits, ALeaverThatIsTakenBackStaysUntilItsCopiesAreElsewhere) {
  const int leaver = begin_with_the_last_copy_cut_off(kWithin + 10);
  run_for(kWithin);
  const Step saved = last_step_of("saved");
  run_until([&] { return is_gone(leaver); });
  run_for(2 * kWithin);
  EXPECT_GE(last_step_of("rollback"), saved);
}

TEST_P(Exits, ALeaverStaysWhileTheLedgerKeepsItFromComingBack) {
  begin_with_the_last_copy_cut_off(kWithin + 10);
  run_for(kWithin + 5);
  take_ledger_away(GetParam() % 2 == 0 ? 30 : 250);
  expect_restore_from_memory();
}

// The first is back just before its deadline, or after it.
TEST_P(Exits, ALeaverThatComesBackDoesNotEndTheWaitForTheOthers) {
  begin_checked(7);
  run_for(130);
  const auto trio = three_that_share_tiles(7);
  const Seconds first_back = kWithin + (GetParam() % 2 == 0 ? -2 : 10);
  for (int i = 0; i < 3; ++i) cut_off_and_reclaim({trio.at(i)}, 7, first_back + 8 * i);
  run_for(kWithin - 5);
  expect_restore_from_memory();
}

TEST_P(Exits, ALeaverThatIsCutOffAgainBringsItsCopiesBackAgain) {
  require_save_to_outlive_cuts(3);
}

TEST_P(Exits, ALeaverBringsItsCopiesBackHoweverOftenItIsCutOff) {
  require_save_to_outlive_cuts(3 + GetParam());
}

// Its offers get through, and nothing else does. So it is lost each time that it is taken back.
TEST_P(Exits, ALeaverThatCannotComeBackIsWaitedForUntilItCan) {
  const int leaver = begin_with_the_last_copy_cut_off(kWithin);
  const Port deaf = machine(leaver).port;
  for (const Machine& other : cluster().machines()) {
    if (other.port == deaf) continue;
    cluster().network().cut(other.port, deaf);
    cluster().timeline().after(
        600, [this, from = other.port, deaf] { cluster().network().mend(from, deaf); });
  }
  run_for(290);
  run_for(290);
  run_until([&] { return !is_taking_stock(); });
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(Exits, AKnownLeaverThatIsCutOffWithTheLastCopyIsWaitedFor) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_release_within_s(kWithin);
    scenario.fabric.chunk_scale *= 30;
  };
  begin(5);
  run_for(130);
  const auto record = [this]() -> const wire::Record& { return cluster().record(); };
  const auto pair = holders_and_others(5).first;
  node(pair[0]).demand_release(kWithin);
  run_until([&] { return std::ranges::any_of(record().members(), &wire::Member::has_deadline); });
  cut_off_and_reclaim({pair[0]}, 5, kWithin + 15);
  node(pair[1]).crash();
  run_until([&] { return is_taking_stock(); });
  run_until([&] { return !is_taking_stock(); });
  require(restored_from() == wire::Restore::MEMORY, "the save was lost");
}

// The other holder dies in the repair, after the history has told that the job goes on.
TEST_P(Exits, ALeaverThatIsCutOffStaysIfTheJobHasStoppedAgain) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_release_within_s(kWithin);
    scenario.fabric.chunk_scale *= 30;
  };
  begin(5);
  run_for(130 + 0.13 * GetParam());
  const auto pair = holders_and_others(5).first;
  cut_off_and_reclaim({pair[0]}, 5, kWithin + 10);
  run_until_event("rollback");
  node(pair[1]).cut_power();
  run_until([&] { return is_taking_stock(); });
  expect_restore_from_memory();
  run_until([&] { return is_gone(pair[0]); });
}

TEST_P(Exits, NodesThatAreAskedForWhileFencedOffBringTheirCopiesBack) {
  const auto pair = begin_and_fence_off_a_pair(GetParam() == 1 ? 2 * kWithin : 4 * kWithin);
  for (const int number : pair) node(number).demand_release(GetParam() == 2 ? 0 : kWithin);
  if (GetParam() == 3) take_ledger_away(250);
  expect_restore_from_memory();
  run_until([&] { return is_gone(pair[0]) && is_gone(pair[1]); });
}

TEST_P(Exits, OrWriteThemToTheFolder) {
  allows_rescue_ = true;
  const auto pair = begin_and_fence_off_a_pair(4 * kWithin);
  const Step saved = last_step_of("saved");
  for (const int number : pair) node(number).demand_release(GetParam() == 2 ? 0 : kWithin);
  if (GetParam() == 3) take_ledger_away(250);
  run_until([&] { return !is_taking_stock(); });
  EXPECT_GE(restored_step(), saved);
  run_until([&] { return is_gone(pair[0]) && is_gone(pair[1]); });
}

TEST_P(Exits, SoDoesALeaverThatCannotComeBack) {
  allows_rescue_ = true;
  begin_with_the_last_copy_cut_off(250);
  const Step saved = last_step_of("saved");
  run_for(200);
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
  EXPECT_GE(restored_step(), saved);
}

TEST_P(Exits, TheyGoOnceTheJobHasGoneOnWithoutThem) {
  const auto pair = begin_and_fence_off_a_pair(200);
  for (const int number : pair) node(number).demand_release(kWithin);
  run_until_event("rollback");
  run_for(3);
  EXPECT_TRUE(is_gone(pair[0]) && is_gone(pair[1]));
}

TEST_P(Exits, LeaversThatNeverHeardThatTheyWereAskedForBringTheirCopiesBack) {
  begin_checked(5);
  run_for(130);
  const auto [pair, others] = holders_and_others(5);
  wire::Request request;
  request.mutable_release()->set_within_s(kWithin);
  for (const int number : pair) {
    node(number).pause(2 * kWithin);
    request.mutable_release()->add_names(machine(number).name);
  }
  cut(pair, others, 2 * kWithin);
  client().ask(request);
  run_until([&] { return is_taking_stock(); });
  expect_restore_from_memory();
  run_until([&, both = pair] { return is_gone(both[0]) && is_gone(both[1]); });
}

using ExitsExpectedToFail = Exits;
INSTANTIATE_TEST_SUITE_P(Seeds, ExitsExpectedToFail, ::testing::Values(1));

// The other holder dies, so the leaver is taken back, and the repair needs half a minute.
TEST_P(Exits, ALeaverThatNeverHeardItsRequestKeepsItsDeadline) {
  begin(5);
  run_for(20);
  const auto [pair, others] = holders_and_others(5);
  const Seconds asked_at = cluster().now();
  wire::Request request;
  request.mutable_release()->set_within_s(120);
  request.mutable_release()->add_names(machine(pair[0]).name);
  node(pair[0]).pause(3 * kTimeout);
  cut({pair[0]}, others, 3 * kTimeout);
  cut({pair[0]}, {pair[1]}, 3 * kTimeout);
  client().ask(request);
  run_until_event("lost");
  node(pair[1]).crash();
  cluster().network().set_chunk_scale(30 * cluster().scenario().fabric.chunk_scale);
  run_until([&, leaver = pair[0]] { return is_gone(leaver); });
  require(events("exposed").empty() || cluster().now() > asked_at + 90,
          "the leaver took a second copy with it long before its deadline");
}

// The links and the disk are too slow, so it is released in its last seconds.
TEST_P(ExitsExpectedToFail, ALeaverGoesOnTimeThoughItsCoordinatorFallsSilentAsItIsReleased) {
  expect_to_fail("a-leaver-that-is-cut-off-stays.md", "a leaver was late");
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_release_within_s(kWithin);
    scenario.settings.set_failure_timeout_s(scenario.fabric.timeout = 10);
    scenario.part_s = 50;
  };
  begin(4);
  cluster().network().set_chunk_scale(100 * cluster().scenario().fabric.chunk_scale);
  const NodeId leaver = node(3).id();
  const Seconds deadline = cluster().now() + kWithin;
  node(3).demand_release(kWithin);
  run_until([&] { return protocol::find_member(cluster().record(), leaver) == nullptr; });
  node(0).pause(kWithin);
  cut({3}, {0, 1, 2}, kWithin);
  run_until([&] { return is_gone(3); });
  cluster().network().set_chunk_scale(cluster().scenario().fabric.chunk_scale);
  require(cluster().now() <= deadline, "a leaver was late");
}

}  // namespace
}  // namespace bellows::sim
