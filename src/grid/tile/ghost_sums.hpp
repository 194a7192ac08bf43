#pragma once

#include <string_view>

#include "bellows/detail/definition.hpp"
#include "grid/tile/array_shape.hpp"

// The arithmetic of PhaseBuilder::accumulates(). Integers wrap.

namespace bellows::grid {

/// The points of a tile's array, within `reach`, that its neighbour at `offset` has as its own. The
/// staggered points between the two are among them.
Box ghosts_for(const FieldSpec& field, const ArrayShape& shape, const Offset& offset,
               const Halo& reach);

/// Adds such a box, packed, which has come from the neighbour at `offset`. False if it does not
/// fit.
[[nodiscard]] bool add_ghosts(const FieldSpec& field, const Offset& offset, const Triple& size,
                              std::string_view packed, const RawView& sum);

/// Adds packed values of the field to as many that follow one another.
void add_values(const FieldSpec& field, std::byte* sums, std::string_view terms);

/// The two arrays have the same bounds.
void add_own_cells(const FieldSpec& field, const RawView& from, const RawView& sum);

}  // namespace bellows::grid
