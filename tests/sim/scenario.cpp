#include "sim/scenario.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace bellows::sim {
namespace {

constexpr std::uint64_t kPlenty = std::uint64_t{1} << 32;

int draw_machine_count(Random& random) {
  const double size = random.unit();
  if (size < 0.25) return random.between(2, 4);
  if (size < 0.85) return random.between(5, 9);
  return size < 0.97 ? random.between(10, 15) : random.between(16, 25);
}

std::vector<MachineSpec> draw_machines(Random& random, int count) {
  const auto per_host = random.one_of<std::uint32_t>({1, 1, 1, 2, 2, 3, 100});
  const auto hosts_per_rack = random.one_of<std::uint32_t>({2, 4, 10000, 10000});
  const auto threads = random.one_of<std::uint32_t>({1, 1, 2, 4});
  const bool uneven = random.chance(0.25);
  const double preemptible = random.one_of({0.0, 0.0, 0.6});
  std::vector<MachineSpec> machines;
  for (std::uint32_t index = 0; std::ssize(machines) < count; ++index) {
    const std::uint32_t host = index / per_host;
    machines.push_back({host, host / hosts_per_rack, threads, uneven ? random.uniform(1, 2) : 1,
                        random.chance(preemptible)});
  }
  return machines;
}

wire::Settings draw_settings(Random& random, int machines) {
  wire::Settings settings;
  settings.set_job_id("simulated");
  settings.set_nodes(random.between(1, machines));
  if (random.chance(0.6)) settings.set_save_every(random.one_of({0, 1, 1, 2, 2, 3, 8}));
  settings.set_checkpoint_every_s(random.one_of({0.0, 8.0, 25.0, 600.0}));
  settings.set_failure_timeout_s(random.one_of({4.0, 10.0, 10.0}));
  settings.set_no_balancing(random.chance(0.1));
  settings.set_max_waves(random.one_of({0, 0, 0, 1, 2}));
  return settings;
}

/// Prices the tiles so that a superstep on all the machines takes about `step_s`.
std::vector<Seconds> draw_kernel_times(Random& random, const Scenario& scenario, Seconds step_s) {
  const auto tiles = scenario.workload.engine().tiling().tile_count();
  const double costly = random.one_of({0.0, 0.0, 0.15});
  std::vector<Seconds> times(tiles);
  for (auto& time : times) time = random.chance(costly) ? random.uniform(2, 8) : 1;
  const auto lanes = std::min<double>(
      tiles, static_cast<double>(scenario.machines.size()) * scenario.machines[0].threads);
  const double scale = step_s * lanes / std::accumulate(times.begin(), times.end(), 0.0);
  for (auto& time : times) time *= scale;
  return times;
}

Fabric draw_fabric(Random& random, const Scenario& scenario) {
  const grid::Engine& engine = scenario.workload.engine();
  const double state_bytes =
      static_cast<double>(engine.whole_bytes(0)) * engine.tiling().tile_count();
  Fabric fabric;
  fabric.latency = random.spread(5e-5, 2e-2);
  fabric.queue = random.uniform(0.01, 0.1);
  fabric.timeout = scenario.settings.failure_timeout_s();
  // Tiles are tiny, so that seeds run fast. Their bytes are made dear, so that moves take time.
  const Seconds whole_state_s = random.spread(0.2, 20);
  fabric.chunk_scale = whole_state_s * fabric.link_bytes_per_s / state_bytes;
  fabric.uplink_bytes_per_s = fabric.link_bytes_per_s * random.uniform(1, 3);
  return fabric;
}

void draw_memory(Random& random, Scenario& scenario) {
  const grid::Engine& engine = scenario.workload.engine();
  const std::uint64_t tiles = engine.tiling().tile_count();
  std::uint64_t largest = 0;
  for (TileId tile = 0; tile < tiles; ++tile) largest = std::max(largest, engine.live_bytes(tile));
  const std::uint64_t first_share = largest * (tiles / scenario.settings.nodes() + 1);
  scenario.memory_bytes = random.chance(0.15) ? first_share * random.between(3, 5) : kPlenty;
  scenario.shelf_bytes = random.chance(0.15) ? random.below(first_share) : scenario.memory_bytes;
}

/// The seeds take about as long as a superstep or two on the nodes that stay.
void prepare_for_deep_drains(Random& random, Scenario& scenario) {
  scenario.deep_drains = true;
  scenario.link_rate_known = true;
  scenario.busy_s *= 2;
  scenario.settings.set_nodes(scenario.machines.size());
  const grid::Engine& engine = scenario.workload.engine();
  const auto state_bytes =
      static_cast<double>(engine.whole_bytes(0)) * engine.tiling().tile_count();
  const Seconds whole_state_s =
      random.uniform(0.8, 3) * scenario.slowest_step_s / scenario.machines[0].threads;
  scenario.fabric.chunk_scale = whole_state_s * scenario.fabric.link_bytes_per_s / state_bytes;
}

}  // namespace

