#include "protocol/work/audit/fingerprints.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/core/differences.hpp"
#include "protocol/work/audit/tuning.hpp"

namespace bellows::protocol {

void Fingerprints::choose() {
  const auto& order = context_.order();
  to_take_.clear();
  is_comparing_ = false;
  if (order.cursor().finished()) return;
  kept_.erase(kept_.begin(), kept_.lower_bound({order.kept().step() + 1, 0}));
  const auto layout = context_.layout_in_force();
  is_comparing_ = layout && std::ranges::any_of(kept_, [&](const auto& entry) {
                    const auto [step, tile] = entry.first;
                    return step > order.cursor().step() && step <= horizon_of(order) &&
                           owner_of(*layout, tile) == context_.self();
                  });

  const bool is_reached = order.has_next() && order.next().step() <= order.cursor().step();
  const auto& save = is_reached ? order.next() : order.kept();
  if (save.cut() == 0) return;
  const std::pair latest(Step{save.step()}, save.layout());
  if (std::exchange(save_, latest) != latest) phases_.clear();
  for_each_cursor(order, [&](const wire::Cursor& cursor) {
    // What a phase reduces is compared by way of the globals.
    if (!context_.engine().has_reductions(cursor.phase()) && phases_.insert(cursor.phase()).second)
      to_take_.insert(cursor.step() + 1);
  });
}

void Fingerprints::cut_short() {
  if (to_take_.upper_bound(horizon_of(context_.order())) != to_take_.end()) phases_.clear();
}

std::vector<Probe> Fingerprints::probes() const {
  const auto& order = context_.order();
  std::vector<Probe> probes;
  for (const Step step : to_take_) probes.push_back({.step = step - 1});
  for (const auto& [step, tile] : kept_ | std::views::keys) {
    if (is_comparing_ && step > order.cursor().step() && step <= horizon_of(order))
      probes.push_back({.step = step - 1, .tile = tile});
  }
  return probes;
}

bool Fingerprints::wants(TileId tile, Step step) const {
  return to_take_.contains(step) || kept_.contains({step, tile});
}

void Fingerprints::hashed(TileId tile, const wire::Cursor& cursor, std::uint64_t hash) {
  const Step step = cursor.step() + 1;
  if (const auto held = kept_.extract({step, tile})) compare(held.mapped(), hash);
  if (to_take_.erase(step) == 0) return;
  wire::Comparison fingerprint;
  fingerprint.set_tile(tile);
  fingerprint.set_step(step);
  fingerprint.set_phase(cursor.phase());
  fingerprint.set_owner_name(context_.config().info.name());
  fingerprint.set_owners_hash(hash);
  send(std::move(fingerprint));
}

/// To whoever else has the tile's copy in that save.
void Fingerprints::send(wire::Comparison fingerprint) {
  const auto layout = context_.layout(save_.second);
  if (!layout) return;
  const NodeId keeper = keeper_of(*layout, fingerprint.tile());
  const NodeId holder = keeper != context_.self() ? keeper : owner_of(*layout, fingerprint.tile());
  if (holder == context_.self()) return;
  wire::Message message;
  *message.mutable_fingerprint() = std::move(fingerprint);
  context_.send(holder, wire::Lane::kBulk, std::move(message));
}

void Fingerprints::receive(NodeId from, wire::Comparison fingerprint) {
  if (fingerprint.tile() >= context_.tile_count()) return;
  fingerprint.set_owner(from);
  const std::pair key(Step{fingerprint.step()}, TileId{fingerprint.tile()});
  kept_[key] = {std::move(fingerprint), context_.order().kept().step()};
  // The earliest are those of the save that a loss would go back to.
  if (kept_.size() > tuning::kMostFingerprints) kept_.erase(std::prev(kept_.end()));
}

void Fingerprints::compare(const Held& held, std::uint64_t hash) {
  if (hash == held.comparison.owners_hash() || explains_a_replay(context_.record(), held.from))
    return;
  wire::Comparison difference = held.comparison;
  difference.set_hash(hash);
  difference.set_has_worked(true);
  difference.set_is_of_replay(true);
  context_.report_difference(difference);
}

}  // namespace bellows::protocol
