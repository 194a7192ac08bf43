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
/// even load is planned as one. Not safe to share between threads, even for questions.
class CostModel {
 public:
  explicit CostModel(const grid::Tiling& tiling);

  /// One thread of `node` took `seconds[i]` for `tiles[i]`, on average over recent supersteps.
  void observe(NodeId node, std::span<const TileId> tiles, std::span<const float> seconds);
  void forget(NodeId node);

  /// For Problem::work, in seconds on a typical thread. By cell count until anything is measured.
  std::vector<double> work() const;

  /// Of one thread, relative to a typical one; 1 for an unknown node.
  double speed(NodeId node) const;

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
  void digest() const;
  void learn_level() const;
  void learn_noise() const;
  void learn_node(NodeId node, const std::vector<Reading>& readings) const;
  void learn_tiles() const;
  bool believes(TileId tile, bool moved, const std::vector<float>& surprises) const;
  void recentre() const;
  void show_nodes() const;
  void show_tiles() const;
  float surprise(NodeId node, const Reading& reading) const;

  grid::Tiling tiling_;
  mutable Census census_;
  mutable std::vector<TileCost> tiles_;  ///< Empty until something is measured.
  mutable std::map<NodeId, Estimate> slowness_;
  mutable float level_ = 0;       ///< A typical cell's time on a typical thread.
  mutable float tile_noise_ = 0;  ///< The standard deviation of one reading.
  mutable float node_noise_ = 0;  ///< The same, of all of a node's readings together.
};

}  // namespace bellows::plan
