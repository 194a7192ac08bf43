#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/check.hpp"
#include "node/metrics.hpp"
#include "node/trace.hpp"
#include "store/disk/posix_disk.hpp"
#include "support/temp_folder.hpp"

namespace bellows::node {
namespace {

using nlohmann::json;

std::map<std::string, std::vector<json>> spans_by_track(const std::filesystem::path& path) {
  std::map<int, std::string> names;
  std::map<std::string, std::vector<json>> tracks;
  for (const json& event : json::parse(std::ifstream(path))) {
    if (event["name"] == "thread_name") names[event["tid"]] = event["args"]["name"];
    if (event["ph"] == "X") tracks[names.at(event["tid"])].push_back(event);
  }
  return tracks;
}

TEST(Trace, ComputeHaloAndBulkHaveTracksOfTheirOwn) {
  const testing::TempFolder folder;
  const auto path = folder.path() / "trace.json";
  Trace trace(path, "a \"node\"");
  trace.task("compute 0", "step", 7, 10.0, 10.5);
  trace.flush();
  EXPECT_EQ(spans_by_track(path).size(), 1U);
  for (const Seconds at : {11.0, 11.001, 12.0}) {
    trace.message(wire::Lane::kBulk, Trace::Direction::kIn, 100, at);
  }
  trace.message(wire::Lane::kHalo, Trace::Direction::kOut, 5, 11.0);
  trace.flush();

  auto tracks = spans_by_track(path);
  ASSERT_EQ(tracks.size(), 3U);
  EXPECT_EQ(tracks["compute 0"].at(0)["args"]["tile"], 7);
  EXPECT_NEAR(tracks["compute 0"].at(0)["dur"], 500'000, 1);
  ASSERT_EQ(tracks["bulk in"].size(), 2U);
  EXPECT_EQ(tracks["bulk in"][0]["args"]["bytes"], 200);
  EXPECT_EQ(tracks["halo out"].size(), 1U);
}

TEST(Trace, StopsAtItsLimitAndStaysWhole) {
  const testing::TempFolder folder;
  const auto path = folder.path() / "trace.json";
  Trace trace(path, "node", 10'000);
  for (int n = 0; n < 1000; ++n) {
    trace.task("compute 0", "step", n, n, n + 0.5);
    if (n % 10 == 0) trace.flush();
  }
  EXPECT_LE(std::filesystem::file_size(path), 10'000U);
  EXPECT_GT(spans_by_track(path)["compute 0"].size(), 50U);
}

TEST(Metrics, PassPromtool) {
  const testing::TempFolder folder;
  const std::string path = folder.path() / "node.prom";
  Metrics metrics(path, "job", "a \"node\"");
  protocol::NodeGauges gauges{.step = 12, .tiles = 3};
  gauges.sent.set_seed_bytes(99);
  wire::PhaseStatus phase;
  phase.set_name(R"(a "quoted" \ name)");
  metrics.update(gauges, {phase}, {}, store::Shelf(store::posix_disk(folder.path()), 1000));
  ASSERT_TRUE(metrics.flush());

  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  EXPECT_THAT(text.str(), ::testing::ContainsRegex("bellows_step\\{[^}]*\\} 12\n"));
  EXPECT_THAT(text.str(), ::testing::HasSubstr("purpose=\"seed\"} 99\n"));
  EXPECT_EQ(std::system(fmt::format("promtool check metrics < '{}'", path).c_str()), 0);
}

TEST(Metrics, ABadTargetIsRefused) {
  EXPECT_THROW(Metrics("/absent/folder/node.prom", "job", "node"), Error);
  EXPECT_THROW(Metrics("192.0.2.77:9100", "job", "node"), Error);
}

}  // namespace
}  // namespace bellows::node
