#include <algorithm>
#include <tuple>

#include "base/check.hpp"
#include "plan/planner.hpp"

namespace bellows::plan {

Assignment choose_owners_among(const Problem& problem,
                               const std::vector<std::vector<NodeIndex>>& holders) {
  Assignment owners(holders.size(), kNobody);
  std::vector<double> work(problem.nodes.size());
  std::vector<std::uint64_t> live_bytes(problem.nodes.size());
  const auto give = [&](TileId tile, NodeIndex node) {
    owners[tile] = node;
    work[node] += problem.work[tile];
    live_bytes[node] += problem.live_bytes[tile];
  };
  const auto leaving = [&](NodeIndex node) { return problem.nodes[node].leaving; };

  std::vector<TileId> open;
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    BELLOWS_CHECK(!holders[tile].empty());
    const NodeIndex owner = problem.owners.empty() ? kNobody : problem.owners[tile];
    if (std::ranges::count(holders[tile], owner) > 0 &&
        (!leaving(owner) || std::ranges::all_of(holders[tile], leaving))) {
      give(tile, owner);
    } else {
      open.push_back(tile);
    }
  }

  // Tiles with no choice go first, and then the costliest, so that the rest can even things out.
  std::ranges::stable_sort(open, {}, [&](TileId tile) {
    return std::pair(holders[tile].size() > 1, -problem.work[tile]);
  });
  for (const TileId tile : open) {
    give(tile, std::ranges::min(holders[tile], {}, [&](NodeIndex index) {
           const Node& node = problem.nodes[index];
           const bool full = live_bytes[index] + problem.live_bytes[tile] > node.capacity_bytes;
           return std::tuple(node.leaving, full, (work[index] + problem.work[tile]) / node.speed);
         }));
  }
  return owners;
}

}  // namespace bellows::plan
