#include "protocol/work/move/subscriptions.hpp"

#include <utility>

namespace bellows::protocol {

void Subscriptions::add(TileId tile) {
  const auto& engine = context_.engine();
  const auto in_force = context_.layout_in_force();
  auto& supplied_from = supplied_from_[tile];
  BELLOWS_CHECK(supplied_from.empty());
  supplied_from.assign(engine.side_count(), kNoStep);
  for (grid::Side side = 0; side < engine.side_count(); ++side) {
    const auto neighbour = engine.neighbour(tile, side);
    const auto* supplier = neighbour ? replicas_.find(*neighbour) : nullptr;
    if (supplier == nullptr) continue;
    // One that has been handed over, or is about to be, is still here but will compute no more.
    const bool stays = in_force && owner_of(*in_force, *neighbour) == context_.self() &&
                       owner_of(context_.record().layout(), *neighbour) == context_.self();
    if (stays || shadows_.contains(*neighbour)) supplied_from[side] = supplier->step + 1;
  }
}

/// Another resize may take a neighbour from this node, and be committed before the shadow's own.
void Subscriptions::layout_changed() {
  const auto& engine = context_.engine();
  for (auto& [tile, supplied_from] : supplied_from_) {
    for (grid::Side side = 0; side < engine.side_count(); ++side) {
      if (supplied_from[side] == kNoStep) continue;
      const TileId supplier = engine.neighbour(tile, side).value();
      const bool is_coming =
          shadows_.contains(supplier) && shadows_.at(supplier).switched_at == kNoStep;
      if (is_coming || owner_of(context_.record().layout(), supplier) == context_.self()) continue;
      supplied_from[side] = kNoStep;
      if (shadows_.at(tile).transfer != 0) to_tell_.insert(tile);
    }
  }
}

void Subscriptions::remove(TileId tile) {
  supplied_from_.erase(tile);
  to_tell_.erase(tile);
  set_supplied(tile, kNoStep);
}

void Subscriptions::set_supplied(TileId supplier, Step from) {
  const auto& engine = context_.engine();
  for (grid::Side outward = 0; outward < engine.side_count(); ++outward) {
    const auto tile = engine.neighbour(supplier, outward);
    if (!tile || !supplied_from_.contains(*tile)) continue;
    for (grid::Side side = 0; side < engine.side_count(); ++side) {
      if (engine.neighbour(*tile, side) == supplier) supplied_from_.at(*tile)[side] = from;
    }
    if (shadows_.at(*tile).transfer != 0) to_tell_.insert(*tile);
  }
}

void Subscriptions::fill(wire::Pull& pull) const {
  const auto& supplied_from = supplied_from_.at(pull.tile());
  pull.mutable_supplied_from()->Assign(supplied_from.begin(), supplied_from.end());
}

wire::Following::Shadow& Subscriptions::list(TileId tile) {
  auto& listed = *messages_[shadows_.at(tile).source].mutable_following()->add_shadows();
  listed.set_tile(tile);
  if (const auto* replica = replicas_.find(tile)) listed.set_step(replica->step);
  return listed;
}

void Subscriptions::end(TileId tile) {
  BELLOWS_CHECK(replicas_.find(tile) != nullptr);
  list(tile).set_done(true);
  supplied_from_.erase(tile);
  to_tell_.erase(tile);
}

void Subscriptions::flush() {
  for (const TileId tile : std::exchange(to_tell_, {})) {
    auto& listed = list(tile);
    listed.set_transfer(shadows_.at(tile).transfer);
    const auto& supplied_from = supplied_from_.at(tile);
    listed.mutable_supplied_from()->Assign(supplied_from.begin(), supplied_from.end());
  }
  for (auto& [node, message] : std::exchange(messages_, {}))
    context_.send(node, wire::Lane::kHalo, std::move(message));
}

}  // namespace bellows::protocol
