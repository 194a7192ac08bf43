#include "protocol/coordinator/office/holders.hpp"

#include <algorithm>

namespace bellows::protocol {

std::set<NodeId> holders_of(const Office& office, const View& view, TileId tile) {
  const auto& kept = office.order().kept();
  const auto target = office.context.layout(kept.layout());
  const auto source = office.context.layout(kept.source_layout());
  std::set<NodeId> nodes;
  const bool is_repaired = kept.level() >= wire::SAVE_SAFE && target && target->nodes_size() > 1;
  const bool is_as_recovered = !office.order().has_cursor() || (kept.repair() && !is_repaired);
  if (is_as_recovered && tile < office.recovered_copies.size())
    nodes.insert(office.recovered_copies[tile].begin(), office.recovered_copies[tile].end());
  if (!target) return nodes;
  nodes.insert(owner_of(*target, tile));
  const auto reached = std::max(kept.level(), kept.level_before_exposure());
  if (reached < wire::SAVE_SAFE) return nodes;
  if (reached == wire::SAVE_WHOLE || !source) {
    nodes.insert(keeper_of(*target, tile));
    return nodes;
  }
  // An old owner that stood in goes once the keeper has the tile, unless a deadline takes it first.
  const NodeId old_owner = owner_of(*source, tile);
  const bool has_gone = view.member(old_owner) == nullptr || office.scribe.is_released(old_owner);
  const NodeId interim = has_gone ? 0 : interim_holder(view, *source, *target, tile);
  if (interim != 0) {
    nodes.insert(interim);
  } else if (!has_gone || kept.level() >= wire::SAVE_SAFE) {
    nodes.insert(keeper_of(*target, tile));
  }
  return nodes;
}

}  // namespace bellows::protocol
