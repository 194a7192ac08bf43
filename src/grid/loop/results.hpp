#pragma once

#include <cstdint>
#include <span>

#include "bellows/detail/definition.hpp"
#include "grid/engine.hpp"
#include "wire/trail.pb.h"

// The results of an iteration's reductions, as the trail records them for a replay.
namespace bellows::grid {

/// Adds the totals of `reductions` after superstep `step` to a trail. Throws Error if `total` is
/// not of those.
void record_results(const Definition& definition, std::span<const std::uint32_t> reductions,
                    Step step, const Partial& total, wire::Trail& trail);

/// Moves the trail's results into a new chapter after `chapters`, if they are more than a few.
/// Throws if the iteration then has too many.
void seal_if_long(wire::Trail& trail, Chapters& chapters);

/// The same trail with all its results in it, and no chapters. Throws Error unless these are its.
wire::Trail unsealed(wire::Trail trail, const Chapters& chapters);

/// Renumbers the results that an earlier program recorded for one superstep, so that each belongs
/// to one of this program's `reductions`, or to kNoId if that lacks it. False if that is ambiguous.
///
/// A result goes to the reduction of its name. One without a name is known by its kind, type and
/// size, if no other has those too. Failing that, their order counts only on the user's word.
[[nodiscard]] bool renumber_results(const Definition& definition,
                                    std::span<const std::uint32_t> reductions,
                                    std::span<wire::Trail::Result* const> results);

}  // namespace bellows::grid
