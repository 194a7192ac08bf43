#pragma once

#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// In one phase. The partials cross the tree in every superstep.
inline constexpr std::size_t kMaxReducedElements = std::size_t{1} << 17;

/// Throws Error unless the grid has one to three dimensions of a size that can be indexed.
void validate(const Grid& grid);

/// Throws Error for the first thing in a program's declarations that cannot be right.
void validate(const Definition& definition);

}  // namespace bellows::grid
