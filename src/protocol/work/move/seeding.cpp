// The part of Shadows that decides which shadows there should be, and pulls their seeds.

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/work/move/seed.hpp"
#include "protocol/work/move/shadows.hpp"

namespace bellows::protocol {
namespace {

/// Each source's tiles in order, so that neighbours come together, and spread evenly over the whole
/// list, so that all sources finish together.
std::vector<TileId> interleave(const std::map<TileId, NodeId>& sources) {
  std::map<NodeId, std::vector<TileId>> by_source;
  for (const auto& [tile, source] : sources) by_source[source].push_back(tile);
  std::vector<std::pair<double, TileId>> placed;
  for (const auto& [source, tiles] : by_source) {
    for (std::size_t i = 0; i < tiles.size(); ++i) {
      placed.emplace_back(static_cast<double>(i) / static_cast<double>(tiles.size()), tiles[i]);
    }
  }
  std::ranges::sort(placed);
  std::vector<TileId> order;
  order.reserve(placed.size());
  for (const auto& [place, tile] : placed) order.push_back(tile);
  return order;
}

}  // namespace

// ---- Which shadows there should be.

/// The tiles that are to come here, each with the node that has it.
std::map<TileId, NodeId> Shadows::wanted() {
  const NodeId self = context_.self();
  const auto& record = context_.record();
  const auto resize_before = std::exchange(resize_, 0);
  if (shadows_.empty()) has_time_to_spare_ = false;
  std::map<TileId, NodeId> sources;
  for (const auto& [tile, shadow] : shadows_) {
    const bool is_ours = shadow.switched_at != kNoStep || owner_of(record.layout(), tile) == self;
    if (is_ours) sources[tile] = shadow.source;
  }
  for (const auto& resize : record.resizes()) {
    if (std::ranges::find(resize.nodes(), self) == resize.nodes().end()) continue;
    resize_ = resize.id();
    // It never falls, as neighbours' owners may be counting on what was expected.
    has_time_to_spare_ = has_time_to_spare_ || resize.leaves_time_to_spare();
    purpose_ = resize.wave() ? wire::GROW : wire::RECLAIM;
    for_each_move(resize, [&](TileId tile, NodeId to) {
      if (to == self) sources.try_emplace(tile, owner_of(record.layout(), tile));
    });
  }
  // After the commit the job must still wait as long as it did when this node said it was ready.
  if (resize_ != resize_before && resize_ != 0) seeded_since_ = kNever;
  return sources;
}

bool Shadows::has_an_old_tile_gone() const {
  return context_.is_stepping() && std::ranges::any_of(old_tiles_, [&](TileId tile) {
           return replicas_.find(tile) == nullptr;
         });
}

void Shadows::update_plan() {
  if (!context_.is_stepping()) return;
  const auto in_force = context_.layout_in_force();
  switched_.clear();
  for (auto& [tile, shadow] : shadows_) {
    if (shadow.switched_at == kNoStep && in_force && owner_of(*in_force, tile) == context_.self()) {
      shadow.switched_at = context_.order().cursor().step();
    }
    if (shadow.switched_at != kNoStep) switched_.push_back(tile);
  }

  auto sources = wanted();
  std::set<TileId> unwanted;
  for (const auto& [tile, shadow] : shadows_) {
    const auto found = sources.find(tile);
    if (found == sources.end() || found->second != shadow.source) unwanted.insert(tile);
  }
  drop(unwanted);
  if (unwanted.contains(mismatched_tile_)) mismatch_.clear();
  std::erase_if(sources, [&](const auto& entry) { return contains(entry.first); });
  // A tile that is still here from an earlier layout has to be let go first.
  old_tiles_.clear();
  for (const auto& [tile, source] : sources) {
    if (replicas_.find(tile) != nullptr) old_tiles_.push_back(tile);
  }
  for (const TileId tile : old_tiles_) sources.erase(tile);
  if (!sources.empty()) sources.merge(withdraw_waiting_pulls());
  add(sources);
  changed_ = true;
}

/// So that they can be spread among those of a new plan. If that one's came last, all receivers
/// would pull from the same owners, and leave the others' links idle.
std::map<TileId, NodeId> Shadows::withdraw_waiting_pulls() {
  std::map<TileId, NodeId> waiting;
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.stage == Stage::kWanted) waiting[tile] = shadow.source;
  }
  receiver_.cancel_if(
      [&](const wire::Pull& pull) { return !pull.has_step() && waiting.contains(pull.tile()); });
  return waiting;
}

void Shadows::add(const std::map<TileId, NodeId>& sources) {
  const auto& engine = context_.engine();
  const auto in_force = context_.layout_in_force();
  for (const TileId tile : interleave(sources)) {
    auto& shadow = shadows_[tile];
    shadow.source = sources.at(tile);
    shadow.supplied_from.assign(engine.side_count(), kNoStep);
    for (grid::Side side = 0; side < engine.side_count(); ++side) {
      const auto neighbour = engine.neighbour(tile, side);
      const auto* supplier = neighbour ? replicas_.find(*neighbour) : nullptr;
      if (supplier == nullptr) continue;
      // One that has been handed over, or is about to be, is still here but will compute no more.
      const bool stays = in_force && owner_of(*in_force, *neighbour) == context_.self() &&
                         owner_of(context_.record().layout(), *neighbour) == context_.self();
      if (stays || contains(*neighbour)) shadow.supplied_from[side] = supplier->step + 1;
    }
    pull(tile);
  }
  if (sources.empty()) return;
  began_in_ = latest_.step();
  forecast_.begin(context_.now(), receiver_.meter().bytes());
  next_forecast_ = 0;
  expect_seeds();
}

