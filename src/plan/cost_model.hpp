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
/// even load is planned as one.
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
  grid::Tiling tiling_;
  std::map<TileId, float> seconds_;
};

}  // namespace bellows::plan
