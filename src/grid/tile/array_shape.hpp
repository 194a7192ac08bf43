#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/hash.hpp"
#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/geometry.hpp"
#include "grid/tiling.hpp"

// Unless they say otherwise, boxes here are relative to a tile's first own cell, so a halo's can be
// negative.

namespace bellows::grid {

/// The points that a field has on the tile that covers `tile`, by its own global index.
Box points_of(const FieldSpec& field, Box tile);

/// A box with a halo around it, corners and all.
Box grown(Box box, const Halo& halo);

/// How one field of a tile lies in a buffer, and the copies in and out of it. The array has no
/// gaps, because Fortran takes its strides from its bounds.
class ArrayShape {
 public:
  ArrayShape() = default;

  /// Room for `bounds`, which lie around the tile's `own` points; both by global index. There are
  /// `spare_cells` more before the first and after the last.
  ArrayShape(const FieldSpec& field, const Box& own, const Box& bounds, Index spare_cells = 0);

  std::size_t bytes() const { return bytes_; }
  std::size_t bytes(const Box& box) const { return box.cells() * element_bytes_ * layers_; }
  std::size_t row_bytes(const Box& box) const { return box.size(0) * element_bytes_; }
  std::size_t row_pitch() const { return view_.stride_j * element_bytes_; }

  bool has_margin() const { return bytes_ != bytes(own()); }
  Box own() const { return relative(view_.box); }
  Box relative(Box global) const;

  /// The cells of the tile's halo that come from its neighbour at `offset`.
  Box halo(const Offset& offset, const Halo& halo) const;

  /// The tile's own cells that its neighbour at `offset` has in its halo.
  Box face(const Offset& offset, const Halo& halo) const;

  /// It allows the tile's own cells and `halo`; or the whole array, if that is null.
  RawView view(std::byte* array, const Halo* halo = nullptr) const;
  std::byte* array_of(const RawView& view) const { return view.first - first_; }

  /// Copies a box to packed cells, and returns their end.
  char* gather(const std::byte* array, const Box& box, char* packed) const;

  /// Gives what gather() would, in parts that stay in the cache, and copies only what has gaps.
  void read_packed(const std::byte* array, const Box& box, const TakePart& take) const;

  /// The reverse of gather().
  const char* scatter(std::byte* array, const Box& box, const char* packed) const;

  /// Copies a box to one of the same size in another array.
  void copy(const std::byte* array, const Box& box, const ArrayShape& other_shape, std::byte* other,
            const Box& other_box) const;

  /// Sets every value in a box.
  void fill(std::byte* array, const Box& box, std::string_view value) const;

  /// Calls `visit(offset)` with the place in the buffer of each row of a box.
  template <class Visit>
  void for_each_row(const Box& box, Visit visit) const {
    const auto element = static_cast<Index>(element_bytes_);
    const Index row_pitch = view_.stride_j * element;
    const Index plane_pitch = view_.stride_k * element;
    const Index rows = box.size(1);
    const Index corner =
        first_ + box.lower[0] * element + box.lower[1] * row_pitch + box.lower[2] * plane_pitch;
    for (Index layer = 0; layer < layers_; ++layer) {
      Index plane = corner + layer * view_.stride_m * element;
      for (Index planes = box.size(2); planes > 0; --planes, plane += plane_pitch) {
        for (Index j = 0; j < rows; ++j) visit(plane + j * row_pitch);
      }
    }
  }

  /// What for_each_row() gives for the nth row of the tile's own cells.
  Index place_of_row(Index nth) const {
    const Index rows = view_.box.size(1);
    const Index planes = view_.box.size(2);
    const Index cells = nth % rows * view_.stride_j + nth / rows % planes * view_.stride_k +
                        nth / rows / planes * view_.stride_m;
    return first_ + cells * static_cast<Index>(element_bytes_);
  }

 private:
  Index offset_of(const Triple& cell, Index layer, Index plane) const;

  RawView view_;
  std::array<bool, 3> staggered_{};
  Index layers_ = 1;               ///< Arrays, if each of a cell's values has its own.
  std::size_t element_bytes_ = 0;  ///< Of a cell, in one layer.
  Index first_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace bellows::grid
