#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/core/context.hpp"
#include "wire/client.pb.h"

// Where a job's time goes. These figures are only shown to users, and decide nothing.
namespace bellows::protocol {

void count_superstep(wire::PhaseTimes& times, std::uint32_t phase, Seconds took,
                     Seconds computing_s);

/// What to go on from after a restore: the one that has counted more supersteps of this program.
wire::PhaseTimes fuller_of(const wire::PhaseTimes& one, const wire::PhaseTimes& other,
                           std::uint32_t amendments);

/// Those that have run, in the order of their declaration. Phases of one name are added up.
std::vector<wire::PhaseStatus> describe_phases(const Context& context,
                                               const wire::PhaseTimes& times);

/// Since the saved superstep ended, or at most since the save was ordered. Nothing if there is
/// none.
std::optional<Seconds> save_age(const Context& context, const wire::Order& order);

}  // namespace bellows::protocol
