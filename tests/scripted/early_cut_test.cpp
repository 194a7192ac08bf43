// Losses that come node by node, after a recovery from a deep drain's early cut.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class EarlyCut : public TimedScript {
 protected:
  static constexpr int kNodes = 18;
  static constexpr int kStaying = 5;

  EarlyCut() { checks_last_copy_ = true; }

  /// Runs until the record has named the cut for a while, and seeds are still crossing.
  void begin_drain(Seconds wait_s, const std::function<void(int, MachineSpec&)>& place) {
    const auto more = [=](Scenario& scenario) {
      scenario.link_rate_known = true;
      for (int number = 0; number < kNodes; ++number) place(number, scenario.machines[number]);
    };
    begin_at({.kernel_s = 0.25, .crossing_s = 0.6, .tiles = 216, .more = more, .is_timed = false},
             kNodes, 0);
    reclaim(kStaying, kNodes);
    run_until([&] { return cluster().record().early_cut() != 0; });
    run_for(wait_s);
  }

  /// The last machine goes first, and the others a second after the job has recovered from that.
  void lose_node_by_node(const std::function<bool(const MachineSpec&)>& is_hit) {
    node(kNodes - 1).crash();
    run_until_event("rollback");
    run_for(1);
    for (int number = 0; number < kNodes - 1; ++number) {
      if (is_hit(machine(number).spec) && machine(number).process != nullptr) node(number).crash();
    }
    run_until_event("rollback");
    require(restored_from() == wire::Restore::MEMORY, "the save was lost");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, EarlyCut, ::testing::Range(1, 4));

TEST_P(EarlyCut, ARackThatDiesNodeByNodeCostsNoSave) {
  begin_drain(14, [](int number, MachineSpec& spec) { spec.rack = number % 3; });
  lose_node_by_node([](const MachineSpec& spec) { return spec.rack == (kNodes - 1) % 3; });
}

TEST_P(EarlyCut, NorDoesAHost) {
  begin_drain(6, [](int number, MachineSpec& spec) {
    if (number >= kStaying) spec.host = kStaying + number % 3;
  });
  const auto host = machine(kNodes - 1).spec.host;
  lose_node_by_node([&](const MachineSpec& spec) { return spec.host == host; });
}

TEST_P(EarlyCut, NorDoPreemptibleNodesThatAreTakenOneAfterAnother) {
  begin_drain(4 + 0.5 * GetParam(),
              [](int number, MachineSpec& spec) { spec.preemptible = number >= kStaying; });
  lose_node_by_node([](const MachineSpec& spec) { return spec.preemptible; });
}

}  // namespace
}  // namespace bellows::sim
