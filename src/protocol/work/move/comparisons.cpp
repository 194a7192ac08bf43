#include "protocol/work/move/comparisons.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/core/tuning.hpp"
#include "protocol/work/tiles/replica.hpp"

namespace bellows::protocol {

void Comparisons::start(TileId tile) {
  auto& entry = tiles_[tile];
  entry.open.clear();
  entry.is_checked = false;
  // If it was slow, that may be over before the next seed has come and can tell.
  entry.took_here = std::min(entry.took_here, entry.took_there);
}

void Comparisons::remove(TileId tile) {
  const auto removed = tiles_.erase(tile);
  BELLOWS_CHECK(removed == 1);
}

void Comparisons::seeded(TileId tile, Step step) {
  auto& entry = tiles_.at(tile);
  entry.seed_step = step;
  entry.open.erase(entry.open.begin(), entry.open.upper_bound(step));
}

void Comparisons::add_owners(TileId tile, Step step, Outcome outcome) {
  auto& entry = tiles_.at(tile);
  // A seed can overtake what was sent for an earlier one, and that will never be replayed.
  if (step <= entry.seed_step) return;
  entry.open[step].owners = outcome;
  // The cost that it was told at first may include a pause of the owner's.
  const int samples = entry.owners_cost > 0 ? tuning::kAveragedSteps : 1;
  entry.owners_cost = averaged(entry.owners_cost, samples, outcome.took,
                               std::exchange(entry.owners_latest, outcome.took));
  entry.owners_step = step;
  compare(tile, step);
}

void Comparisons::add_ours(TileId tile, Step step, Outcome outcome) {
  auto& entry = tiles_.at(tile);
  BELLOWS_CHECK(!entry.open[step].ours);
  entry.open[step].ours = outcome;
  entry.took_here = outcome.took;
  entry.took_there = entry.owners_cost;
  compare(tile, step);
}

void Comparisons::compare(TileId tile, Step step) {
  auto& entry = tiles_.at(tile);
  const auto [ours, owners] = entry.open.at(step);
  if (!ours || !owners) return;
  entry.open.erase(entry.open.begin(), entry.open.upper_bound(step));
  entry.took_here = ours->took;
  entry.took_there = owners->took;
  entry.tried_at = ours->began_at;
  entry.is_checked = ours->hash == owners->hash;
  entry.has_matched = entry.has_matched || (entry.is_checked && ours->is_telling);
  if (entry.is_checked || mismatch_) return;
  wire::Comparison difference;
  difference.set_tile(tile);
  difference.set_step(step);
  difference.set_phase(ours->phase);
  difference.set_owners_hash(owners->hash);
  difference.set_hash(ours->hash);
  diverged(tile, describe(difference));
  differs_(std::move(difference));
}

void Comparisons::diverged(TileId tile, std::string what) {
  if (!mismatch_) mismatch_ = {tile, std::move(what)};
}

std::optional<Seconds> Comparisons::owners_time(TileId tile, Step step) const {
  const auto& entry = tiles_.at(tile);
  if (entry.owners_step == step + 1) return entry.owners_latest;
  const auto open = entry.open.find(step + 1);
  if (open == entry.open.end() || !open->second.owners) return std::nullopt;
  return open->second.owners->took;
}

std::size_t Comparisons::open_before(TileId tile, Step step) const {
  const auto& open = tiles_.at(tile).open;
  return open.size() - static_cast<std::size_t>(std::distance(open.upper_bound(step), open.end()));
}

}  // namespace bellows::protocol
