#include <algorithm>
#include <tuple>

#include "plan/stages.hpp"

namespace bellows::plan {
namespace {

/// The tile's place on the Z-order curve.
std::uint64_t curve_index(const grid::Tiling& tiling, TileId tile) {
  const auto at = tiling.position(tile);
  std::uint64_t index = 0;
  for (int bit = 0; bit < 21; ++bit) {
    for (int d = 0; d < 3; ++d) index |= ((at[d] >> bit) & 1) << (3 * bit + d);
  }
  return index;
}

bool place_anywhere(Draft& draft, TileId tile) {
  NodeIndex best = kNobody;
  Seconds best_time = 0;
  for (NodeIndex node = 0; node < draft.node_count(); ++node) {
    if (!draft.accepts(node, tile)) continue;
    if (!draft.has_room(node, draft.problem().live_bytes[tile])) continue;
    const Seconds time =
        draft.time(node, draft.load(node) + draft.work()[tile], draft.work()[tile]);
    if (best == kNobody || time < best_time) std::tie(best, best_time) = std::pair(node, time);
  }
  draft.assign(tile, best);
  return best != kNobody;
}

}  // namespace

// Each giver sheds the end of its run on the curve, and the takers cut what is shed into runs.
bool meet_quotas(Draft& draft, std::span<const TileId> tiles, std::vector<double> quotas) {
  std::vector<std::pair<std::uint64_t, TileId>> curve;
  for (const TileId tile : tiles)
    curve.emplace_back(curve_index(draft.problem().tiling, tile), tile);
  std::ranges::sort(curve);
  NodeIndex taker = 0;
  for (const auto& [index, tile] : curve) {
    const NodeIndex giver = draft.owners()[tile];
    const double work = draft.work()[tile];
    if (giver != kNobody) {
      if (quotas[giver] > -work / 2 && draft.has_room(giver, 0)) continue;
      quotas[giver] = std::min(0.0, quotas[giver] + work);
      draft.assign(tile, kNobody);
    }
    const auto wants = [&] {
      return quotas[taker] >= work / 2 && draft.has_room(taker, draft.problem().live_bytes[tile]);
    };
    while (taker < draft.node_count() && !wants()) ++taker;
    if (taker == draft.node_count()) continue;
    quotas[taker] -= work;
    draft.assign(tile, taker);
  }
  return std::ranges::all_of(tiles, [&](TileId tile) {
    return draft.owners()[tile] != kNobody || place_anywhere(draft, tile);
  });
}

}  // namespace bellows::plan
