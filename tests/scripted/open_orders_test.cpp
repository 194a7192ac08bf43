// Stretches in which the owners make the decisions.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class OpenOrders : public TimedScript {
 protected:
  /// Every superstep reduces, and takes about 2 ms.
  void begin_quickly(std::uint32_t threads = 1, std::function<void(Scenario&)> more = nullptr) {
    const auto site = [=](Scenario& scenario) {
      scenario.has_channels = true;
      scenario.settings.clear_save_every();
      scenario.fabric.latency = 5e-5;
      if (more) more(scenario);
    };
    begin_at({.kernel_s = 2e-4,
              .crossing_s = 1e-4,
              .threads = threads,
              .tiles = 18,
              .more = site,
              .is_timed = false},
             5, 1);
    run_until([&] { return order_.open_until() > order_.cursor().step() + 8; });
  }

  /// Of the next so many supersteps.
  std::size_t boundaries_in(Step steps) {
    cursors_.clear();
    run_until([&, end = order_.cursor().step() + steps] { return order_.cursor().step() >= end; });
    return cursors_.size();
  }

  void on_message(const wire::Message& sent) override {
    if (!sent.order().has_cursor() || std::pair(sent.order().term(), sent.order().serial()) <
                                          std::pair(order_.term(), order_.serial()))
      return;
    order_ = sent.order();
    cursors_.insert(order_.cursor().step());
  }

  wire::Order order_;
  std::set<Step> cursors_;
  bool misjudges_ = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, OpenOrders, ::testing::Values(1, 2, 3));

TEST_P(OpenOrders, MostSuperstepsDoWithoutTheCoordinator) {
  begin_quickly(GetParam());
  EXPECT_LT(boundaries_in(1000), 200);
}

TEST_P(OpenOrders, ALoopThatKillsEveryOwnerTakesNoSaveThatWasReported) {
  begin_quickly();
  run_for(2 * GetParam());
  run_until([&] { return order_.open_until() > 0; });
  const Step promised = order_.saved_step();
  ASSERT_GT(promised, 0U);
  for (Process* process : cluster().alive()) process->crash();
  for (const int number : {0, 1}) start(number);
  run_until_event("rollback");
  EXPECT_GE(restored_step(), promised);
}

TEST_P(OpenOrders, ARollbackReportsNoSaveFromMemoryWhileOwnersMayStillBeInTheLoop) {
  begin_quickly();
  run_until([&] { return order_.open_until() > 0 && order_.kept().step() > order_.saved_step(); });
  const Step horizon = order_.open_until();
  node(GetParam() - 1).crash();
  run_until_event("rollback");
  run_until([&] {
    require(order_.saved_step() <= order_.checkpoint_step(), "a save was reported from memory");
    return order_.cursor().step() >= horizon;
  });
}

TEST_P(OpenOrders, TheyNeedNoChannels) {
  begin_quickly(1, [](Scenario& scenario) { scenario.has_channels = false; });
  EXPECT_LT(boundaries_in(1000), 250);
}

TEST_P(OpenOrders, SavesGoOnThoughEachStretchEndsEarly) {
  begin_quickly(1, [](Scenario& scenario) { scenario.workload.snapshot_every(37); });
  const Step step = order_.cursor().step();
  run_until([&] { return node(0).gauges().saved_step > step; });
}

TEST_P(OpenOrders, NoBodyIsAbandonedAtRest) {
  const auto site = [](Scenario& scenario) { scenario.workload.snapshot_every(37); };
  begin_quickly(GetParam(), site);
  boundaries_in(2000);
  EXPECT_LE(cluster().scenario().workload.unfinished_bodies(), 5);
}

TEST_P(OpenOrders, AnIterationMayHaveChapters) {
  begin_quickly(1, [](Scenario& scenario) {
    scenario.workload = Workload::with_probes(scenario.kernel_s.size(), 400);
    *scenario.settings.mutable_schema() = scenario.workload.schema();
  });
  EXPECT_LT(boundaries_in(2000), 400);
  EXPECT_LE(cluster().scenario().workload.unfinished_bodies(), 5);
}

TEST_P(OpenOrders, OneThatHasGrownLongEndsWithItsNextVote) {
  begin_quickly();
  std::ranges::fill(cluster().scenario().kernel_s, 1);
  const Step furthest = cluster().scenario().workload.furthest();
  run_until([&, step = order_.cursor().step()] { return order_.cursor().step() != step; });
  EXPECT_LE(order_.cursor().step(), furthest + 2);
}

TEST_P(OpenOrders, AReleaseNeedsNoRollback) {
  begin_quickly(2);
  const int leaver = 2 * (GetParam() - 1);  // The first is the coordinator.
  reclaim(leaver, leaver + 1);
  EXPECT_LT(time_until_gone(leaver, leaver + 1), 5);
  run_until([&] { return order_.open_until() > 0; });
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(OpenOrders, ABrokenChannelNeedsNoRollback) {
  begin_quickly();
  cut({1}, {2, 3}, 1.5);
  boundaries_in(2000);
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(OpenOrders, AnOwnerThatDecidesOtherwiseCostsARollbackAndNotTheAnswer) {
  prepare_ = [this] { machine(GetParam()).misjudges = [this] { return misjudges_; }; };
  begin_quickly();
  misjudges_ = true;
  run_until_event("rollback");
  EXPECT_THAT(warnings(), Contains(HasSubstr("decided differently on two nodes")));
  run_until_event("step");
  EXPECT_GE(boundaries_in(100), 100);
  EXPECT_EQ(events("rollback").size(), 1);
}

}  // namespace
}  // namespace bellows::sim
