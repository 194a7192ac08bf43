#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "plan/owners/stages.hpp"

namespace bellows::plan {
namespace {

/// Of a member's tiles. Ties go to the first node.
NodeIndex commonest(std::span<const NodeIndex> nodes) {
  std::map<NodeIndex, std::size_t> counts;
  for (const NodeIndex node : nodes) ++counts[node];
  return std::ranges::max_element(counts, {}, [](const auto& one) { return one.second; })->first;
}

}  // namespace

Problem with_members_as_tiles(const Problem& problem) {
  const grid::Tiling& tiling = problem.tiling;
  Problem whole{.tiling = {tiling.extent(), {}, {1, 1, 1}, {1, 1, 1}, tiling.members()},
                .nodes = problem.nodes};
  for (Node& node : whole.nodes) node.threads = 1;  // They all share a member's tiles.
  const TileId each = tiling.tiles_per_member();
  for (TileId first = 0; first < tiling.tile_count(); first += each) {
    const auto own = [&](const auto& all) { return std::span(all).subspan(first, each); };
    const auto sum = [&](const auto& all) { return std::reduce(own(all).begin(), own(all).end()); };
    whole.work.push_back(sum(problem.work));
    whole.bytes.push_back(sum(problem.bytes));
    whole.live_bytes.push_back(sum(problem.live_bytes));
    if (!problem.owners.empty()) whole.owners.push_back(commonest(own(problem.owners)));
    if (!problem.shadows.empty()) whole.shadows.push_back(commonest(own(problem.shadows)));
    whole.frozen.push_back(std::ranges::any_of(std::views::iota(first, first + each),
                                               [&](TileId id) { return problem.is_frozen(id); }));
  }
  return whole;
}

std::optional<Assignment> tiles_with_members(const Problem& problem, const Assignment& of_members) {
  Assignment owners;
  for (TileId tile = 0; tile < problem.tiling.tile_count(); ++tile) {
    const NodeIndex now = problem.owner_of(tile);
    const NodeIndex wanted = of_members[problem.tiling.member(tile)];
    const bool can_stay = now != kNobody && !problem.nodes[now].leaving;
    const bool can_go = problem.nodes[wanted].receives() && !(can_stay && problem.is_frozen(tile));
    if (!can_go && !can_stay) return std::nullopt;
    owners.push_back(can_go ? wanted : now);
  }
  return owners;
}

}  // namespace bellows::plan
