// Faults of links that are still dealt with wrongly.
#include "scripted/script.hpp"

namespace bellows::sim {
namespace {

class OpenLinkBugs : public Script {};
INSTANTIATE_TEST_SUITE_P(Seeds, OpenLinkBugs, ::testing::Values(1));

TEST_P(OpenLinkBugs, AFirewallThatRefusesForAMomentCostsNoNode) {
  expect_to_fail("a-refused-node-is-lost-at-once.md", "a living node was lost");
  begin(5);
  refuse(3, Ways::kBoth, kTimeout / 2);
  run_for(3 * kTimeout);
  require(events("lost").empty(), "a living node was lost");
}

TEST_P(OpenLinkBugs, ALinkThatBarelyCarriesHeartbeatsIsFoundSoon) {
  expect_to_fail("a-link-that-barely-works-is-not-found.md", "still held the job");
  adjust_ = [](Scenario& scenario) { scenario.fabric.face_scale = 100; };
  begin(24);
  cluster().network().crawl(machine(23).port, 2000);
  run_for(15 * kTimeout);
  require(!events("lost").empty(), "the link still held the job after 15 failure timeouts");
}

}  // namespace
}  // namespace bellows::sim
