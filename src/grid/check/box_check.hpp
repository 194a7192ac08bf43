#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "bellows/detail/definition.hpp"

// Tests the promise of any_box().
namespace bellows::grid {

/// Cuts `box` at random into boxes, of which some are one cell thin, and shuffles them. As in a
/// real run, no cut lies within `depth` of a fixed edge.
std::vector<Box> cut_at_random(const Grid& grid, const Box& box, int depth, std::uint64_t seed);

/// Throws a slip if the kernel gives other results on boxes of `real` than on all of it. Then gives
/// `check` up to `samples` of those boxes, to rehearse each as it would a tile.
void check_boxes(const Definition& definition, const PhaseSpec& phase, KernelContext& real,
                 std::size_t samples, const Kernel& check);

}  // namespace bellows::grid
