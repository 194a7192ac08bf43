// Open bugs in which the history tells of something late, or not at all.

#include "protocol/core/view.hpp"
#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class LateReports : public TimedScript {
 protected:
  bool is_gone(int number) { return machine(number).process == nullptr; }
  void hang_mount_of(int number) {
    machine(number).mount = {
        .kind = MountHealth::kHangs, .hangs_until = 1e5, .hangs_history = true};
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateReports, ::testing::Values(1));

TEST_P(LateReports, SavesAreReportedThoughTheCoordinatorsMountHangs) {
  expect_to_fail("a-stuck-coordinator-reports-late.md", "no save was reported");
  begin(4);
  hang_mount_of(0);
  run_for(2);
  const Seconds began = cluster().now();
  run_until_event("saved");
  const Seconds took = cluster().now() - began;
  require(took < 10, fmt::format("no save was reported for {:.0f} s", took));
}

TEST_P(LateReports, AReleaseIsReportedThoughTheCoordinatorIsPausedAsItGrantsIt) {
  expect_to_fail("a-stuck-coordinator-reports-late.md", "after the exit");
  begin(4);
  const NodeId leaver = node(3).id();
  reclaim(3, 4);
  run_until([&] { return protocol::find_member(cluster().record(), leaver) == nullptr; });
  node(0).pause(7);
  run_until([&] { return is_gone(3); });
  const Seconds went_at = cluster().now();
  run_until([&] { return !events("released").empty(); });
  const Seconds took = cluster().now() - went_at;
  require(took < 2, fmt::format("the release was reported {:.1f} s after the exit", took));
}

TEST_P(LateReports, ASickNodeIsNamedThoughTheJobIsSuspendedBeforeItsTrial) {
  expect_to_fail("a-sick-node-can-go-unnamed.md", "not named");
  begin(4);
  node(1).ail(Ailment::kCrash);
  run_until([&] { return is_gone(1); });
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  for (const int number : {0, 2, 3}) start(number);
  run_for(125);
  require(events("sick") == Names{machine(1).name}, "the node was not named");
}

TEST_P(LateReports, ANodeThatIsFencedOffWhileItsMountHangsIsNamed) {
  expect_to_fail("a-sick-node-can-go-unnamed.md", "not named");
  begin(4);
  node(2).pause(5 * kTimeout);
  hang_mount_of(2);
  run_for(5 * kTimeout + 140);
  require(is_gone(2), "the node kept its machine");
  require(events("sick") == Names{machine(2).name}, "the node was not named");
}

}  // namespace
}  // namespace bellows::sim
