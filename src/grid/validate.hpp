#pragma once

#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// Throws Error unless the grid has one to three dimensions of a size that can be indexed.
void validate(const Grid& grid);

/// Throws Error for the first thing in a program's declarations that cannot be right.
void validate(const Definition& definition);

}  // namespace bellows::grid
