#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/geometry.hpp"
#include "grid/tiling.hpp"

// Boxes here are relative to a tile's first own cell, so a halo's can be negative.

namespace bellows::grid {

/// All cells of the tile that covers `box` of the grid.
inline Box own_cells(const Box& box) {
  return {.upper = {box.size(0), box.size(1), box.size(2)}};
}

/// The cells of a tile that its neighbour at `offset` needs.
Box face_box(const Triple& size, const Offset& offset, int depth);

/// The cells of a tile's halo that come from its neighbour at `offset`.
Box halo_box(const Triple& size, const Offset& offset, int depth);

/// How one field of a tile lies in a buffer, and the copies in and out of it.
class ArrayShape {
 public:
  ArrayShape() = default;

  /// Room for `size` cells, and for `margin` more on both sides.
  ArrayShape(std::size_t element_bytes, const Triple& size, const Triple& margin);

  std::size_t bytes() const { return bytes_; }
  std::size_t bytes(const Box& box) const { return box.cells() * element_bytes_; }

  RawView view(std::byte* array) const { return {array + first_, stride_j_, stride_k_}; }

  /// Copies a box to packed cells, and returns their end.
  char* gather(const std::byte* array, const Box& box, char* packed) const;

  /// The reverse of gather().
  const char* scatter(std::byte* array, const Box& box, const char* packed) const;

  /// Copies a box to another array, along with what lies between the rows of each plane.
  void copy(const std::byte* array, const Box& box, std::byte* other) const;

  void fill(std::byte* array, const Box& box, std::string_view element) const;

  /// Calls `visit(offset)` with the place in the buffer of each row of a box.
  template <class Visit>
  void for_each_row(const Box& box, Visit visit) const {
    const auto element = static_cast<Index>(element_bytes_);
    const Index row_pitch = stride_j_ * element;
    const Index plane_pitch = stride_k_ * element;
    const Index rows = box.size(1);
    Index plane =
        first_ + box.lower[0] * element + box.lower[1] * row_pitch + box.lower[2] * plane_pitch;
    for (Index planes = box.size(2); planes > 0; --planes, plane += plane_pitch) {
      for (Index j = 0; j < rows; ++j) visit(plane + j * row_pitch);
    }
  }

 private:
  std::size_t element_bytes_ = 0;
  Index stride_j_ = 0;
  Index stride_k_ = 0;
  Index first_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace bellows::grid