void Shadows::drop(const std::set<TileId>& tiles) {
  if (tiles.empty()) return;
  receiver_.cancel_if(
      [&](const wire::Pull& pull) { return !pull.has_step() && tiles.contains(pull.tile()); });
  for (const TileId tile : tiles) {
    shadows_.erase(tile);
    to_tell_.erase(tile);
    replicas_.remove(tile);
    set_supplied(tile, kNoStep);
  }
}

/// Their costs are remembered, so that the job waits for them from the start.
void Shadows::seed_again(const std::map<TileId, NodeId>& sources) {
  std::set<TileId> tiles;
  std::map<TileId, Shadow> before;
  for (const auto& [tile, source] : sources) {
    tiles.insert(tile);
    auto& shadow = before[tile] = shadows_.at(tile);
    const auto* replica = replicas_.find(tile);
    if (replica != nullptr && replica->samples > 0) shadow.cost_here = replica->cost;
  }
  drop(tiles);
  add(sources);
  for (const auto& [tile, was] : before) {
    auto& shadow = shadows_.at(tile);
    shadow.switched_at = was.switched_at;
    shadow.renewals = was.renewals + 1;
    shadow.owners_cost = was.owners_cost;
    shadow.cost_here = was.cost_here;
  }
  changed_ = true;
}

/// Tells the shadows beside `supplier` from which step it gives them their faces.
void Shadows::set_supplied(TileId supplier, Step from) {
  const auto& engine = context_.engine();
  for (grid::Side outward = 0; outward < engine.side_count(); ++outward) {
    const auto tile = engine.neighbour(supplier, outward);
    if (!tile || !contains(*tile)) continue;
    auto& shadow = shadows_.at(*tile);
    for (grid::Side side = 0; side < engine.side_count(); ++side) {
      if (engine.neighbour(*tile, side) == supplier) shadow.supplied_from[side] = from;
    }
    if (shadow.stage != Stage::kWanted) to_tell_.insert(*tile);
  }
}

// ---- Seeding.

/// Seeds that cross together all arrive late, and only spare time pays off such a debt unnoticed.
Seconds Shadows::seeds_ahead_s() const {
  if (purpose_ == wire::RECLAIM) return 2;
  return has_time_to_spare_ ? kNever : 1.2;
}

void Shadows::pull(TileId tile) {
  Errand errand;
  errand.pull.set_tile(tile);
  errand.pull.set_purpose(purpose_);
  errand.sources = {shadows_.at(tile).source};
  errand.ahead_s = seeds_ahead_s();
  errand.prepare = [this, tile](wire::Pull& pull) {
    auto& shadow = shadows_.at(tile);
    shadow.stage = Stage::kPulling;
    shadow.transfer = pull.transfer();
    shadow.pulled_at = latest_.step();
    shadow.pulled_since = context_.now();
    pull.mutable_supplied_from()->Assign(shadow.supplied_from.begin(), shadow.supplied_from.end());
    if (has_pulled_all()) expect_seeds();
  };
  errand.deliver = [this, tile](Cargo cargo, auto done) {
    unpack(tile, std::move(cargo), std::move(done));
  };
  receiver_.add(std::move(errand));
}

void Shadows::unpack(TileId tile, Cargo cargo, std::function<void()> done) {
  auto work = [engine = context_.config().engine, tile, cargo = std::move(cargo)] {
    const auto unpacked = unpack_seed(*engine, tile, cargo);
    return std::pair(unpacked, unpacked->faces());
  };
  const auto transfer = shadows_.at(tile).transfer;
  tasks_.run(Pool::kCopy, "unpack", tile, std::move(work), [=, this](auto result) {
    done();
    if (!contains(tile) || shadows_.at(tile).transfer != transfer) return;
    context_.tried_to(Chore::kUnpack, result.error);
    if (!result.value) return seed_again({{tile, shadows_.at(tile).source}});
    auto& shadow = shadows_.at(tile);
    const auto& replica = shadow.cost_here > 0
                              ? replicas_.add(tile, result.value->first, shadow.cost_here, 1)
                              : replicas_.add(tile, result.value->first, shadow.owners_cost);
    shadow.wire_s = context_.now() - std::max(shadow.pulled_since, last_seed_at_);
    last_seed_at_ = context_.now();
    shadow.stage = Stage::kSeeded;
    shadow.hashes.erase(shadow.hashes.begin(), shadow.hashes.upper_bound(replica.step));
    set_supplied(tile, replica.step);
    to_tell_.insert(tile);
    changed_ = true;
    seeded_(replica, result.value->second);
  });
}

bool Shadows::has_pulled_all() const {
  return std::ranges::count(shadows_ | std::views::values, Stage::kWanted, &Shadow::stage) == 0;
}

/// A face from a neighbour that is about to be seeded will be made here, and need not be sent. So
/// it is asked for only once the superstep has ended without that seed. A working node has its own
/// tiles to get on with while it comes. A newcomer lets the shadow fall a superstep behind instead,
/// but only if it has the time to catch up. Nor does it wait for the last seeds, as each would
/// leave all its neighbours still to be replayed.
void Shadows::expect_seeds() {
  const bool is_working = context_.view().is_working(context_.self());
  if (!is_working && !has_time_to_spare_) return;
  const Step from = latest_.step() + (is_working || has_pulled_all() ? 1 : 0);
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.stage != Stage::kSeeded) set_supplied(tile, from);
  }
}

}  // namespace bellows::protocol
