#include "scale/story.hpp"

#include <array>
#include <cmath>

#include "scale/director.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

std::vector<MachineSpec> make_machines(const Story& story) {
  // Enough to meet every level of the tree, and both old nodes and new.
  constexpr std::uint32_t kTimedEvery = 100;
  auto count = static_cast<std::uint32_t>(story.nodes);
  for (const Act& act : story.acts) count += act.grant;
  const auto reader = std::make_shared<protocol::NewsReader>();
  std::vector<MachineSpec> machines;
  for (std::uint32_t index = 0; index < count; ++index) {
    const bool timed = index < 3 || index % kTimedEvery == 0;
    machines.push_back({.host = index, .news_reader = timed ? nullptr : reader, .timed = timed});
  }
  return machines;
}

/// The simulated tiles are tiny. On the wire they weigh what cubes of the benchmark's cells would.
Fabric make_fabric(const Story& story, const grid::Engine& engine) {
  constexpr double kPayloadShare = 1448.0 / 1514;
  constexpr double kCellBytes = 20;
  constexpr double kHaloBytes = 16;  // One field of floats, four deep.
  const double tile_bytes = story.state_bytes / engine.tiling().tile_count();
  const double face_bytes = kHaloBytes * std::pow(tile_bytes / kCellBytes, 2.0 / 3);

  Fabric fabric;
  fabric.latency = story.latency_s;
  fabric.link_bytes_per_s = story.link_mbit * 125'000 * kPayloadShare;
  fabric.queue = 0.005;  // What the bulk lane's window aims for.
  fabric.chunk_scale = tile_bytes / static_cast<double>(engine.packed_bytes(0));
  fabric.face_scale = face_bytes / static_cast<double>(engine.start(0)->faces()[0].cells->size());
  return fabric;
}

Scenario make_scenario(const Story& story) {
  constexpr double kCopyBytesPerS = 20e9;  // The one simulated thread stands for all of a node's.
  Scenario scenario{.workload = Workload(story.tiles), .machines = make_machines(story)};
  const TileId tiles = scenario.workload.engine().tiling().tile_count();
  scenario.settings.set_job_id("simulated");
  scenario.settings.set_binary_hash(1);
  scenario.settings.set_nodes(story.nodes);
  scenario.settings.set_move_by(kWaysToMove.at(story.move_by));
  scenario.settings.set_failure_timeout_s(10);
  if (story.save_every > 0) scenario.settings.set_save_every(story.save_every);
  *scenario.settings.mutable_schema() = scenario.workload.schema();
  scenario.fabric = make_fabric(story, scenario.workload.engine());
  scenario.kernel_s.assign(tiles, story.superstep_s * story.nodes / tiles);
  scenario.memory_bytes = scenario.shelf_bytes = std::uint64_t{1} << 32;
  scenario.ledger_latency = 0.01;
  scenario.disk_latency = 0.005;
  scenario.plan_s = story.plan_s;
  scenario.copy_s = story.state_bytes / tiles / kCopyBytesPerS;
  return scenario;
}

}  // namespace

nlohmann::json play(const Story& story) {
  Cluster cluster(1, [&](Random&) { return make_scenario(story); }, Verbosity::kQuiet);
  Director director(cluster, story);
  const std::array checks{check_answer(cluster), check_saves(cluster)};
  for (const auto& check : checks) cluster.add(*check);

  const auto over = [&] { return cluster.finished() && cluster.alive().empty(); };
  while (cluster.failure().empty() && !over()) cluster.timeline().step();
  if (cluster.failure().empty()) cluster.tell(&Watcher::on_end, cluster.whole_history());

  auto figures = director.figures();
  figures["story"] = story;
  figures["story"]["tiles"] = cluster.scenario().kernel_s.size();
  figures["failure"] = cluster.failure();
  return figures;
}

}  // namespace bellows::sim
