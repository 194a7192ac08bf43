#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <ranges>

#include "plan/planner.hpp"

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
    for (TileId tile = 0; tile < problem_.owners.size(); ++tile) {
      const NodeIndex owner = problem_.owners[tile];
      if (!problem_.nodes[owner].leaving &&
          (is_fixed(tile) || !is_too_much(owner, loads_[owner].work)))
        problem_.frozen[tile] = true;
    }
    return std::move(problem_);
  }

 private:
  struct Load {
    double work = 0;
    double fixed_work = 0;  ///< That cannot make room for another tile.
    double fixed_bytes = 0;
  };

  bool is_fixed(TileId tile) const {
    return problem_.frozen[tile] || problem_.work[tile] > bulky_work_;
  }
  bool is_too_much(NodeIndex node, double work) const {
    return work / problem_.nodes[node].speed > kOverloaded * even_s_;
  }

  void count(TileId tile, double times) {
    Load& load = loads_[problem_.owners[tile]];
    load.work += times * problem_.work[tile];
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
