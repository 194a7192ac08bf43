// Nodes are asked for one after another, each before the last has gone.

#include <algorithm>

#include "protocol/core/view.hpp"
#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class Streams : public TimedScript {
 protected:
  static constexpr int kNodes = 16;
  static constexpr Seconds kStep = 2;
  static constexpr Seconds kNotice = 30;

  /// A node's eight tiles take four seconds to cross its link.
  void begin_fleet(int spare_machines, bool is_timed = true) {
    checks_last_copy_ = true;
    begin_at({.kernel_s = kStep / 8, .crossing_s = 0.5, .tiles = 125, .is_timed = is_timed}, kNodes,
             spare_machines);
  }

  void give_notice(int number) {
    node(number).demand_release(kNotice);
    cluster().timeline().after(kNotice, [this, leaver = &node(number)] {
      require(!leaver->alive(), leaver->machine().name + " outstayed its notice");
    });
  }

  /// The oldest but the first two goes, and is replaced two and a half turns later.
  void stream(int first, int last, Seconds gap) {
    for (int turn = first; turn < last; ++turn) {
      give_notice(2 + turn);
      cluster().timeline().after(2.5 * gap, [this, turn] { start(kNodes + turn); });
      run_for(gap);
    }
  }

  void run_until_no_leavers() {
    run_until([&] {
      return std::ranges::none_of(cluster().record().members(), &wire::Member::has_deadline);
    });
    run_for(1);  // For the history.
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Streams, ::testing::Range(1, 4));

TEST_P(Streams, TheJobComputesAndSavesWhileEveryLeaverGoesInTime) {
  constexpr int kTurns = 18;
  constexpr Seconds kGap = 7;
  begin_fleet(kTurns);
  const Step first = cluster().scenario().workload.furthest();
  const auto saves = events("saved").size();
  stream(0, kTurns, kGap);
  // Up to five nodes are leaving, away or not yet at work, and the others then have twelve tiles.
  EXPECT_GE(cluster().scenario().workload.furthest() - first, kTurns * kGap / (1.5 * kStep));
  EXPECT_GE(events("saved").size(), saves + 3);
  run_until_no_leavers();
  EXPECT_THAT(events("released"), SizeIs(kTurns));
  EXPECT_THAT(events("rollback"), IsEmpty());
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(Streams, ARequestAbortsNoDrainAndEachHasItsOwnCommit) {
  begin_fleet(0);
  give_notice(5);
  run_for(3);
  give_notice(9);
  run_until([&] { return cluster().record().resizes_size() > 1; });
  run_until_no_leavers();
  EXPECT_THAT(events("resize_commit"), SizeIs(::testing::Ge(2)));
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

TEST_P(Streams, ANewcomerThatIsAskedForLateInADrainFinishesItFirst) {
  checks_last_copy_ = true;
  begin_at({.kernel_s = kStep / 8, .crossing_s = 3, .tiles = 125, .is_timed = false}, kNodes, 1);
  node(5).demand_release(60);
  start(kNodes);
  run_for(22);
  ASSERT_FALSE(works(kNodes));
  const auto aborts = events("resize_abort").size();
  node(kNodes).demand_release(120);
  run_until_no_leavers();
  EXPECT_THAT(events("released"), ::testing::ElementsAre("n5", "n16"));
  EXPECT_THAT(events("resize_abort"), SizeIs(aborts));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Streams, TheSaveUnderWayIsKeptThoughOneOfItsOwnersGoes) {
  begin_fleet(0, false);
  give_notice(9);  // A lone request would have the save given up.
  run_until_no_leavers();
  run_until([&] { return coordinator().copies().inventory().saves_size() == 1; });
  const auto saves = events("saved").size();
  run_until([&] { return coordinator().copies().inventory().saves_size() == 2; });
  const Step step = coordinator().copies().inventory().saves(1).step();
  give_notice(5);
  run_until([&] { return events("saved").size() > saves; });
  const auto last_save = [&] {
    const auto history = cluster().whole_history();
    return std::ranges::find(history.rbegin(), history.rend(), "saved", &wire::Event::event)
        ->step();
  };
  EXPECT_EQ(last_save(), step);
  run_until_no_leavers();
  const Step saved = last_save();
  node(7).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_step(), saved);
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

// Its copies are in no layout, and it must count as a holder all the same.
TEST_P(Streams, ACrashInMidStreamGoesBackToTheLastSaveInMemory) {
  begin_fleet(8, false);
  stream(0, 5 + GetParam(), 7);
  run_until([&, gone = events("released").size()] { return events("released").size() > gone; });
  node(kNodes - 1).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  run_until_no_leavers();
  EXPECT_THAT(events("rollback"), SizeIs(1));
}

}  // namespace
}  // namespace bellows::sim
