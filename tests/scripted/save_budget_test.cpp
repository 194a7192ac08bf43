// How often a job saves when it is not told.

#include "script.hpp"

namespace bellows::sim {
namespace {

class Budget : public Script {
 protected:
  /// Supersteps take half a second. Each save makes one node's kernel take so much longer.
  Seconds interval_when_a_save_costs(Seconds cost, double percent) {
    adjust_ = [percent](Scenario& scenario) {
      scenario.fabric.queue = 1e-4;  // So that a save holds up no face.
      scenario.settings.clear_save_every();
      scenario.settings.set_save_budget_percent(percent);
    };
    begin(4);
    cluster().add(burden_.emplace(machine(1), cost));
    Seconds interval = 0;
    for (int save = 0; save < 6; ++save) {
      const Seconds since = cluster().now();
      const auto seen = events("saved").size();
      for (int waited = 0; waited < 400 && events("saved").size() == seen; ++waited) run_for(1);
      interval = cluster().now() - since;
    }
    return interval;
  }

  /// A tile takes so long to cross, and the job saves as seldom as it may. A node is asked back
  /// just before a save would be done. Gives the most work that was at risk until the next.
  Seconds at_risk_in_a_drain(Seconds crossing_s) {
    adjust_ = [=](Scenario& scenario) {
      scenario.fabric.chunk_scale *= crossing_s / 0.05;
      scenario.kernel_s.assign(scenario.kernel_s.size(), 0.1);
      scenario.settings.clear_save_every();
      scenario.settings.set_save_budget_percent(1e-9);
      scenario.settings.set_failure_timeout_s(15);
    };
    begin(4);
    run_until_event("saved");
    const Seconds since = cluster().now();
    run_until_event("saved");
    run_for(cluster().now() - since - 8 * GetParam());
    node(3).demand_release(120);
    run_until([&] { return machine(3).process == nullptr; });
    run_for(60);
    std::map<Step, Seconds> ended_at;
    std::optional<Step> saved;
    Seconds most = 0;
    for (const auto& event : cluster().whole_history()) {
      if (event.event() == "step") ended_at[event.step()] = event.t();
      if (event.event() != "saved") continue;
      if (saved) most = std::max(most, event.t() - ended_at.at(*saved));
      saved = event.step();
    }
    return most;
  }

 private:
  struct Burden : sim::Watcher {
    Burden(Machine& slowed, Seconds by) : machine(slowed), cost(by) {}
    void on_message(const wire::Message& message) override {
      const auto save = message.order().next().cut();
      if (save > last_save) machine.next_kernel_delay = cost;
      last_save = std::max(last_save, save);
    }

    Machine& machine;
    Seconds cost;
    std::uint64_t last_save = 0;
  };
  std::optional<Burden> burden_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Budget, ::testing::Range(1, 3));

TEST_P(Budget, FreeSavesAreFrequent) {
  EXPECT_LT(interval_when_a_save_costs(0, 0), 5);
}

TEST_P(Budget, CostlyOnesTakeTwoPercentOfTheTime) {
  EXPECT_NEAR(interval_when_a_save_costs(1, 0), 50, 6);
}

TEST_P(Budget, OrWhatTheJobAllows) {
  EXPECT_NEAR(interval_when_a_save_costs(1, 10), 10, 2);
}

TEST_P(Budget, ButNoMoreThanThreeMinutesOfWorkAreAtRisk) {
  EXPECT_NEAR(interval_when_a_save_costs(3, 0.5), 175, 5);
}

// A save takes about 22 s, and the drain 50.
TEST_P(Budget, NorWhenADrainDisplacesASave) {
  EXPECT_LT(at_risk_in_a_drain(1), 180);
}

// A save takes about 65 s, and the drain nearly all of its 120.
TEST_P(Budget, NorOnLinksWhereADrainNeedsAllItsTime) {
  // The save under way goes on beside this drain, which is enough at some moments of the request.
  if (GetParam() == 1) expect_to_fail("no-saves-on-thin-links.md", "were at risk");
  require(at_risk_in_a_drain(3) < 180, "more than three minutes were at risk");
}

// Every 20 s a newcomer takes the place of one whose seeds are still crossing, so no link rests.
TEST_P(Budget, GrowsInARowDoNotKeepASaveFromFinishing) {
  constexpr int kNewcomers = 20;
  adjust_ = [](Scenario& scenario) {
    scenario.fabric.chunk_scale *= 25;
    scenario.settings.clear_save_every();
  };
  begin(2, kNewcomers);
  Seconds longest = 0;
  Seconds saved_at = cluster().now();
  auto saves = events("saved").size();
  for (int second = 0; second < 20 * kNewcomers; ++second) {
    if (second % 20 == 0) start(2 + second / 20);
    if (second % 20 == 0 && second > 0) node(1 + second / 20).demand_release(120);
    run_for(1);
    longest = std::max(longest, cluster().now() - saved_at);
    const auto before = std::exchange(saves, events("saved").size());
    if (saves != before) saved_at = cluster().now();
  }
  EXPECT_LT(longest, 180);
}

}  // namespace
}  // namespace bellows::sim
