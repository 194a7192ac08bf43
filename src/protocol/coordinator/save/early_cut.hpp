#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

// A deep drain whose deadline leaves no time to begin again orders its cut early: as soon as all
// the seeds that are left can be taken at one step. Owners offer that step from when they have
// computed it until they must compute the next, which is nearly two supersteps. Each seed is then a
// copy of the cut, and a recovery that goes on from the cut keeps them all. See
// journal/the-early-cut.md.
namespace bellows::protocol {

bool is_time_for_early_cut(const CoordinatorState& state, double link_bytes_per_s);

/// So many seeds have come too late for it that a later cut is quicker than to send them twice.
bool was_cut_too_early(const CoordinatorState& state);

/// How long the superstep that leads to the cut is to last, so that the seeds end in the next one.
/// That is about as long as the supersteps after the drain, at most. Zero in any other superstep.
Seconds least_step_before_cut(const CoordinatorState& state, double link_bytes_per_s);

}  // namespace bellows::protocol
