// Faults in the last moments of a doubling, while saves cross the same links.

#include "script.hpp"

namespace bellows::sim {
namespace {

class Timekeeper : public Watcher {
 public:
  explicit Timekeeper(Cluster& cluster) : cluster_(cluster) {}

  void on_superstep(Step /*ended*/) override {
    if (last_end > 0) longest_step = std::max(longest_step, cluster_.now() - last_end);
    last_end = cluster_.now();
  }

  Seconds last_end = 0;
  Seconds longest_step = 0;

 private:
  Cluster& cluster_;
};

/// Four nodes become eight. A superstep takes 4 s before that, and so do a newcomer's seeds. Odd
/// seeds save as often as the job likes, and even ones after every superstep.
class DoublingAmidSaves : public Script {
 protected:
  /// Undisturbed ones take up to 4.2 s.
  static constexpr Seconds kLongestStep = 4.4;

  void double_at(Seconds into_superstep) {
    adjust_ = [](Scenario& scenario) {
      std::ranges::fill(scenario.kernel_s, 0.25);
      if (GetParam() % 2 == 0) scenario.settings.set_save_every(1);
      scenario.fabric.chunk_scale *= 10;
      for (MachineSpec& spec : scenario.machines) spec.threads = 1;
    };
    begin(4, 4);
    cluster().add(watch_.emplace(cluster()));
    run_until([&] { return watch_->last_end > 0; });
    run_for(into_superstep);
    for (int number = 4; number < 8; ++number) start(number);
  }

  /// Until about the first boundary that the doubling meets, when it has yet to commit.
  void run_to_the_boundary() {
    double_at(2.4);
    const Seconds began = watch_->last_end;
    run_until([&] { return watch_->last_end > began; });
    run_for(0.5 * (GetParam() - 1));
    ASSERT_THAT(events("resize_begin"), ::testing::Not(::testing::IsEmpty()));
    ASSERT_THAT(events("resize_commit"), ::testing::IsEmpty());
  }

  void expect_another_save() {
    const auto saves = events("saved").size();
    run_until([&] { return events("saved").size() > saves; });
  }

  std::optional<Timekeeper> watch_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DoublingAmidSaves, ::testing::Range(1, 9));

TEST_P(DoublingAmidSaves, NoMomentOfTheGrantStallsTheJob) {
  double_at(0.5 * GetParam());
  run_until([&] { return works(4); });
  run_for(5);
  EXPECT_LT(watch_->longest_step, kLongestStep);
  expect_another_save();
}

TEST_P(DoublingAmidSaves, ANewcomerThatDiesOrHangsCausesNoStall) {
  run_to_the_boundary();
  GetParam() % 4 < 2 ? node(5).crash() : node(5).pause(3);
  run_until([&] { return works(4); });
  EXPECT_LT(watch_->longest_step, kLongestStep);
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
  expect_another_save();
}

TEST_P(DoublingAmidSaves, AnyNodeMayBeReclaimed) {
  run_to_the_boundary();
  const int leaver = GetParam() - 1;
  node(leaver).demand_release(120);
  run_until([&] { return machine(leaver).process == nullptr; });
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(DoublingAmidSaves, ALossRollsBackOnce) {
  run_to_the_boundary();
  node(GetParam() % 4).crash();
  run_until_event("rollback");
  run_until([&] { return works(4); });
  EXPECT_THAT(events("rollback"), ::testing::SizeIs(1));
}

}  // namespace
}  // namespace bellows::sim
