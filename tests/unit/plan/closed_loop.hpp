#pragma once

#include "plan/cost_model.hpp"
#include "problems.hpp"

namespace bellows::plan::testing {

/// Standard deviations of the logarithm of a measured time.
struct Noise {
  double tile = 0;
  double node = 0;      ///< Shared by all of a node's tiles in one census.
  double outliers = 0;  ///< The part of the readings that are two to five times too long.
};

inline constexpr Noise kPaced = {0.02, 0.005, 0};
inline constexpr Noise kSharedCores = {0.2, 0.07, 0.02};

/// Measures a job whose true costs are known, and plans from the measurements alone.
class ClosedLoop {
 public:
  /// `truth` has its first layout already.
  ClosedLoop(Problem truth, Noise noise, unsigned seed)
      : truth(std::move(truth)), model(this->truth.tiling), noise_(noise), random_(seed) {}

  static NodeId id(const Node& node) { return node.host + 1; }

  void census() {
    std::vector<std::vector<TileId>> tiles(truth.nodes.size());
    for (TileId tile = 0; tile < truth.owners.size(); ++tile) {
      tiles[truth.owners[tile]].push_back(tile);
    }
    for (NodeIndex node = 0; node < tiles.size(); ++node) {
      const double luck = noise_.node * normal_(random_);
      std::vector<float> seconds;
      for (const TileId tile : tiles[node]) {
        const double outlier = uniform_(random_) < noise_.outliers ? 2 + 3 * uniform_(random_) : 1;
        seconds.push_back(truth.work[tile] / truth.nodes[node].speed * outlier *
                          std::exp(luck + noise_.tile * normal_(random_)));
      }
      model.observe(id(truth.nodes[node]), tiles[node], seconds);
    }
  }

  /// Plans, and adopts the plan. Returns whether any tile moved.
  bool replan() {
    Problem believed = truth;
    believed.work = model.work();
    for (Node& node : believed.nodes) node.speed = model.speed(id(node));
    const Assignment owners = choose_owners(believed).value();
    const bool moved = owners != truth.owners;
    adopt(truth, owners);
    return moved;
  }

  /// Returns how many of the rounds led to a resize.
  int rounds(int count) {
    int resizes = 0;
    for (; count > 0; --count) {
      census();
      resizes += replan();
    }
    return resizes;
  }

  double over_greedy() const { return step_time(truth, truth.owners) / greedy_step_time(truth); }

  Problem truth;
  CostModel model;

 private:
  Noise noise_;
  std::mt19937 random_;
  std::normal_distribution<double> normal_;
  std::uniform_real_distribution<double> uniform_;
};

}  // namespace bellows::plan::testing
