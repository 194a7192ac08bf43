// A deep drain in which one node that stays has a slow link.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

/// With equal links the leavers go in about a minute. The slow one alone would need nearly two.
class SlowSurvivor : public TimedScript {
 protected:
  static constexpr int kNodes = 28;
  static constexpr int kStaying = 8;
  static constexpr int kSlow = 3;

  SlowSurvivor() { checks_last_copy_ = true; }

  void begin_drain(Seconds kernel_s = 0.25) {
    const auto more = [](Scenario& scenario) { scenario.link_rate_known = true; };
    begin_at(
        {.kernel_s = kernel_s, .crossing_s = 0.6, .tiles = 343, .more = more, .is_timed = false},
        kNodes, 0);
    reclaim(kStaying, kNodes);
    asked_at_ = cluster().now();
  }

  void slow_down() { cluster().network().narrow(machine(kSlow).port, 0.4); }

  bool is_redealt() {
    const auto& resizes = cluster().record().resizes();
    return !resizes.empty() && resizes[0].former_target() != 0;
  }

  void require_gone_within(Seconds limit) {
    time_until_gone(kStaying, kNodes);
    const Seconds took = cluster().now() - asked_at_;
    require(took < limit, fmt::format("the leavers went after {:.0f} s", took));
    require(events("exposed").empty(), "they left the save with one copy");
  }

  Seconds asked_at_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowSurvivor, ::testing::Range(1, 4));

TEST_P(SlowSurvivor, OthersTakeItsLastSeeds) {
  begin_drain();
  slow_down();
  require_gone_within(85);
  require(events("resize_abort").empty() && events("rollback").empty(), "the drain began again");
}

TEST_P(SlowSurvivor, AlsoIfSuperstepsAreShort) {
  begin_drain(0.02);
  slow_down();
  require_gone_within(75);
}

TEST_P(SlowSurvivor, OthersFetchItsSecondCopies) {
  begin_drain();
  run_until_event("resize_commit");
  cluster().network().narrow(machine(kSlow).port, 0.1);
  require_gone_within(70);
}

TEST_P(SlowSurvivor, OthersDoNotWaitForItInARecovery) {
  begin_drain();
  slow_down();
  run_for(5);
  node(1).crash();
  require_gone_within(95);
}

TEST_P(SlowSurvivor, ALossAsItsSeedsAreRedealtCostsNoSave) {
  begin_drain();
  slow_down();
  run_until([&] { return is_redealt(); });
  run_for(0.02 * (GetParam() - 1));
  (GetParam() == 1 ? coordinator() : node(GetParam() == 2 ? kSlow : kNodes - 1)).crash();
  run_until_event("rollback");
  require(restored_from() == wire::Restore::MEMORY, "the save was lost");
}

}  // namespace
}  // namespace bellows::sim
