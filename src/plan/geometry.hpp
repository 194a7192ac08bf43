#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "grid/tiling.hpp"
#include "plan/problem.hpp"

namespace bellows::plan {

/// Which tiles touch, worked out once because the planner asks millions of times.
class Geometry {
 public:
  struct Face {
    TileId other;
    float area;  ///< Of a typical tile's face in that direction; the largest is 1.
  };

  explicit Geometry(const grid::Tiling& tiling, double cost_of_cutting_rows = 1);

  std::span<const Face> faces(TileId tile) const {
    return {faces_.data() + first_face_[tile], faces_.data() + first_face_[tile + 1]};
  }

  /// The area that `tile` shares with the tiles of `node`.
  float contact(TileId tile, NodeIndex node, const Assignment& owners) const {
    float area = 0;
    for (const Face& face : faces(tile)) area += owners[face.other] == node ? face.area : 0;
    return area;
  }

  /// A node's share of some tiles, in any unit.
  struct Part {
    NodeIndex node;
    double share;
  };

  /// Cuts `tiles` into compact parts by halving the longest side again and again, and writes each
  /// tile's node to `result`. Parts that are listed together end up together. Cuts between
  /// members come first, since no halo crosses them.
  void bisect(std::span<TileId> tiles, const std::vector<double>& weight,
              std::span<const Part> parts, Assignment& result) const;

 private:
  using Position = std::array<std::int32_t, 4>;  ///< The member comes last.

  std::array<int, 3> axes_by_length(std::span<const TileId> tiles) const;

  std::array<double, 3>
      side_;  ///< Of a typical tile, in cells; less along x, if cuts there cost more.
  std::vector<Position> position_;
  std::vector<std::uint32_t> first_face_;
  std::vector<Face> faces_;
};

/// The cells on faces between tiles of different nodes, to which halo traffic is proportional.
double halo_surface(const grid::Tiling& tiling, const Assignment& owners);

}  // namespace bellows::plan