Scenario draw_scenario(Random& random, const Overrides& overrides) {
  using enum Weather;
  const Weather weather = random.one_of(
      {kCalm, kCalm, kNewcomers, kRough, kRough, kRough, kRough, kStorm, kStorm, kStorm});
  const int machines = overrides.nodes.value_or(overrides.stream || overrides.deep_drains
                                                    ? random.between(8, 20)
                                                    : draw_machine_count(random));
  const bool has_long_stretches = overrides.open_orders || overrides.skewing;
  const bool short_steps = overrides.short_steps || has_long_stretches;
  Scenario scenario{overrides.weather.value_or(weather),
                    Workload(random, machines,
                             {.seldom_reduces = overrides.short_steps || overrides.skewing,
                              .has_frames = overrides.frames,
                              .has_long_iterations = overrides.long_iterations,
                              .seldom_emits = overrides.open_orders,
                              .can_be_skewed = overrides.skewing,
                              .has_members = overrides.members})};
  scenario.has_channels = has_long_stretches ? random.chance(0.9) : overrides.channels;
  scenario.opens_regardless = overrides.open_orders && random.chance(0.8);
  scenario.skews = overrides.skewing;
  scenario.machines = draw_machines(random, machines);
  scenario.settings = draw_settings(random, machines);
  *scenario.settings.mutable_schema() = scenario.workload.schema();

  const Seconds step_s = random.spread(0.5, 3) / std::max(1.0, std::min(machines, 25) / 6.0);
  scenario.kernel_s = draw_kernel_times(random, scenario,
                                        step_s / (overrides.open_orders ? 500
                                                  : short_steps         ? 150
                                                                        : 1));
  scenario.slowest_step_s =
      std::accumulate(scenario.kernel_s.begin(), scenario.kernel_s.end(), 0.0);
  scenario.fabric = draw_fabric(random, scenario);
  // Otherwise the job would seldom be at rest.
  if (has_long_stretches) scenario.fabric.chunk_scale /= 30;
  scenario.fabric.chunk_scale = overrides.chunk_scale.value_or(scenario.fabric.chunk_scale);
  if (short_steps) scenario.fabric.latency = std::min(scenario.fabric.latency, 1e-3);
  scenario.fabric.late_faces = overrides.late_faces;
  scenario.followed = overrides.followed;
  scenario.short_steps = short_steps;
  const Harshness& harshness = scenario.harshness = overrides.harshness;
  scenario.sick_nodes =
      overrides.sick_nodes || harshness.lasting_sickness || harshness.several_sick;
  if (overrides.snapshots)
    scenario.workload.snapshot_every(random.between(1, 5) * (has_long_stretches ? 20 : 1));
  // With a save every few supersteps, no stretch would be long.
  if (has_long_stretches && scenario.settings.has_save_every())
    scenario.settings.set_save_every(scenario.settings.save_every() * 25);
  scenario.failing_disk = overrides.failing_disk;
  draw_memory(random, scenario);
  scenario.link_rate_known = random.chance(0.5);
  scenario.ledger_latency = random.spread(1e-3, 0.1);
  scenario.disk_latency = random.spread(1e-3, 0.1);
  if (has_long_stretches) {
    scenario.ledger_latency /= 10;
    scenario.disk_latency /= 10;
    scenario.plan_s = random.spread(1e-3, 0.05);
  }
  scenario.busy_s = (step_s * random.uniform(15, 40) + 10) / (overrides.open_orders ? 8
                                                              : short_steps         ? 4
                                                                                    : 1);
  if (overrides.slow_store) {
    constexpr Seconds kEvery = 12;
    scenario.settings.set_checkpoint_every_s(kEvery);
    scenario.part_s = kEvery / 3 / machines;
    scenario.parts_take_turns = true;
  }
  scenario.request_gap_s = scenario.busy_s / random.between(2, 10);
  scenario.stream = overrides.stream;
  if (scenario.stream) {
    scenario.request_gap_s /= 5;
    scenario.settings.set_nodes(3 * machines / 4);
  }
  if (overrides.deep_drains) prepare_for_deep_drains(random, scenario);
  for (MachineSpec& spec : scenario.machines) {
    if (overrides.slow_links && random.chance(0.2)) spec.link_share = random.uniform(0.15, 0.6);
  }
  // Otherwise the job ends only once all is quiet, and no fault would ever meet its end.
  if (random.chance(0.1)) scenario.workload.end_at(random.between(1, 15));
  return scenario;
}

std::string describe(const Scenario& scenario) {
  constexpr std::array kWeathers{"calm", "faulty newcomers", "rough", "storm"};
  return fmt::format(
      "{}; {}; {} machines on {} hosts, {} threads; {:.2f} s of work a superstep; chunk scale "
      "{:.0f}; latency {:.4f} s; memory {}, shelf {}; busy for {:.0f} s; {}",
      kWeathers.at(static_cast<std::size_t>(scenario.weather)), scenario.workload.name(),
      scenario.machines.size(), scenario.machines.back().host + 1, scenario.machines[0].threads,
      scenario.slowest_step_s, scenario.fabric.chunk_scale, scenario.fabric.latency,
      scenario.memory_bytes, scenario.shelf_bytes, scenario.busy_s,
      scenario.settings.ShortDebugString());
}

}  // namespace bellows::sim
