#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "bellows/detail/definition.hpp"
#include "grid/engine.hpp"
#include "grid/tiling.hpp"
#include "wire/job.pb.h"

// From a program's Definition to an Engine. Each function throws Error for what a user got wrong.

namespace bellows::grid {

/// Checks the program, runs its preflights, and cuts the grid into tiles no larger than
/// `tile_shape`. Without one, the tiling depends only on the grid and the fields.
wire::Schema describe(const Definition& definition,
                      std::optional<Tiling::Triple> tile_shape = std::nullopt);

/// The schema of a valid definition that is cut into `counts` tiles.
wire::Schema schema_of(const Definition& definition, const Tiling::Triple& counts);

/// Reads "X", "X,Y" or "X,Y,Z". The last size stands for any that are left out.
Tiling::Triple parse_tile_shape(std::string_view text);

/// `schema` may come from a damaged file.
Tiling tiling_of(const wire::Schema& schema);

/// Refuses a schema that describe() could not have given for this definition.
std::shared_ptr<const Engine> make_engine(std::shared_ptr<const Definition> definition,
                                          const wire::Schema& schema);

}  // namespace bellows::grid
