#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/types.hpp"
#include "bellows/geometry.hpp"

namespace bellows::grid {

/// The way to a neighbouring tile: -1, 0 or 1 in each dimension, and last among the members.
using Offset = std::array<int, 4>;
inline constexpr int kMemberAxis = 3;

inline Offset opposite(const Offset& offset) {
  return {-offset[0], -offset[1], -offset[2], -offset[kMemberAxis]};
}

/// How a grid is cut into tiles. Each dimension is split as evenly as it can be, so no tile is a
/// sliver. Every member is cut alike. Tiles are numbered with the first dimension varying fastest,
/// and the member slowest; unused dimensions have an extent of 1. Cuts lie at multiples of the
/// grain, which divides the extent.
class Tiling {
 public:
  Tiling(Triple extent, std::array<bool, 3> periodic, Triple counts, Triple grain = {1, 1, 1},
         Index members = 1)
      : extent_(extent), periodic_(periodic), counts_(counts), grain_(grain), members_(members) {}

  const Triple& extent() const { return extent_; }
  const std::array<bool, 3>& periodic() const { return periodic_; }
  const Triple& counts() const { return counts_; }
  Index members() const { return members_; }
  TileId tiles_per_member() const {
    return static_cast<TileId>(counts_[0] * counts_[1] * counts_[2]);
  }
  TileId tile_count() const { return static_cast<TileId>(tiles_per_member() * members_); }
  Index member(TileId tile) const { return tile / tiles_per_member(); }

  /// The least and the most cells that any tile has along a dimension.
  Index thinnest(int d) const { return extent_[d] / grain_[d] / counts_[d] * grain_[d]; }
  Index thickest(int d) const {
    return ((extent_[d] / grain_[d] - 1) / counts_[d] + 1) * grain_[d];
  }

  /// Within its member.
  Triple position(TileId tile) const {
    return {tile % counts_[0], tile / counts_[0] % counts_[1],
            tile / counts_[0] / counts_[1] % counts_[2]};
  }
  TileId tile_at(const Triple& position, Index member = 0) const {
    return static_cast<TileId>(
        position[0] +
        counts_[0] * (position[1] + counts_[1] * (position[2] + counts_[2] * member)));
  }

  /// A tile's first cell, and one past its last.
  Triple lower(TileId tile) const { return corner(tile, 0); }
  Triple upper(TileId tile) const { return corner(tile, 1); }

  std::int64_t cells(TileId tile) const {
    const Triple from = lower(tile);
    const Triple to = upper(tile);
    return (to[0] - from[0]) * (to[1] - from[1]) * (to[2] - from[2]);
  }

  /// The tile one place away by `offset`; none beyond a fixed edge. It can be `tile` itself.
  std::optional<TileId> neighbour(TileId tile, const Offset& offset) const {
    const Index other = member(tile) + offset[kMemberAxis];
    if (other < 0 || other >= members_) return std::nullopt;
    Triple at = position(tile);
    for (int d = 0; d < 3; ++d) {
      at[d] += offset[d];
      if (at[d] >= 0 && at[d] < counts_[d]) continue;
      if (!periodic_[d]) return std::nullopt;
      at[d] = (at[d] + counts_[d]) % counts_[d];
    }
    return tile_at(at, other);
  }

 private:
  Triple corner(TileId tile, int shift) const {
    Triple at = position(tile);
    for (int d = 0; d < 3; ++d)
      at[d] = (at[d] + shift) * (extent_[d] / grain_[d]) / counts_[d] * grain_[d];
    return at;
  }

  Triple extent_;
  std::array<bool, 3> periodic_;
  Triple counts_;
  Triple grain_;
  Index members_;
};

}  // namespace bellows::grid
