#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tiling.hpp"

// Two neighbours both have the staggered points on the seam between them, and both must compute
// the same values there. If they did not, the answer would depend on the tiling. To compare them
// takes no message: one adds a hash of the seam to the superstep's total, and the other subtracts
// its own.
namespace bellows::grid {

/// A tile's term in a wrapping sum that is zero if all tiles agree on one field. It is the sum of
/// the terms of any boxes that make up the tile's own `points`.
std::uint64_t seam_term(const Tiling& tiling, TileId tile, const FieldSpec& field,
                        const ArrayShape& shape, const std::byte* cells, const Box& points);

}  // namespace bellows::grid
