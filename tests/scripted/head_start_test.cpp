// A doubling that is nearly ready at a boundary does not wait for the next one.

#include "script.hpp"

namespace bellows::sim {
namespace {

class Stopwatch : public Watcher {
 public:
  explicit Stopwatch(Cluster& cluster) : cluster_(cluster) {}

  void on_message(const wire::Message& sent) override {
    has_seen_head_start |= sent.order().has_head_start();
  }
  void on_superstep(Step /*ended*/) override {
    if (last_end > 0) longest_step = std::max(longest_step, cluster_.now() - last_end);
    last_end = cluster_.now();
  }

  bool has_seen_head_start = false;
  Seconds last_end = 0;
  Seconds longest_step = 0;

 private:
  Cluster& cluster_;
};

/// Four nodes become eight. A superstep takes 4 s before that, and so do a newcomer's seeds.
class HeadStart : public Script {
 protected:
  /// Undisturbed ones take up to 4.2 s. An idle wait would add 1.5.
  static constexpr Seconds kLongestStep = 4.4;

  void double_at(Seconds into_superstep) {
    adjust_ = [](Scenario& scenario) {
      std::ranges::fill(scenario.kernel_s, 0.25);
      scenario.settings.set_save_every(100);
      scenario.fabric.chunk_scale *= 10;
      for (MachineSpec& spec : scenario.machines) spec.threads = 1;
    };
    begin(4, 4);
    cluster().add(watch_.emplace(cluster()));
    run_until([&] { return watch_->last_end > 0; });
    run_for(into_superstep);
    for (int number = 4; number < 8; ++number) start(number);
  }

  void run_into_head_start() {
    double_at(3.5);
    run_until([&] { return watch_->has_seen_head_start; });
  }

  std::optional<Stopwatch> watch_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HeadStart, ::testing::Range(1, 9));

TEST_P(HeadStart, NoMomentOfTheGrantCostsAWholeSuperstep) {
  double_at(0.5 * GetParam());
  run_until_event("resize_commit");
  const Seconds committed = cluster().now();
  run_until([&] { return works(4); });
  EXPECT_LT(cluster().now() - committed, 3);
  run_for(5);
  EXPECT_LT(watch_->longest_step, kLongestStep);
}

TEST_P(HeadStart, ANewcomerThatDiesOrHangsInItCausesNoStall) {
  run_into_head_start();
  GetParam() % 2 == 0 ? node(5).crash() : node(5).pause(3);
  run_until([&] { return works(4); });
  EXPECT_LT(watch_->longest_step, kLongestStep);
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(HeadStart, AnyNodeMayBeReclaimedInIt) {
  run_into_head_start();
  const int leaver = GetParam() - 1;
  node(leaver).demand_release(120);
  run_until([&] { return machine(leaver).process == nullptr; });
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(HeadStart, ALossInItRollsBackOnce) {
  run_into_head_start();
  run_for(0.1 * GetParam());
  node(GetParam() % 4).crash();
  run_until_event("rollback");
  run_until([&] { return works(4); });
  EXPECT_THAT(events("rollback"), ::testing::SizeIs(1));
}

}  // namespace
}  // namespace bellows::sim
