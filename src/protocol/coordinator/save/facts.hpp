#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/copies/reconciler.hpp"

namespace bellows::protocol {

/// It was planned, and will never be in force.
bool is_aborted_plan(const CoordinatorState& state, std::uint64_t layout);

/// What the reconciler needs to know of the job, its layouts and its leavers.
Facts facts_of(const CoordinatorState& state, double link_bytes_per_s);

}  // namespace bellows::protocol
