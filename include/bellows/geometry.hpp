#pragma once

#if __cplusplus < 202002L
#error "Bellows needs C++20: compile with -std=c++20"
#endif

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

namespace bellows {

using Index = std::int64_t;

/// An index or a size in each dimension. The first dimension varies fastest in memory.
using Triple = std::array<Index, 3>;

/// The whole grid of a program.
struct Grid {
  std::vector<Index> extent;       ///< Cells along each of one to three dimensions.
  std::array<bool, 3> periodic{};  ///< A dimension that is not periodic has fixed edges.
};

/// Where the cells lie, for those who read exports and snapshots: cell i at origin + i * spacing.
struct Coordinates {
  std::array<double, 3> spacing{1, 1, 1};
  std::array<double, 3> origin{};
  std::string units{};
  bool is_z_depth = false;  ///< It grows downwards, which files then say.
};

/// The cells from `lower` up to but not including `upper`, by global index. A dimension that the
/// grid does not have runs from 0 to 1.
struct Box {
  Triple lower{0, 0, 0};
  Triple upper{1, 1, 1};

  constexpr Index size(int dimension) const { return upper[dimension] - lower[dimension]; }
  constexpr Index cells() const { return size(0) * size(1) * size(2); }

  constexpr bool contains(Index i, Index j = 0, Index k = 0) const {
    return lower[0] <= i && i < upper[0] && lower[1] <= j && j < upper[1] && lower[2] <= k &&
           k < upper[2];
  }

  /// Calls `visit(i, j, k)` for each cell, in memory order.
  template <class Visit>
  constexpr void for_each(Visit&& visit) const {
    const Triple from = lower;  // Copies, so that no store in `visit` can alias the bounds.
    const Triple to = upper;
    for (Index k = from[2]; k < to[2]; ++k) {
      for (Index j = from[1]; j < to[1]; ++j) {
        for (Index i = from[0]; i < to[0]; ++i) visit(i, j, k);
      }
    }
  }

  bool operator==(const Box&) const = default;
};

/// How far beyond its own tile a kernel reads a field.
struct Halo {
  int depth = 1;
  bool corners = false;  ///< Also the cells that lie outside the tile in several dimensions.
  /// In place of `depth`: how far towards lower indices, and towards higher, in each dimension.
  std::array<int, 3> below{kAsDepth, kAsDepth, kAsDepth};
  std::array<int, 3> above{kAsDepth, kAsDepth, kAsDepth};

  static constexpr int kAsDepth = std::numeric_limits<int>::min();

  /// `direction` is -1 or 1.
  constexpr int reach(int dimension, int direction) const {
    const int own = direction < 0 ? below[dimension] : above[dimension];
    return own == kAsDepth ? depth : own;
  }

  bool operator==(const Halo&) const = default;
};

/// Some of the grid's six edges, joined with `|`.
using Edges = unsigned;
inline constexpr Edges kLowX = 1, kHighX = 2, kLowY = 4, kHighY = 8, kLowZ = 16, kHighZ = 32;
inline constexpr Edges kEdgesX = kLowX | kHighX, kEdgesY = kLowY | kHighY, kEdgesZ = kLowZ | kHighZ;
inline constexpr Edges kAllEdges = kEdgesX | kEdgesY | kEdgesZ;

/// What a program needs of its tiles, in cells along each dimension. Zero means no wish.
struct TileLimits {
  Triple least{};  ///< The grid's extent, or more, keeps that dimension in one piece.
  Triple most{};
  Triple multiple_of{};  ///< Then every tile also begins at such a multiple.
};

}  // namespace bellows
