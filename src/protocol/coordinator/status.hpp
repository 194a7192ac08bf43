#pragma once

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// The job as a client sees it, under a committed record.
wire::JobStatus describe_job(const CoordinatorState& state, const Survey& survey, const View& view,
                             bool with_layout);

/// False while a recovery has yet to replace a layout that names lost nodes.
bool has_whole_layout(const View& view);

}  // namespace bellows::protocol
