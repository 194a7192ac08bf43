#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/news_reader.hpp"
#include "sim/workload.hpp"
#include "sim/world/network.hpp"
#include "sim/world/random.hpp"
#include "wire/job.pb.h"

namespace bellows::sim {

enum class Weather : std::uint8_t {
  kCalm,       ///< Requests, and no faults: the promises about time must hold.
  kNewcomers,  ///< Faults only on nodes that do not work yet: they must still hold.
  kRough,      ///< A few faults, mostly one at a time.
  kStorm,      ///< Many, on top of each other.
};

/// Faults that a seed meets only if they are asked for.
struct Harshness {
  bool refusals = false;           ///< Connections are refused while their nodes live.
  bool lasting_sickness = false;   ///< A sickness ends only with its process.
  bool several_sick = false;       ///< More nodes than one may fall sick.
  bool stuck_copies = false;       ///< A thread that copies hangs, or a link loses every chunk.
  bool lasting_full_disk = false;  ///< The shared disk is full for minutes.
};

/// What the command line fixes in place of the seed.
struct Overrides {
  std::optional<int> nodes;  ///< How many machines there are.
  std::optional<Weather> weather;
  bool followed = false;              ///< See Scenario.
  bool stream = false;                ///< See Scenario.
  bool deep_drains = false;           ///< See Scenario.
  bool slow_links = false;            ///< Some machines have.
  bool failing_disk = false;          ///< See Scenario.
  bool sick_nodes = false;            ///< See Scenario.
  bool short_steps = false;           ///< See Scenario.
  bool channels = false;              ///< See Scenario.
  bool open_orders = false;           ///< Short steps that all reduce, and channels as a rule.
  bool skewing = false;               ///< Short steps that are skewed, likewise.
  bool long_iterations = false;       ///< And gathers and scatters, so that cursors have chapters.
  bool frames = false;                ///< The program stores and loads frames.
  bool members = false;               ///< The program has several, and sums a field over them.
  bool slow_store = false;            ///< Checkpoints are often under way when a fault strikes.
  bool snapshots = false;             ///< The program asks for some.
  double late_faces = 0;              ///< See Fabric.
  std::optional<double> chunk_scale;  ///< See Fabric.
  Harshness harshness;
  bool checks_last_copy = false;
  bool wrong_node = false;  ///< One machine computes wrongly, for good or for a while.
};

struct MachineSpec {
  std::uint32_t host = 0;
  std::uint32_t rack = 0;
  std::uint32_t threads = 1;
  double speed = 1;  ///< Of one thread.
  bool preemptible = false;
  /// Nodes that share one parse each record once between them. Null for one of its own.
  std::shared_ptr<protocol::NewsReader> news_reader;
  bool timed = false;     ///< Watchers are told what its work really costs this processor.
  double link_share = 1;  ///< Of the fabric's rate.
};

/// All that is fixed for one run.
struct Scenario {
  Weather weather = Weather::kCalm;
  Workload workload;
  wire::Settings settings;
  Fabric fabric;
  std::vector<MachineSpec> machines;
  std::vector<Seconds> kernel_s;  ///< For each tile, on a thread of speed 1.
  std::uint64_t memory_bytes = 0;
  std::uint64_t shelf_bytes = 0;
  std::optional<std::uint64_t> scratch_bytes;  ///< What nodes say that they have. It never fills.
  bool link_rate_known = false;
  /// A client follows the events. That flushes them, so power cuts are harsher without one.
  bool followed = false;
  bool stream = false;        ///< Nodes go and come one or two at a time, every few supersteps.
  bool deep_drains = false;   ///< Most nodes go at once, with little more notice than they need.
  bool failing_disk = false;  ///< While the shared disk is full, it refuses reads too.
  bool sick_nodes = false;    ///< One of the faults leaves a node alive, and misbehaving.
  bool short_steps = false;   ///< Milliseconds, and few reductions, so that nodes run ahead.
  bool has_channels = false;  ///< Otherwise all faces go as messages.
  bool opens_regardless = false;  ///< See NodeConfig.
  bool skews = false;             ///< Wherever the program allows it.
  Harshness harshness;
  Seconds ledger_latency = 0;
  Seconds disk_latency = 0;
  std::optional<Seconds> plan_s;  ///< Drawn for each plan, if this is not set.
  Seconds decision_s = 0;         ///< The program's own work between two supersteps.
  std::optional<Seconds> copy_s;  ///< The same for packing, checking or unpacking a tile.
  std::optional<Seconds> part_s;  ///< The same for writing a part of a checkpoint.
  /// For each byte that is spilled. Tasks take turns at the disk.
  Seconds scratch_s_per_byte = 0;
  bool are_cores_full = false;    ///< Kernels stand still while tiles are copied.
  bool parts_take_turns = false;  ///< The store takes one at a time.
  Seconds busy_s = 0;             ///< Requests and faults come for this long.
  Seconds request_gap_s = 0;      ///< The mean time between two requests.
  Seconds slowest_step_s = 0;     ///< With everything on the weakest machine.
};

Scenario draw_scenario(Random& random, const Overrides& overrides);
std::string describe(const Scenario& scenario);

}  // namespace bellows::sim
