#include <algorithm>
#include <set>

#include "plan/owners/stages.hpp"
#include "plan/planner.hpp"

namespace bellows::plan {
namespace {

/// Keeps the tiles that must stay, and if `sticky` those that can. The others go largest first,
/// each to the node with the least room that will do.
std::optional<Assignment> pack_with(const Problem& problem, bool sticky) {
  Assignment owners(problem.live_bytes.size(), kNobody);
  std::vector<std::uint64_t> room;
  for (const Node& node : problem.nodes) room.push_back(node.capacity_bytes);
  std::vector<TileId> homeless;
  for (const bool frozen_pass : {true, false}) {
    for (TileId tile = 0; tile < owners.size(); ++tile) {
      const NodeIndex owner = problem.owner_of(tile);
      const bool stays = owner != kNobody && !problem.nodes[owner].leaving;
      const bool frozen = stays && problem.is_frozen(tile);
      if (frozen != frozen_pass) continue;
      if (stays && (frozen || sticky || !problem.nodes[owner].may_receive) &&
          room[owner] >= problem.live_bytes[tile]) {
        room[owner] -= problem.live_bytes[tile];
        owners[tile] = owner;
      } else if (frozen) {
        return std::nullopt;
      } else {
        homeless.push_back(tile);
      }
    }
  }
  std::ranges::stable_sort(homeless, std::greater{},
                           [&](TileId tile) { return problem.live_bytes[tile]; });
  std::set<std::pair<std::uint64_t, NodeIndex>> by_room;
  for (NodeIndex node = 0; node < room.size(); ++node) {
    const Node& it = problem.nodes[node];
    if (it.receives()) by_room.emplace(room[node], node);
  }
  for (const TileId tile : homeless) {
    const auto tightest = by_room.lower_bound({problem.live_bytes[tile], 0});
    if (tightest == by_room.end()) return std::nullopt;
    auto entry = by_room.extract(tightest);
    owners[tile] = entry.value().second;
    entry.value().first -= problem.live_bytes[tile];
    by_room.insert(std::move(entry));
  }
  return owners;
}

}  // namespace

std::optional<Assignment> pack(const Problem& problem) {
  auto owners = pack_with(problem, /*sticky=*/true);
  return owners ? owners : pack_with(problem, /*sticky=*/false);
}

bool fits(const Problem& problem) {
  const std::uint64_t largest = std::max<std::uint64_t>(1, std::ranges::max(problem.live_bytes));
  const std::uint64_t tiles = problem.live_bytes.size();
  std::uint64_t places = 0;
  for (const Node& node : problem.nodes) {
    if (!node.leaving) places += std::min(tiles, node.capacity_bytes / largest);
  }
  return places >= tiles || pack(problem).has_value();
}

}  // namespace bellows::plan
