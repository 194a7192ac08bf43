#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "grid/engine.hpp"
#include "sim/world/random.hpp"
#include "store/snapshot/assembler.hpp"
#include "wire/job.pb.h"

namespace bellows::sim {

struct Answer {
  Step steps = 0;
  std::string digest;
  std::vector<std::string> output;
  std::map<std::string, Bytes> snapshots;  ///< By path, as raw_format() lays them out.
};

/// In place of HDF5: the step, the lists, and then the fields' cells.
store::Skeleton raw_format(const wire::Manifest& manifest, const store::Cells& cells);

struct Traits {
  bool seldom_reduces = false;  ///< Its main phase reduces nothing, and sometimes emits a line.
  bool has_frames = false;
  bool has_long_iterations = false;
  bool seldom_emits = false;
  bool can_be_skewed = false;  ///< Its main phase. It must seldom reduce.
  bool has_members = false;    ///< Which sum their waves now and then.
};

/// A tiny program in which any wrong, stale or missing cell changes everything after it.
class Workload {
 public:
  /// Shared with the program's decision, and the one thing that it is not a pure function of. No
  /// node can tell, because the end is only ever put beyond every superstep decided so far.
  struct Plot {
    std::optional<Step> end;
    Step furthest = 0;
    std::size_t line_bytes = 0;  ///< What the dense program emits in each superstep.
    Step snapshot_every = 0;
    bool has_two_series = false;  ///< Of the dense program's snapshots.
    Step heavy_every = 0;         ///< If set, the dense program's other supersteps are light.
    std::function<void(Step)> on_superstep;
    std::size_t unfinished_bodies =
        0;  ///< Of the loop, on all nodes: they wait, or were abandoned.

    bool ends_with(Step decided);
    /// The same for a phase of several supersteps, which cannot end the job in its middle.
    bool ends_within(Step from, Step decided);
    bool is_light(Step from) const { return heavy_every > 0 && from % heavy_every != 0; }
    bool wants_snapshot(Step step) const {
      return snapshot_every > 0 && step % snapshot_every == 0;
    }
  };

  /// Draws one with about enough tiles for so many nodes.
  Workload(Random& random, int nodes, const Traits& traits = {});
  /// A periodic cube of about so many tiles, in which every byte changes in every superstep.
  /// With `heavy_every`, all but one superstep in so many are of a second phase, a light one.
  explicit Workload(TileId tiles, Step heavy_every = 0);
  /// The same with tiles of this side, for what shows only when a tile is many chunks.
  static Workload with_large_tiles(TileId tiles, Index side);
  /// A ring of tiles, through which nodes can run ahead of the barrier.
  static Workload without_reductions(TileId tiles);
  /// A ring of tiles, whose loop reads so many cells after each superstep of its only kernel.
  static Workload with_probes(TileId tiles, int probes);
  /// A ring of tiles of this side, whose only iteration begins with so many gathers of all cells.
  static Workload with_gathers(TileId tiles, Index side, int gathers);

  const std::string& name() const { return name_; }
  const wire::Schema& schema() const { return schema_; }
  const grid::Engine& engine() const { return *engine_; }
  /// With a run of the loop of its own, as each process has.
  std::shared_ptr<const grid::Engine> new_engine() const;

  /// Only before the job begins.
  void emit_in_each_superstep(std::size_t bytes) { plot_->line_bytes = bytes; }
  void snapshot_every(Step steps) { plot_->snapshot_every = steps; }
  void snapshot_in_two_series() { plot_->has_two_series = true; }
  bool takes_snapshots() const { return plot_->snapshot_every > 0; }
  /// What the kernels of the superstep that begins from there cost, of their usual.
  double weight_of(Step from) const { return plot_->is_light(from) ? 0.01 : 1; }
  Step furthest() const { return plot_->furthest; }
  std::size_t unfinished_bodies() const { return plot_->unfinished_bodies; }
  void end_at(Step step) { plot_->end = step; }
  bool has_end() const { return plot_->end.has_value(); }
  void end_soon() { plot_->end = plot_->end.value_or(plot_->furthest + 1); }
  void watch_supersteps(std::function<void(Step)> watcher) {
    plot_->on_superstep = std::move(watcher);
  }

  /// Runs it to its end in a plain loop that shares nothing with the protocol.
  Answer run_serially() const;

 private:
  void bind(const grid::Definition& definition, Index side);

  std::shared_ptr<Plot> plot_ = std::make_shared<Plot>();
  std::string name_;
  std::shared_ptr<const grid::Definition> definition_;
  wire::Schema schema_;
  std::shared_ptr<const grid::Engine> engine_;
};

}  // namespace bellows::sim
