#include <algorithm>

#include "plan/planner.hpp"

namespace bellows::plan {

void employ_idle_nodes(const Problem& problem, Assignment& owners) {
  std::vector<std::size_t> tiles_on(problem.nodes.size());
  for (const NodeIndex owner : owners) ++tiles_on[owner];
  std::vector<NodeIndex> idle;
  for (NodeIndex index = 0; index < tiles_on.size(); ++index) {
    if (tiles_on[index] == 0 && problem.nodes[index].receives()) idle.push_back(index);
  }
  if (idle.empty()) return;

  // Costs are only estimates.
  const Seconds limit = 1.05 * step_time(problem, owners);
  for (const NodeIndex index : idle) {
    const Node& node = problem.nodes[index];
    const auto may_take = [&](TileId tile) {
      const bool is_frozen = problem.is_frozen(tile) && problem.owners[tile] == owners[tile];
      const Node& timed = node.is_timed ? node : problem.nodes[owners[tile]];
      const Seconds time = timed.time_on_one_thread(problem.work[tile]);
      return tiles_on[owners[tile]] > 1 && !is_frozen && time <= limit &&
             problem.live_bytes[tile] <= node.capacity_bytes;
    };
    // An unknown node is least likely to be found too slow for the cheapest tile.
    const auto is_better = [&](TileId tile, TileId other) {
      if (problem.work[tile] < 0.95 * problem.work[other]) return true;
      return problem.work[tile] < 1.05 * problem.work[other] &&
             tiles_on[owners[tile]] > tiles_on[owners[other]];
    };
    std::optional<TileId> best;
    for (TileId tile = 0; tile < owners.size(); ++tile) {
      if (may_take(tile) && (!best || is_better(tile, *best))) best = tile;
    }
    if (!best) continue;
    --tiles_on[owners[*best]];
    ++tiles_on[owners[*best] = index];
  }
}

}  // namespace bellows::plan
