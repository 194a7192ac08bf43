#pragma once

#include <optional>

#include "cli/client/job.hpp"

namespace bellows::cli {

/// The final status that the job had when this process was launched, if it had one. A
/// process can be paused before it has looked, so a stop that it finds may have come since.
std::optional<wire::JobStatus> stop_at_launch(const Job& job);

}  // namespace bellows::cli
