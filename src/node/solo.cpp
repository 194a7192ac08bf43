#include "node/solo.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdio>
#include <limits>
#include <optional>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "grid/check/check_mode.hpp"
#include "grid/in_copy.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"
#include "grid/validate.hpp"
#include "hdf5/skeleton.hpp"
#include "node/bystander.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/computation/private_files.hpp"
#include "node/computation/probe.hpp"
#include "node/computation/sandbox.hpp"
#include "node/entry.hpp"
#include "node/solo_files.hpp"
#include "node/spot_checks.hpp"
#include "node/state/guard.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/snapshot/snapshots.hpp"
#include "wire/output.hpp"

namespace bellows::node {
namespace {

void write_snapshots(const grid::SerialRun& run, const wire::Schema& schema) {
  for (const wire::Snapshot& snapshot : run.decision().snapshots) {
    const std::string chosen = variable("BELLOWS_SNAPSHOTS");
    const auto folder = std::filesystem::absolute(chosen.empty() ? "snapshots" : chosen);
    wire::Manifest manifest;
    manifest.set_name(store::checkpoint_name(run.step(), 0, ::getpid()));
    *manifest.mutable_schema() = schema;
    manifest.mutable_cursor()->set_step(run.step());
    manifest.mutable_cursor()->set_globals(run.decision().globals);
    *manifest.mutable_snapshot() = snapshot;
    const grid::Selection selection(schema, snapshot);
    const store::Cells cells = [&](int nth, TileId tile) {
      return selection.cut(nth, tile, share(run.tile(tile).pack(snapshot.fields(nth))));
    };
    store::Snapshots(store::posix_disk(folder), ".").write(manifest, hdf5::lay_out, cells);
  }
}

/// What check mode has found for the superstep's next tiles, the first of them last.
[[BELLOWS_OWN_DATA]] Words found_ahead;
[[BELLOWS_OWN_DATA]] bool is_ahead = false;
[[BELLOWS_OWN_DATA]] bool may_copy = true;

/// Once a copy has failed, the program is wrong or needs what no copy has, so no more are made.
std::optional<Words> check_in_sandbox(const std::function<Words()>& check, grid::CopyMay may) {
  if (!found_ahead.empty()) {
    Words found{found_ahead.back()};
    found_ahead.pop_back();
    return found;
  }
  if (!std::exchange(may_copy, false)) return std::nullopt;
  Sandbox sandbox(kLongestCheckInCopy, Sight{.is_only_compared = true});
  if (sandbox.is_inside()) sandbox.leave(check());
  std::optional<Words> found = sandbox.wait(std::numeric_limits<Seconds>::infinity());
  may_copy = found.has_value() || may == grid::CopyMay::kFail;
  return found;
}

/// A copy takes milliseconds, so in check mode one serves all the tiles of a superstep.
void check_tiles_ahead(grid::SerialRun& run) {
  const auto check = [&] {
    is_ahead = true;
    run.compute_tiles();
    return found_ahead;
  };
  found_ahead = check_in_sandbox(check, grid::CopyMay::kNotFail).value_or(Words());
  std::ranges::reverse(found_ahead);
}

/// That copy cannot reach the bystander, and only notes what to ask it.
grid::Bystander unless_ahead(grid::Bystander bystander) {
  return [bystander = std::move(bystander)](std::uint32_t phase, const grid::FrozenInput& input,
                                            std::uint64_t hash) {
    if (is_ahead) found_ahead.push_back(hash);
    return is_ahead || bystander(phase, input, hash);
  };
}

}  // namespace

wire::Schema cut_into_tiles(const grid::Definition& definition, const std::string& tile) {
  const std::string most = variable(kMaxNodesVariable);
  std::uint32_t max_nodes = 0;
  const char* const end = most.data() + most.size();
  if (!most.empty() && std::from_chars(most.data(), end, max_nodes).ptr != end) {
    throw Error("{} is '{}': give a number of nodes", kMaxNodesVariable, most);
  }
  std::optional<Freeze> freeze;  // No node runs them, so none would see what they had changed.
  if (!definition.preflights.empty()) freeze.emplace(fence::unchecked_words());
  return grid::describe(definition,
                        tile.empty() ? std::nullopt : std::optional(grid::parse_tile_shape(tile)),
                        max_nodes);
}

std::string run_solo(std::shared_ptr<const grid::Definition> definition) {
  grid::validate(*definition);
  for (const std::string& word : words_for_variables(fence::unchecked_words()))
    fence::forget_pattern(word);
  grid::check_in_copy = check_in_sandbox;
  const auto guard = std::make_shared<StateGuard>(definition);
  // BELLOWS_CHECK=1 finds impure kernels, reads beyond the halo and unwritten cells in every tile
  // and superstep, where spot checks only sample. Off, as it is many times slower (no figure was
  // recorded). Turn it on, with a small grid, after any change to a kernel. See
  // journal/spot-checks.md.
  const grid::Bystander bystander =
      variable("BELLOWS_CHECK") == "1" ? unless_ahead(start_bystander(*definition)) : nullptr;
  const wire::Schema schema = cut_into_tiles(*definition, variable("BELLOWS_TILE"));
  if (bystander) {
    const wire::Probe probe = run_probe(*definition, schema.tiles());
    if (!probe.unlike().empty()) throw bound_to_main(probe.unlike(0));
  }
  definition = bystander ? grid::with_checks(std::move(definition), bystander)
                         : with_spot_checks(std::move(definition), steady_seconds,
                                            std::make_shared<ProvedSlip>());
  guard->start(list_in_variable("BELLOWS_UNCHECKED"));

  SoloFiles files;
  grid::SerialRun run(grid::make_engine(std::move(definition), schema, loop_check_by(guard)));
  for (;; run.advance()) {
    if (private_files::failures() > 0)
      throw Error("{}", private_files::explain_failure("a scratch file"));
    for (const std::string& line : run.decision().output) {
      if (wire::is_value(line)) continue;  // Only a job has a history to keep it in.
      wire::is_file_record(line) ? files.publish(wire::event_of(line)) : fmt::print("{}\n", line);
    }
    std::fflush(stdout);
    write_snapshots(run, schema);
    if (run.finished()) break;
    if (bystander) check_tiles_ahead(run);
  }
  fmt::print("digest {}\n", run.digest());
  std::fflush(stdout);  // Fortran and Python print by buffers of their own.
  return run.decision().globals;
}

}  // namespace bellows::node
