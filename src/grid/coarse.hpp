#pragma once

#include "bellows/detail/definition.hpp"

// Coarse fields: one cell of the field covers several of the grid. Tiles are cut only between such
// cells, so every level of a multigrid lives on the same tiles.
namespace bellows::grid {

inline bool is_coarse(const FieldSpec& field) {
  return field.coarsen != Triple{1, 1, 1};
}

/// Throws Error for the first misuse of coarse fields in a program's declarations.
void validate_coarse_fields(const Definition& definition);

/// The program's own limits on tiles, and those that its coarse fields add: a tile has whole cells
/// of each, and as many as its deepest halo.
TileLimits tile_limits_of(const Definition& definition);

/// All the points that a field has.
Box all_points_of(const Grid& grid, const FieldSpec& field);

}  // namespace bellows::grid
