#include "plan/preemptibles.hpp"

#include <algorithm>
#include <numeric>

namespace bellows::plan {
namespace {

// These three are of a node's share, by its speed.
constexpr double kMostBytesOnPreemptible = 1.05;
/// It needs some cheap tiles to give away, if it is to make room for a costly one.
constexpr double kLeastCheapOnPreemptible = 0.7;
constexpr double kMostCheapOnStable = 2;
/// Of a superstep. The rest is for the costly tiles that nobody else has time for.
constexpr double kLongestOnCheapTiles = 0.9;
/// The same, when nodes have gone. Stable ones then take the costly tiles that those have left.
constexpr double kUsualOnCheapTiles = 0.6;
constexpr std::uint64_t kOddTiles = 2;

/// Of the nodes that stay.
struct Speeds {
  double stable = 0;
  double preemptible = 0;

  explicit Speeds(const Problem& problem) {
    for (const Node& node : problem.nodes) {
      if (!node.leaving) (node.preemptible ? preemptible : stable) += node.speed;
    }
  }
  double all() const { return stable + preemptible; }
};

double all_bytes(const Problem& problem) {
  return static_cast<double>(std::reduce(problem.live_bytes.begin(), problem.live_bytes.end()));
}

/// They need room for more tiles, two saves of them, and two of its part of the preemptible nodes'
/// tiles.
bool can_stable_nodes_take_more(const Problem& problem, const Speeds& speeds) {
  if (speeds.stable == 0 || speeds.preemptible == 0) return false;
  const double shares = 3 * kMostCheapOnStable + 2 * speeds.preemptible / speeds.stable;
  const double bytes_for_speed = shares * all_bytes(problem) / speeds.all();
  return std::ranges::all_of(problem.nodes, [&](const Node& node) {
    return node.leaving || node.preemptible ||
           static_cast<double>(node.capacity_bytes) >= bytes_for_speed * node.speed;
  });
}

double bytes_for_stable_nodes(const Problem& problem, const Speeds& speeds) {
  std::vector<TileId> tiles(problem.work.size());
  std::iota(tiles.begin(), tiles.end(), 0);
  std::ranges::stable_sort(tiles, {}, [&](TileId tile) {
    return problem.work[tile] / std::max(1.0, static_cast<double>(problem.live_bytes[tile]));
  });
  const double share = speeds.stable / speeds.all();
  double work = kUsualOnCheapTiles * share * std::reduce(problem.work.begin(), problem.work.end());
  double bytes = 0;
  for (const TileId tile : tiles) {
    work -= problem.work[tile];
    if (work >= 0) bytes += static_cast<double>(problem.live_bytes[tile]);
  }
  return std::min(bytes, kMostCheapOnStable * share * all_bytes(problem));
}

}  // namespace

std::vector<std::uint64_t> most_bytes_to_give(const Problem& problem) {
  const double all = all_bytes(problem);
  const double speed = Speeds(problem).all();
  const std::uint64_t odd_tiles = kOddTiles * std::ranges::max(problem.live_bytes);
  std::vector<std::uint64_t> most;
  for (const Node& node : problem.nodes) {
    most.push_back(node.capacity_bytes);
    if (!node.preemptible || node.leaving) continue;
    const auto share =
        static_cast<std::uint64_t>(kMostBytesOnPreemptible * all * node.speed / speed);
    most.back() = std::min(node.capacity_bytes, share + odd_tiles);
  }
  return most;
}

std::optional<Problem> with_cheap_tiles_for_stable_nodes(const Problem& problem) {
  const Speeds speeds(problem);
  if (!can_stable_nodes_take_more(problem, speeds)) return std::nullopt;
  const double all = all_bytes(problem);
  const double for_speed = (all - bytes_for_stable_nodes(problem, speeds)) / speeds.preemptible;
  if (for_speed >= all / speeds.all()) return std::nullopt;
  std::vector<std::uint64_t> held(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (problem.owners[tile] != kNobody) held[problem.owners[tile]] += problem.live_bytes[tile];
  }
  const std::uint64_t odd_tiles = kOddTiles * std::ranges::max(problem.live_bytes);
  Problem light = problem;
  for (NodeIndex index = 0; index < held.size(); ++index) {
    Node& node = light.nodes[index];
    if (!node.preemptible || node.leaving) continue;
    const auto most = static_cast<std::uint64_t>(for_speed * node.speed) + odd_tiles;
    node.capacity_bytes = std::min(node.capacity_bytes, std::max(held[index], most));
  }
  return light;
}

Seconds lead_of_stable_nodes(const Problem& problem, std::span<const TileId> cheap) {
  const Speeds speeds(problem);
  if (!can_stable_nodes_take_more(problem, speeds)) return 0;
  double work = 0;
  for (const TileId tile : cheap) work += problem.work[tile];
  const Seconds even_s = work / speeds.all();
  const Seconds step_s = std::reduce(problem.work.begin(), problem.work.end()) / speeds.all();
  const Seconds stable_s =
      std::min({(work - kLeastCheapOnPreemptible * even_s * speeds.preemptible) / speeds.stable,
                kMostCheapOnStable * even_s, kLongestOnCheapTiles * step_s});
  const Seconds preemptible_s = (work - stable_s * speeds.stable) / speeds.preemptible;
  return std::max(0.0, stable_s - preemptible_s);
}

}  // namespace bellows::plan
