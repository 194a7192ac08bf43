// Nodes that were put out with the only copies: how long they are awaited, and what they bring
// back.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::HasSubstr;
using ::testing::SizeIs;

class Absentees : public Script {
 protected:
  Absentees() { checks_last_copy_ = true; }

  /// Runs until the save is worth the whole wait. `pair_` are then the two holders of some tile,
  /// and `others_` the rest, with the coordinator first.
  void begin_and_work(int nodes) {
    begin(nodes);
    run_for(130 + 0.13 * GetParam());
    std::tie(pair_, others_) = holders_and_others(nodes);
  }

  std::vector<int> pair_;
  std::vector<int> others_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Absentees, ::testing::Range(0, 4));

// One of the two is always out, and for all that the coordinator knows it has the missing copies.
TEST_P(Absentees, NodesThatComeAndGoDoNotKeepARecoveryWaiting) {
  begin_and_work(9);
  for (const int number : pair_) node(number).cut_power();
  const Seconds lost_at = cluster().now();
  for (int turn = 0; turn < 10 && events("rollback").empty(); ++turn) {
    node(others_[1 + turn % 2]).pause(45);
    run_for(30);
  }
  EXPECT_LT(cluster().now() - lost_at, 190);
}

TEST_P(Absentees, TheWaitDoesNotRunOutWhileTheLedgerKeepsThemOut) {
  begin_and_work(5);
  cut(others_, pair_, 40);
  run_for(20);
  take_ledger_away(110 + 60 * GetParam());
  run_until([&] { return !is_taking_stock(); });
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(Absentees, LeaversGoOnTimeMeanwhile) {
  begin_and_work(7);
  for (const int number : pair_) node(number).cut_power();
  run_for(1 + 3 * GetParam());
  const Seconds asked_at = cluster().now();
  for (const int number : others_) node(number).demand_release(120);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_LT(cluster().now() - asked_at, 120);
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("released"));
  for (const int number : others_) start(number);
}

TEST_P(Absentees, AShortNoticeDoesNotEndTheWait) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_release_within_s(3); };
  begin_and_work(5);
  for (const int number : pair_) node(number).pause(50);
  run_for(2 * GetParam());
  for (const int number : {others_[0], others_[1]}) node(number).demand_release(3);
  run_until([&] { return is_taking_stock(); });
  run_until([&] { return !is_taking_stock(); });
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  run_until([&] { return cluster().alive().size() == 3; });
}

// The first leaver goes at its deadline, since the deaf node, which has its other copies, is heard.
TEST_P(Absentees, ALeaverStaysForASuccessorThatHasGoneDeaf) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_release_within_s(3);
    scenario.part_s = 5;
  };
  begin_and_work(4);
  const Step saved = node(0).copies().inventory().kept_step();
  for (const int number : {0, 2, 3}) {
    const auto [from, to] = std::pair(machine(number).port, machine(1).port);
    cluster().network().cut(from, to);
    cluster().timeline().after(22, [=, this] { cluster().network().mend(from, to); });
  }
  run_for(0.9);
  node(3).demand_release(3);
  run_for(0.8);
  node(0).demand_release(3);
  run_until_event("rollback");
  EXPECT_GE(restored_step(), saved);
  run_until([&] { return cluster().alive().size() == 2; });
}

// No working member is left, and the one that is back has the whole save.
TEST_P(Absentees, OneThatIsBackAloneWritesTheSaveBeforeTheJobSuspends) {
  adjust_ = [](Scenario& scenario) { scenario.machines[1].host = 0; };
  begin(2);
  run_for(3 + 0.13 * GetParam());
  refuse(1, Ways::kInward, 5);
  const NodeId put_out = node(1).id();
  const Step saved = node(1).gauges().saved_step;
  run_until([&] { return cluster().member(put_out) == nullptr; });
  node(0).crash();
  run_until([&] { return events("lost").size() == 2; });
  wire::Request request;
  request.mutable_suspend();
  GetParam() % 2 == 0 ? void(client().ask(request)) : node(1).demand_release(120);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(events("checkpoint"), SizeIs(1));
  for (const int number : {0, 1}) start(number);
  run_until([&] { return cluster().record().state() == wire::RUNNING; });
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
  EXPECT_GE(restored_step(), saved);
}

// The coordinator is one of the two, so the recovery is its successor's.
TEST_P(Absentees, OneThatWasLostBeforeTheLastSaveIsNotAwaitedByASuccessor) {
  begin_and_work(7);
  node(6).cut_power();
  run_until_event("rollback");
  run_until_event("saved");
  run_for(3);
  const TileId tile = first_tile_of(0);
  second_holder_of(tile).crash();
  node(0).crash();
  const Seconds lost_at = cluster().now();
  run_until_event("rollback");
  EXPECT_LT(cluster().now() - lost_at, 10 * kTimeout);
}

TEST_P(Absentees, OldCopiesThatComeBackDoNotUndoALaterCheckpoint) {
  begin(2);
  run_for(0.13 * GetParam());
  node(1).pause(60);
  run_for(50);
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  node(0).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
}

// In a drain, a checkpoint brings no save with it.
TEST_P(Absentees, NorDoesASaveThatIsMinutesBehindIt) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(100'000);
    scenario.fabric.chunk_scale *= 10;
  };
  begin(3);
  run_for(200);
  node(2).demand_release(120);
  run_until_event("resize_begin");
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
}

// The layout names a second holder, but the repair has not got so far.
TEST_P(Absentees, ANewCoordinatorWaitsForALeaverThatHasTheOnlyCopies) {
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 80; };
  begin(5);
  run_for(0.13 * GetParam());
  const TileId tile = first_tile_of(0);
  second_holder_of(tile).crash();
  run_until_event("rollback");
  node(0).demand_release(120);
  run_until_event("release_requested");
  cut({0}, {1, 2, 3, 4}, 3 * kTimeout);
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

// The job may make another save of that step, and the node could not tell the two apart.
TEST_P(Absentees, CopiesOfShadowsThatWereNeverCheckedAreNotBroughtBack) {
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 10; };
  begin(3, 1);
  run_for(0.13 * GetParam());
  node(2).demand_release(120);
  start(3);
  run_until([&] { return !node(3).copies().inventory().saves().empty(); });
  // An inventory leaves out the tiles that are unproven.
  const auto holds_a_tile = [&] {
    const auto saves = node(3).copies().inventory().saves();
    return std::ranges::any_of(saves, [&](const wire::Holding& save) {
      return node(3).copies().find_from(protocol::cut_of(save), 0) != nullptr;
    });
  };
  run_until(holds_a_tile);
  require(events("resize_commit").empty(), "the shadows have been checked");
  const NodeId put_out = node(3).id();
  cut({3}, {0, 1, 2}, 3 * kTimeout);
  run_until([&] { return machine(3).process != nullptr && node(3).id() != put_out; });
  EXPECT_FALSE(holds_a_tile());
}

}  // namespace
}  // namespace bellows::sim
