#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/types.hpp"
#include "grid/tiling.hpp"

namespace bellows::plan {

/// Tells costly tiles from slow nodes. A measurement shows only their product, until a tile has
/// been seen on two nodes. Differences that are within the noise are flattened away, so that an
/// even load is planned as one. For one thread at a time.
class CostModel {
 public:
  explicit CostModel(const grid::Tiling& tiling);

  /// One thread of `node` took `seconds[i]` for `tiles[i]`, on average over recent supersteps.
  void observe(NodeId node, std::span<const TileId> tiles, std::span<const float> seconds);
  void forget(NodeId node);

  /// For Problem::work, in seconds on a typical thread. By cell count until anything is measured.
  std::vector<double> work();

  /// Of one thread, relative to a typical one; 1 for an unknown node.
  double speed(NodeId node);

 private:
  /// A mean of recent samples.
  struct Estimate {
    float mean = 0;
    int samples = 0;
    float shown = 0;  ///< What plans are made with: steadier, and zero if it may well be.

    void add(float sample);
  };
  // Costs and slownesses are logarithms, relative to the typical, so that they add up.
  struct TileCost {
    Estimate cost;         ///< Of one cell.
    float doubt = 0;       ///< A surprise that is not believed yet,
    int repeats = 0;       ///< and how many times in a row it has come.
    NodeId seen_on = 0;    ///< Last time.
    bool trusted = false;  ///< No node's slowness can be hiding in `cost`.
  };
  struct Reading {
    TileId tile;
    float time;  ///< For one cell.
  };
  using Census = std::map<NodeId, std::vector<Reading>>;

  /// Takes in the measurements that have gathered. A node's mean nothing until they can be set
  /// beside the others', so this waits for the next question.
  void learn();
  void learn_level();
  void learn_noise();
  void learn_node(NodeId node, const std::vector<Reading>& readings);
  void learn_tiles();
  bool believes(TileId tile, bool moved, const std::vector<float>& surprises) const;
  void recentre();
  void show_nodes();
  void show_tiles();
  float surprise(NodeId node, const Reading& reading);

  grid::Tiling tiling_;
  Census census_;
  std::vector<TileCost> tiles_;  ///< Empty until something is measured.
  std::map<NodeId, Estimate> slowness_;
  float level_ = 0;       ///< A typical cell's time on a typical thread.
  float tile_noise_ = 0;  ///< The standard deviation of one reading.
  float node_noise_ = 0;  ///< The same, of all of a node's readings together.
};

}  // namespace bellows::plan
