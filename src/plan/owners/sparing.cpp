#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <ranges>

#include "plan/planner.hpp"
#include "plan/preemptibles.hpp"

namespace bellows::plan {
namespace {

// These three are shares of an even superstep.
/// A tile that takes longer does not fit into what is left over on an even layout.
constexpr double kBulky = 0.05;
/// A node that takes longer gives tiles away.
constexpr double kOverloaded = 1.025;
/// Nodes that would have to give away about this much less are preferred.
constexpr double kWorthSparing = 0.1;

/// Places the bulky tiles that have to move. Small ones can then make room for them.
class Placing {
 public:
  explicit Placing(const Problem& problem) : problem_(problem), loads_(problem.nodes.size()) {
    double speed = 0;
    double staying = 0;
    for (const Node& node : problem.nodes | std::views::filter(std::not_fn(&Node::leaving))) {
      speed += node.speed;
      ++staying;
    }
    const double work = std::reduce(problem.work.begin(), problem.work.end());
    even_s_ = work / speed;
    bulky_work_ = kBulky * work / staying;
    problem_.frozen.resize(problem.owners.size());
    for (TileId tile = 0; tile < problem.owners.size(); ++tile) count(tile, 1);
  }

  /// The same problem, with only the small tiles of overloaded nodes and of leavers left to move.
  Problem run() && {
    for (const TileId tile : bulky_tiles_to_move()) place(tile);
    fill_nodes_that_are_short_of_room();
    for (TileId tile = 0; tile < problem_.owners.size(); ++tile) {
      const NodeIndex owner = problem_.owners[tile];
      const bool gives = is_too_much(owner, loads_[owner].work) || is_too_heavy(owner);
      if (!problem_.nodes[owner].leaving && (is_fixed(tile) || !gives))
        problem_.frozen[tile] = true;
    }
    return std::move(problem_);
  }

 private:
  struct Load {
    double work = 0;
    double bytes = 0;
    double fixed_work = 0;  ///< That cannot make room for another tile.
    double fixed_bytes = 0;
  };

  bool is_fixed(TileId tile) const {
    return problem_.frozen[tile] || problem_.work[tile] > bulky_work_;
  }
  bool is_too_much(NodeIndex node, double work) const {
    return work / problem_.nodes[node].speed > kOverloaded * even_s_;
  }

  /// A bulky tile can take a preemptible node past the bytes that it is allowed.
  bool is_too_heavy(NodeIndex index) const {
    const Node& node = problem_.nodes[index];
    return node.preemptible && loads_[index].bytes > static_cast<double>(node.capacity_bytes);
  }

  void count(TileId tile, double times) {
    Load& load = loads_[problem_.owners[tile]];
    load.work += times * problem_.work[tile];
    load.bytes += times * static_cast<double>(problem_.live_bytes[tile]);
    if (!is_fixed(tile)) return;
    load.fixed_work += times * problem_.work[tile];
    load.fixed_bytes += times * static_cast<double>(problem_.live_bytes[tile]);
  }

  /// A node gives its cheapest first. The result has the costliest first.
  std::vector<TileId> bulky_tiles_to_move() {
    std::vector<TileId> bulky;
    for (TileId tile = 0; tile < problem_.owners.size(); ++tile) {
      if (is_fixed(tile) && !problem_.frozen[tile]) bulky.push_back(tile);
    }
    std::ranges::stable_sort(bulky, {}, [&](TileId tile) { return problem_.work[tile]; });
    std::vector<TileId> moving;
    for (const TileId tile : bulky) {
      const NodeIndex owner = problem_.owners[tile];
      if (!problem_.nodes[owner].leaving && !is_too_much(owner, loads_[owner].fixed_work)) continue;
      count(tile, -1);
      moving.push_back(tile);
    }
    std::ranges::reverse(moving);
    return moving;
  }

  void place(TileId tile) {
    const NodeIndex home = problem_.owners[tile];
    const double work = problem_.work[tile];
    const auto harm = [&](NodeIndex index) {
      const Node& node = problem_.nodes[index];
      const Load& load = loads_[index];
      const bool may = (node.receives() || (index == home && !node.leaving)) &&
                       load.fixed_bytes + static_cast<double>(problem_.live_bytes[tile]) <=
                           static_cast<double>(node.capacity_bytes);
      const Seconds least_s = (load.fixed_work + work) / node.speed;
      const Seconds excess_s = std::max(0.0, (load.work + work) / node.speed - even_s_);
      return std::tuple(!may, std::max({least_s, even_s_, node.time_on_one_thread(work)}),
                        index != home, std::round(excess_s / (kWorthSparing * even_s_)), least_s);
    };
    const NodeIndex best = std::ranges::min(
        std::views::iota(NodeIndex{0}, static_cast<NodeIndex>(loads_.size())), {}, harm);
    if (!std::get<0>(harm(best))) problem_.owners[tile] = best;
    count(tile, 1);
  }

  /// A node that has room for too few small tiles stays partly idle, and all others make up for it.
  /// So it gets a bulky one from a node that has the room.
  void fill_nodes_that_are_short_of_room() {
    const auto light = with_cheap_tiles_for_stable_nodes(problem_);
    const std::vector<Node>& sizes = (light ? *light : problem_).nodes;
    std::vector<TileId> bulky;
    Load small;
    for (TileId tile = 0; tile < problem_.owners.size(); ++tile) {
      if (problem_.work[tile] <= bulky_work_) {
        small.work += problem_.work[tile];
        small.bytes += static_cast<double>(problem_.live_bytes[tile]);
      } else if (!problem_.frozen[tile]) {
        bulky.push_back(tile);
      }
    }
    // The work that it lacks even when it is full of small tiles.
    const auto lack = [&](NodeIndex node) {
      const double room = static_cast<double>(sizes[node].capacity_bytes) - loads_[node].bytes;
      return even_s_ * sizes[node].speed - loads_[node].work -
             std::max(0.0, room) * small.work / std::max(1.0, small.bytes);
    };
    for (NodeIndex node = 0; node < loads_.size(); ++node) {
      while (sizes[node].receives() && sizes[node].preemptible && lack(node) > bulky_work_) {
        const double lacking = lack(node);
        const auto merit = [&](TileId tile) {
          const double work = problem_.work[tile];
          const NodeIndex owner = problem_.owners[tile];
          const bool fits =
              !is_too_much(node, loads_[node].work + work) &&
              lack(owner) + work < std::min(bulky_work_, lacking) &&
              loads_[node].fixed_bytes + static_cast<double>(problem_.live_bytes[tile]) <=
                  static_cast<double>(sizes[node].capacity_bytes);
          return fits ? work : 0;
        };
        const auto best = std::ranges::max_element(bulky, {}, merit);
        if (best == bulky.end() || merit(*best) == 0) break;
        count(*best, -1);
        problem_.owners[*best] = node;
        count(*best, 1);
        bulky.erase(best);
      }
    }
  }

  Problem problem_;
  std::vector<Load> loads_;
  Seconds even_s_ = 0;
  double bulky_work_ = 0;
};

}  // namespace

std::optional<Assignment> choose_owners_sparingly(const Problem& problem) {
  if (!fits(problem) || std::ranges::max(problem.work) <= 0) return std::nullopt;
  return choose_owners(Placing(problem).run());
}

}  // namespace bellows::plan
