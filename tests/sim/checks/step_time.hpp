#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

using Holdings = std::map<NodeId, std::vector<TileId>>;

inline Holdings holdings_of(const wire::Layout& layout) {
  Holdings holdings;
  for (int tile = 0; tile < layout.owners_size(); ++tile) {
    holdings[layout.nodes(static_cast<int>(layout.owners(tile)))].push_back(tile);
  }
  return holdings;
}

/// How long a healthy node computes, if each tile in turn goes to the thread that is free first.
inline Seconds step_time(Cluster& cluster, NodeId node, const std::vector<TileId>& tiles) {
  const MachineSpec& spec = cluster.process(node).machine().spec;
  std::vector<Seconds> threads(spec.threads);
  for (const TileId tile : tiles) {
    *std::ranges::min_element(threads) += cluster.scenario().kernel_s[tile] / spec.speed;
  }
  return std::ranges::max(threads);
}

inline Seconds step_time(Cluster& cluster, const Holdings& holdings) {
  Seconds slowest = 0;
  for (const auto& [node, tiles] : holdings) {
    slowest = std::max(slowest, step_time(cluster, node, tiles));
  }
  return slowest;
}

}  // namespace bellows::sim
