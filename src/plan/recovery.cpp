#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "plan/planner.hpp"
#include "plan/preemptibles.hpp"

namespace bellows::plan {
namespace {

/// Relieves the busiest node, a tile at a time, for as long as that shortens the superstep.
class Spreading {
 public:
  Spreading(const Problem& problem, const Holders& holders, Assignment owners)
      : problem_(problem),
        holders_(holders),
        owners_(std::move(owners)),
        loads_(problem.nodes.size()) {
    for (TileId tile = 0; tile < owners_.size(); ++tile) give(tile, owners_[tile]);
  }

  Assignment spread() {
    const Seconds enough = good_enough();
    const auto nodes = std::views::iota(NodeIndex{0}, static_cast<NodeIndex>(loads_.size()));
    // Each round frees one node of a tile. That many are enough, and bound the planning.
    for (std::size_t rounds = owners_.size(); rounds > 0; --rounds) {
      const NodeIndex busiest = std::ranges::max(nodes, {}, [&](NodeIndex n) { return time(n); });
      if (time(busiest) <= enough || !relieve(busiest)) break;
    }
    return owners_;
  }

 private:
  struct Load {
    std::vector<TileId> tiles;
    double work = 0;
    std::uint64_t live_bytes = 0;
  };

  Seconds time(NodeIndex node, double more_work = 0) const {
    return (loads_[node].work + more_work) / problem_.nodes[node].speed;
  }

  /// A tile passed on has no neighbours there, so none goes for less than the loss has cost.
  Seconds good_enough() const {
    constexpr double kNearlyEven = 1.05;
    double work = 0;
    double speed = 0;
    Seconds before = 0;
    for (NodeIndex node = 0; node < loads_.size(); ++node) {
      if (loads_[node].tiles.empty()) continue;
      work += loads_[node].work;
      speed += problem_.nodes[node].speed;
      double taken_over = 0;
      for (const TileId tile : loads_[node].tiles) {
        if (problem_.owners[tile] != node) taken_over += problem_.work[tile];
      }
      before = std::max(before, time(node, -taken_over));
    }
    return std::max(before, kNearlyEven * work / speed);
  }

  bool has_room(NodeIndex node, TileId tile) const {
    return !problem_.nodes[node].leaving &&
           loads_[node].live_bytes + problem_.live_bytes[tile] <= most_bytes_[node];
  }

  /// Looks for the shortest chain along which each node can pass the next a tile, and all end up
  /// less busy than `busiest` is.
  bool relieve(NodeIndex busiest) {
    constexpr double kLeastGain = 0.01;
    const Seconds limit = (1 - kLeastGain) * time(busiest);
    std::map<NodeIndex, TileId> gains;
    for (std::deque<NodeIndex> open{busiest}; !open.empty(); open.pop_front()) {
      const NodeIndex from = open.front();
      std::optional<std::pair<Seconds, NodeIndex>> best;
      for (const TileId tile : loads_[from].tiles) {
        const double work = problem_.work[tile];
        if (work == 0) continue;
        if (from != busiest && time(from, problem_.work[gains.at(from)] - work) >= limit) continue;
        for (const NodeIndex to : holders_[tile]) {
          if (to == busiest || !has_room(to, tile) || !gains.emplace(to, tile).second) continue;
          open.push_back(to);
          const std::pair end(time(to, work), to);
          if (end.first < limit && (!best || end < *best)) best = end;
        }
      }
      if (!best) continue;
      for (NodeIndex to = best->second; to != busiest;) to = pass(gains.at(to), to);
      return true;
    }
    return false;
  }

  /// Returns the node that had it.
  NodeIndex pass(TileId tile, NodeIndex to) {
    const NodeIndex from = owners_[tile];
    std::erase(loads_[from].tiles, tile);
    loads_[from].work -= problem_.work[tile];
    loads_[from].live_bytes -= problem_.live_bytes[tile];
    give(tile, to);
    return from;
  }

  void give(TileId tile, NodeIndex node) {
    owners_[tile] = node;
    loads_[node].tiles.push_back(tile);
    loads_[node].work += problem_.work[tile];
    loads_[node].live_bytes += problem_.live_bytes[tile];
  }

  const Problem& problem_;
  const Holders& holders_;
  Assignment owners_;
  std::vector<Load> loads_;
  const std::vector<std::uint64_t> most_bytes_ = most_bytes_to_give(problem_);
};

}  // namespace

Assignment choose_owners_among(const Problem& problem, const Holders& holders) {
  Assignment owners(holders.size(), kNobody);
  std::vector<double> work(problem.nodes.size());
  std::vector<std::uint64_t> live_bytes(problem.nodes.size());
  const auto give = [&](TileId tile, NodeIndex node) {
    owners[tile] = node;
    work[node] += problem.work[tile];
    live_bytes[node] += problem.live_bytes[tile];
  };
  const std::vector<std::uint64_t> most_bytes = most_bytes_to_give(problem);
  const auto leaving = [&](NodeIndex node) { return problem.nodes[node].leaving; };

  std::vector<TileId> open;
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    BELLOWS_CHECK(!holders[tile].empty());
    const NodeIndex owner = problem.owner_of(tile);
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
           const std::uint64_t bytes = live_bytes[index] + problem.live_bytes[tile];
           const bool full = bytes > node.capacity_bytes;
           const bool heavy = bytes > most_bytes[index];
           return std::tuple(node.leaving, full, heavy,
                             (work[index] + problem.work[tile]) / node.speed);
         }));
  }
  return owners;
}

double most_bytes_lacking(const Problem& problem, const Holders& holders, const Assignment& nodes) {
  std::vector<double> bytes(problem.nodes.size());
  for (TileId tile = 0; tile < nodes.size(); ++tile) {
    if (std::ranges::count(holders[tile], nodes[tile]) == 0)
      bytes[nodes[tile]] += problem.bytes[tile];
  }
  return std::ranges::max(bytes);
}

std::vector<double> work_of_costly_tiles(const Problem& problem) {
  constexpr double kCostly = 0.2;
  const double share = std::reduce(problem.work.begin(), problem.work.end()) /
                       static_cast<double>(problem.nodes.size());
  std::vector<double> work = problem.work;
  std::ranges::replace_if(work, [&](double tile) { return tile < kCostly * share; }, 0.0);
  return work;
}

Assignment spread_among(const Problem& problem, const Holders& holders, Assignment owners) {
  Assignment best = Spreading(problem, holders, owners).spread();
  // A node that has come by two costly tiles is not relieved by passing one on: the next node would
  // be as busy, until it had passed on many cheap ones. So costly tiles are also spread as if there
  // were no others, and the cheap ones then make room for them.
  Problem coarse = problem;
  coarse.work = work_of_costly_tiles(problem);
  if (coarse.work == problem.work || std::ranges::max(coarse.work) == 0) return best;
  owners = Spreading(coarse, holders, std::move(owners)).spread();
  owners = Spreading(problem, holders, std::move(owners)).spread();
  return step_time(problem, owners) < step_time(problem, best) ? owners : best;
}

}  // namespace bellows::plan
