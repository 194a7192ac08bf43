// What a recovery asks of the coordinator, where the members are hundreds.

#include <set>

#include "script.hpp"

namespace bellows::sim {
namespace {

/// Each of these has cost the coordinator a connection.
struct Pinged : Watcher {
  void on_delivery(NodeId from, const Process& to, const wire::Message& message) override {
    if (from == by && message.has_ping()) nodes.insert(to.id());
  }

  NodeId by = 0;
  std::set<NodeId> nodes;
};

class LargeRecovery : public Script {
 protected:
  static constexpr int kNodes = 256;

  void begin_job() {
    adjust_ = [](Scenario& scenario) {
      scenario.workload = Workload(343);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.kernel_s.assign(scenario.workload.engine().tiling().tile_count(), 0.5);
    };
    begin(kNodes);
    pinged_.by = coordinator().id();
    cluster().add(pinged_);
  }

  Pinged pinged_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeRecovery, ::testing::Values(1));

TEST_P(LargeRecovery, DoesNotCallEveryMemberWhoseReportIsLate) {
  begin_job();
  std::vector<int> children;
  const protocol::View view(cluster().record());
  for (int number = 1; number < kNodes; ++number) {
    if (view.parent(node(number).id()) == pinged_.by) children.push_back(number);
  }
  node(children.back()).crash();
  children.pop_back();
  run_until([&] { return is_taking_stock(); });
  for (const int number : children) node(number).pause(0.4 * kTimeout);
  run_until_event("rollback");
  EXPECT_EQ(events("lost").size(), 1);
  EXPECT_LT(pinged_.nodes.size(), kNodes * 3 / 4);
}

}  // namespace
}  // namespace bellows::sim
