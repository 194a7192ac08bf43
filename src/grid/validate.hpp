#pragma once

#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// In one phase. The partials cross the tree in every superstep.
inline constexpr std::size_t kMaxReducedElements = std::size_t{1} << 20;

/// Of a superstep's partials, which must fit in a message beside the output. An exact sum takes
/// more bytes the further its terms lie apart, so this can be known only as they are merged.
inline constexpr std::size_t kMaxPartialBytes = std::size_t{44} << 20;

/// Throws Error unless the grid has one to three dimensions of a size that can be indexed.
void validate(const Grid& grid);

/// Throws Error for the first thing in a program's declarations that cannot be right.
void validate(const Definition& definition);

}  // namespace bellows::grid
