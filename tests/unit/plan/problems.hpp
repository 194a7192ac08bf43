#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <random>
#include <vector>

#include "plan/planner.hpp"

// Problems for the planner's tests and benchmark, and measures of its answers.
namespace bellows::plan::testing {

inline void add_nodes(Problem& problem, std::size_t count) {
  std::uint32_t host = 0;
  for (const Node& node : problem.nodes) host = std::max(host, node.host + 1);
  for (; count > 0; --count) problem.nodes.push_back({.host = host++});
}

/// A fresh, even problem with each node on its own host.
inline Problem even_problem(const grid::Tiling& tiling, std::size_t nodes) {
  Problem problem{.tiling = tiling};
  for (TileId tile = 0; tile < tiling.tile_count(); ++tile) {
    problem.work.push_back(1e-6 * tiling.cells(tile));
    problem.bytes.push_back(8 * tiling.cells(tile));
  }
  problem.live_bytes = problem.bytes;
  add_nodes(problem, nodes);
  return problem;
}

inline grid::Tiling cubes(std::int64_t x, std::int64_t y, std::int64_t z) {
  return {{32 * x, 32 * y, 32 * z}, {}, {x, y, z}};
}

/// Makes `owners` the present layout, with keepers, and removes the leavers.
inline void adopt(Problem& problem, const Assignment& owners) {
  problem.keepers = choose_keepers(problem, owners);
  problem.owners = owners;
  std::vector<NodeIndex> index;
  NodeIndex next = 0;
  for (const Node& node : problem.nodes) index.push_back(node.leaving ? kNobody : next++);
  for (NodeIndex& node : problem.owners) node = index[node];
  for (NodeIndex& node : problem.keepers) node = index[node];
  std::erase_if(problem.nodes, [](const Node& node) { return node.leaving; });
  for (Node& node : problem.nodes) node.may_receive = true;
}

inline Problem settled(Problem problem) {
  adopt(problem, choose_owners(problem).value());
  return problem;
}

/// Adds a wave of nodes, or marks random ones as leaving, so that `size` will be left.
inline void resize_to(Problem& problem, std::size_t size, std::mt19937& random) {
  for (Node& node : problem.nodes) node.may_receive = size <= problem.nodes.size();
  if (size >= problem.nodes.size()) return add_nodes(problem, size - problem.nodes.size());
  for (std::size_t left = problem.nodes.size(); left > size;) {
    Node& node = problem.nodes[random() % problem.nodes.size()];
    left -= !node.leaving;
    node.leaving = true;
  }
}

/// Makes a ball of tiles around a random one `factor` times as costly as a plain tile.
inline void add_hot_region(Problem& problem, double radius, double factor, std::mt19937& random) {
  const auto centre = problem.tiling.position(random() % problem.work.size());
  for (TileId tile = 0; tile < problem.work.size(); ++tile) {
    const auto at = problem.tiling.position(tile);
    double square = 0;
    for (int d = 0; d < 3; ++d) square += (at[d] - centre[d]) * (at[d] - centre[d]);
    if (square <= radius * radius) problem.work[tile] = factor * 1e-6 * problem.tiling.cells(tile);
  }
}

inline std::vector<double> bytes_on(const Problem& problem, const Assignment& nodes) {
  std::vector<double> bytes(problem.nodes.size());
  for (TileId tile = 0; tile < nodes.size(); ++tile) bytes[nodes[tile]] += problem.bytes[tile];
  return bytes;
}

/// The most bytes on a node, over the mean of the nodes that stay.
inline double peak_bytes(const Problem& problem, const Assignment& nodes) {
  const auto bytes = bytes_on(problem, nodes);
  return std::ranges::max(bytes) * std::ranges::count(problem.nodes, false, &Node::leaving) /
         std::accumulate(bytes.begin(), bytes.end(), 0.0);
}

inline double moved_bytes(const Problem& problem, const Assignment& owners) {
  double moved = 0;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] != problem.owners[tile]) moved += problem.bytes[tile];
  }
  return moved;
}

/// With equal tiles, the least that leaves the nodes which stay within one tile of each other.
inline double least_bytes(const Problem& problem) {
  const std::size_t staying = std::ranges::count(problem.nodes, false, &Node::leaving);
  const double tile = problem.bytes[0];
  const double low = tile * (problem.bytes.size() / staying);
  const double high = tile * ((problem.bytes.size() + staying - 1) / staying);
  const auto bytes = bytes_on(problem, problem.owners);
  double out = 0;
  double in = 0;
  for (NodeIndex node = 0; node < bytes.size(); ++node) {
    out += problem.nodes[node].leaving ? bytes[node] : std::max(0.0, bytes[node] - high);
    in += problem.nodes[node].leaving ? 0 : std::max(0.0, low - bytes[node]);
  }
  return std::max(out, in);
}

/// The step time from taking tiles costliest first, each to the node that would finish it first,
/// with no regard for bytes or shape. Close to the best that the tiles allow.
inline Seconds greedy_step_time(const Problem& problem) {
  std::vector<TileId> tiles(problem.work.size());
  std::iota(tiles.begin(), tiles.end(), 0);
  std::ranges::stable_sort(tiles, {}, [&](TileId tile) { return -problem.work[tile]; });
  std::vector<double> load(problem.nodes.size());
  Assignment owners(tiles.size());
  for (const TileId tile : tiles) {
    Seconds best = 1e300;
    for (NodeIndex index = 0; index < load.size(); ++index) {
      const Node& node = problem.nodes[index];
      const double work = problem.work[tile];
      const Seconds time = std::max(load[index] + work, work * node.threads) / node.speed;
      if (!node.leaving && time < best) std::tie(best, owners[tile]) = std::pair(time, index);
    }
    load[owners[tile]] += problem.work[tile];
  }
  return step_time(problem, owners);
}

/// How many different keepers each node's tiles have.
inline std::vector<std::size_t> keeper_counts(const Problem& problem, const Assignment& owners,
                                              const Assignment& keepers) {
  std::vector<std::vector<NodeIndex>> seen(problem.nodes.size());
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    auto& list = seen[owners[tile]];
    if (std::ranges::count(list, keepers[tile]) == 0) list.push_back(keepers[tile]);
  }
  std::vector<std::size_t> counts;
  for (const auto& list : seen) {
    if (!list.empty()) counts.push_back(list.size());
  }
  return counts;
}

}  // namespace bellows::plan::testing
