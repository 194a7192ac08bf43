#pragma once

#include <algorithm>

#include "base/types.hpp"
#include "wire/job.pb.h"

// The two times that a job promises. All that steers a resize follows from them.
namespace bellows::wire {

inline constexpr Seconds kStallBudget = 2;
inline constexpr Seconds kReleaseWithin = 120;

/// The most that a resize may add to one superstep.
inline Seconds stall_budget(const Settings& settings) {
  return settings.stall_budget_s() > 0 ? settings.stall_budget_s() : kStallBudget;
}

/// A leaver's deadline, for SIGTERM and for a request that names none.
inline Seconds release_within(const Settings& settings) {
  return settings.release_within_s() > 0 ? settings.release_within_s() : kReleaseWithin;
}

/// How long a node that has not joined bears with a JOB that it cannot read. Nobody else can judge
/// it, since nobody has heard of it.
inline Seconds joiners_patience(const Settings& settings) {
  return std::max(release_within(settings), 10 * settings.failure_timeout_s());
}

}  // namespace bellows::wire
