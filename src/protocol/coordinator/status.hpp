#pragma once

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"

namespace bellows::protocol {

/// The job as a client sees it, under a committed record.
wire::JobStatus describe_job(const Office& office, const Survey& survey, const View& view,
                             bool with_layout);

/// False while a recovery has yet to replace a layout that names lost nodes.
bool has_whole_layout(const View& view);

}  // namespace bellows::protocol
