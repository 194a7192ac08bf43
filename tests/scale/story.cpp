#include "scale/story.hpp"

#include <array>
#include <cmath>
#include <numeric>

#include "scale/director.hpp"
#include "scale/fleet.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

std::vector<MachineSpec> make_machines(const Story& story) {
  // Enough to meet every level of the tree, and both old nodes and new.
  constexpr std::uint32_t kTimedEvery = 100;
  auto count = static_cast<std::uint32_t>(story.nodes);
  for (const Act& act : story.acts) count += act.grant;
  count += Fleet::replacements(story.stream);
  const auto reader = std::make_shared<protocol::NewsReader>();
  std::vector<MachineSpec> machines;
  for (std::uint32_t index = 0; index < count; ++index) {
    const bool timed = index < 3 || index % kTimedEvery == 0;
    const std::uint32_t rack = story.oversubscription > 0 ? index / story.rack_nodes : 0;
    machines.push_back({.host = index / story.host_nodes,
                        .rack = rack,
                        .preemptible = story.stream.lasts_s > 0 &&
                                       std::cmp_greater_equal(index, story.stream.stable),
                        .news_reader = timed ? nullptr : reader,
                        .timed = timed});
  }
  return machines;
}

/// The simulated tiles are tiny. On the wire they weigh what cubes of the benchmark's cells would.
Fabric make_fabric(const Story& story, const grid::Engine& engine) {
  constexpr double kPayloadShare = 1448.0 / 1514;
  constexpr double kCellBytes = 20;

  const double tile_bytes = story.state_bytes / engine.tiling().tile_count();
  const double face_bytes = story.halo_bytes * std::pow(tile_bytes / kCellBytes, 2.0 / 3);

  Fabric fabric;
  fabric.latency = story.latency_s;
  fabric.handshake = story.handshake_s;
  fabric.link_bytes_per_s = story.link_mbit * 125'000 * kPayloadShare;
  if (story.oversubscription > 0) {
    fabric.uplink_bytes_per_s = fabric.link_bytes_per_s * story.rack_nodes / story.oversubscription;
  }
  if (story.host_nodes > 1) {
    fabric.uplink_bytes_per_s = fabric.link_bytes_per_s *= story.host_nodes;
    fabric.is_uplink_per_host = true;
  }
  fabric.queue = 0.005;  // What the bulk lane's window aims for.
  fabric.chunk_scale = tile_bytes / static_cast<double>(engine.packed_bytes(0));
  fabric.face_scale = face_bytes / static_cast<double>(engine.start(0)->faces()[0].cells->size());
  return fabric;
}

/// The regions are the benchmark's: cubes with a fifth of the grid's side.
double skewed_weight(const std::array<double, 3>& at) {
  constexpr std::array<std::pair<std::array<double, 3>, double>, 3> kRegions{
      {{{0.1, 0.15, 0.1}, 10}, {{0.6, 0.3, 0.45}, 20}, {{0.3, 0.7, 0.7}, 40}}};
  for (const auto& [lower, weight] : kRegions) {
    const auto is_inside = [&](int d) { return at[d] >= lower[d] && at[d] < lower[d] + 0.2; };
    if (is_inside(0) && is_inside(1) && is_inside(2)) return weight;
  }
  return 1;
}

/// Kestrel's have a quarter of the side, and tiles that they cover in part cost that much less.
double kestrels_weight(const Triple& tile, const Triple& counts) {
  constexpr std::array<std::pair<Triple, double>, 3> kRegions{
      {{{0, 2, 1}, 10}, {{3, 1, 3}, 20}, {{2, 0, 0}, 40}}};
  double weight = 1;
  for (const auto& [quarter, times] : kRegions) {
    double covered = 1;
    for (int d = 0; d < 3; ++d) {
      const double lower = static_cast<double>(quarter[d] * counts[d]) / 4 - tile[d];
      covered *= std::clamp(lower + counts[d] / 4.0, 0.0, 1.0) - std::clamp(lower, 0.0, 1.0);
    }
    weight += (times - 1) * covered;
  }
  return weight;
}

std::vector<Seconds> make_kernel_times(const Story& story, const wire::Schema& schema) {
  std::vector<Seconds> times;
  const Triple counts{schema.tiles(0), schema.tiles(1), schema.tiles(2)};
  Box{{0, 0, 0}, counts}.for_each([&](Index i, Index j, Index k) {
    const auto middle = [&](Index at, int d) { return (at + 0.5) / counts[d]; };
    times.push_back(!story.skew        ? 1
                    : story.as_kestrel ? kestrels_weight({i, j, k}, counts)
                                       : skewed_weight({middle(i, 0), middle(j, 1), middle(k, 2)}));
  });
  const double scale = story.superstep_s * story.nodes / std::reduce(times.begin(), times.end());
  for (Seconds& time : times) time *= scale;
  return times;
}

Scenario make_scenario(const Story& story) {
  constexpr double kCopyBytesPerS = 20e9;  // The one simulated thread stands for all of a node's.
  Scenario scenario{.workload = Workload(story.tiles), .machines = make_machines(story)};
  const TileId tiles = scenario.workload.engine().tiling().tile_count();
  scenario.settings.set_job_id("simulated");
  scenario.settings.set_nodes(story.nodes);
  scenario.settings.set_failure_timeout_s(10);
  if (story.save_every > 0) scenario.settings.set_save_every(story.save_every);
  *scenario.settings.mutable_schema() = scenario.workload.schema();
  scenario.fabric = make_fabric(story, scenario.workload.engine());
  scenario.kernel_s = make_kernel_times(story, scenario.workload.schema());
  scenario.memory_bytes = scenario.shelf_bytes = std::uint64_t{1} << 32;
  scenario.ledger_latency = 0.01;
  scenario.disk_latency = 0.005;
  scenario.plan_s = story.plan_s;
  scenario.copy_s = story.state_bytes / tiles / kCopyBytesPerS;
  return scenario;
}

template <class Player>
nlohmann::json play_with(const Story& story) {
  Cluster cluster(story.seed, [&](Random&) { return make_scenario(story); }, Verbosity::kQuiet);
  Player player(cluster, story);
  const std::array checks{check_answer(cluster), check_saves(cluster)};
  for (const auto& check : checks) cluster.add(*check);

  const auto over = [&] { return cluster.finished() && cluster.alive().empty(); };
  while (cluster.failure().empty() && !over()) cluster.timeline().step();
  if (cluster.failure().empty()) cluster.tell(&Watcher::on_end, cluster.whole_history());

  auto figures = player.figures();
  figures["story"] = story;
  figures["story"]["tiles"] = cluster.scenario().kernel_s.size();
  figures["failure"] = cluster.failure();
  return figures;
}

}  // namespace

nlohmann::json play(const Story& story) {
  return story.stream.lasts_s > 0 ? play_with<Fleet>(story) : play_with<Director>(story);
}

}  // namespace bellows::sim
