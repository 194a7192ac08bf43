#pragma once

#include <optional>
#include <string_view>

#include "bellows/detail/definition.hpp"
#include "grid/tiling.hpp"
#include "wire/job.pb.h"

// A job's schema: its grid, tiling and fields. Each function throws Error for what a user got
// wrong.

namespace bellows::grid {

/// Throws Error if one of them throws.
void run_preflights(const Definition& definition);

/// Checks the program, runs its preflights, and cuts the grid into tiles no larger than
/// `tile_shape`. Without one, the tiling depends only on the grid, the fields and the most nodes
/// that the job may get, which is zero if nobody has said.
wire::Schema describe(const Definition& definition, std::optional<Triple> tile_shape = std::nullopt,
                      std::uint32_t max_nodes = 0);

/// The schema of a valid definition that is cut into `counts` tiles.
wire::Schema schema_of(const Definition& definition, const Triple& counts);

/// A job's schema never changes. One of format 3 or before has a list of records as bytes, and no
/// width of 1. This takes from a program's schema what `stored` does not tell, and gives it that
/// one's labels.
wire::Schema as_stored(wire::Schema schema, const wire::Schema& stored);

/// A program that takes over a job finds the tiles cut already, perhaps as its kernels cannot use.
void check_limits(const Definition& definition, const Tiling& tiling);

/// How many of the grid's cells one of the field's covers.
Triple coarsening_of(const wire::FieldSchema& field);

/// The points that a field has on a tile, and so in its packed bytes. Along a staggered dimension
/// the last is also the first of the next tile.
Box box_of(const Tiling& tiling, const wire::FieldSchema& field, TileId tile);

/// Reads "X", "X,Y" or "X,Y,Z". The last size stands for any that are left out.
Triple parse_tile_shape(std::string_view text);

/// `schema` may come from a damaged file.
Tiling tiling_of(const wire::Schema& schema);

}  // namespace bellows::grid
