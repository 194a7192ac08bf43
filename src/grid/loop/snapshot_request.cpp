#include "grid/loop/snapshot_request.hpp"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <limits>

#include "base/check.hpp"
#include "grid/frames.hpp"
#include "grid/members.hpp"
#include "wire/trail.pb.h"

namespace bellows::grid {
namespace {

constexpr std::size_t kMostInASuperstep = 16;
constexpr std::size_t kLongestSeries = 64;

void check_series(const std::string& series) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '-';
  };
  if (series.size() > kLongestSeries || !std::ranges::all_of(series, is_plain))
    throw Error("'{}' cannot name a series of snapshots: use letters, digits, _ and -", series);
}

/// A box may reach beyond the grid's upper edges, but must have a cell in it.
void choose_cells(const Grid& grid, const Snapshot& options, wire::Snapshot& snapshot) {
  if (!options.box && options.every == Triple{1, 1, 1}) return;
  for (std::size_t d = 0; d < 3; ++d) {
    const bool exists = d < grid.extent.size();
    const Index lower = options.box && exists ? options.box->lower[d] : 0;
    const Index upper =
        options.box && exists ? options.box->upper[d] : std::numeric_limits<Index>::max();
    const Index every = exists ? options.every[d] : 1;
    if (lower < 0 || upper <= lower || (exists && lower >= grid.extent[d])) {
      throw Error("a snapshot's box runs from {} up to {} along {}, where the grid has {} cells",
                  lower, upper, "xyz"[d], grid.extent[d]);
    }
    if (every < 1) throw Error("a snapshot's `every` must be at least 1 along {}", "xyz"[d]);
    snapshot.add_lower(lower);
    snapshot.add_upper(upper);
    snapshot.add_every(std::min(every, exists ? grid.extent[d] + 1 : 1));
  }
}

}  // namespace

void add_snapshot(const Definition& definition, const Snapshot& options,
                  std::span<const std::uint32_t> fields, WhichMember member,
                  std::string_view globals, std::vector<wire::Snapshot>& snapshots) {
  wire::Snapshot snapshot;
  check_series(options.series);
  snapshot.set_series(options.series);
  if (fields.empty()) throw Error("it asked for a snapshot of no fields");
  for (const std::uint32_t field : fields) {
    if (field >= definition.fields.size())
      throw Error("it asked for a snapshot of a field that this program did not declare");
    const std::vector<std::uint32_t> pieces = pieces_of(definition, field);
    if (std::ranges::count(snapshot.fields(), pieces.front()) == 0)
      snapshot.mutable_fields()->Add(pieces.begin(), pieces.end());
  }
  choose_cells(definition.grid, options, snapshot);
  check_member(definition, member);
  if (member && definition.members) snapshot.set_member(static_cast<std::uint32_t>(*member));
  if (options.time && !std::isfinite(*options.time))
    throw Error("a snapshot's time is {}", *options.time);
  if (options.time) snapshot.set_time(*options.time);

  const auto same_file = std::ranges::find(snapshots, options.series, &wire::Snapshot::series);
  snapshot.set_globals(same_file != snapshots.end() ? same_file->globals() : std::string(globals));
  if (same_file != snapshots.end()) {
    if (same_file->SerializeAsString() == snapshot.SerializeAsString()) return;
    throw Error(
        "it asked for two different snapshots at one superstep: name all the fields in one "
        "call, or give each a series of its own");
  }
  if (snapshots.size() == kMostInASuperstep)
    throw Error("it asked for more than {} snapshots at one superstep", kMostInASuperstep);
  snapshots.push_back(std::move(snapshot));
}

std::string globals_of(const wire::Manifest& manifest) {
  if (manifest.snapshot().has_globals()) return manifest.snapshot().globals();
  const wire::Cursor& cursor = manifest.cursor();
  wire::Trail trail;
  if (!trail.ParseFromString(cursor.trail()) || trail.has_returned()) return cursor.globals();
  if (trail.has_globals_at_export()) return trail.globals_at_export();
  if (!trail.has_globals()) return cursor.globals();
  if (trail.first_step() == cursor.step()) return trail.globals();
  // The name of a frame, or of a cell that is to be read, may follow them.
  return cursor.globals().substr(0, trail.globals().size());
}

}  // namespace bellows::grid
