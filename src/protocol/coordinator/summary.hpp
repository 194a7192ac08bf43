#pragma once

#include <functional>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "wire/summary.pb.h"

namespace bellows::protocol {

/// Takes down what the job's summary needs. The function does the rest, later and on any thread.
std::function<wire::JobSummary()> prepare_summary(const CoordinatorState& state,
                                                  const Survey& survey);

}  // namespace bellows::protocol
