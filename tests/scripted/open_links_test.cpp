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

// 20 kB/s, at which one node's own link is found within five failure timeouts.
TEST_P(OpenLinkBugs, ARacksUplinkThatCrawlsIsFound) {
  expect_to_fail("a-crawling-path-is-not-found.md", "still held the job");
  adjust_ = [](Scenario& scenario) {
    scenario.fabric.face_scale = 100;
    scenario.fabric.queue = 1.5;
  };
  begin(6, 0, 3);
  cluster().network().share_uplink(1, 0, 20'000 / cluster().scenario().fabric.uplink_bytes_per_s);
  const auto steps = events("step").size();
  run_for(15 * kTimeout);
  require(!events("lost").empty() || events("step").size() > steps + 30,
          "the uplink still held the job after 15 failure timeouts");
}

TEST_P(OpenLinkBugs, APartitionThatTheCoordinatorBridgesHoldsTheJobNoLongerThanAWholeOne) {
  expect_to_fail("a-bridged-partition-holds-the-job.md", "the job stands");
  begin(20);
  cut({1, 2, 3, 4, 5, 6, 7}, {8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}, 200);
  run_for(10);
  const auto steps = events("step").size();
  run_for(100);
  require(events("step").size() > steps, "the job stands");
}

}  // namespace
}  // namespace bellows::sim
