#pragma once

#include <optional>
#include <string>

#include "cli/client/job.hpp"

namespace bellows::cli {

/// Brings a history that has lost its end up to the job's program and checkpoint, with an event
/// that says so. For a job that is locked, and not running. Says what was given up, or nothing.
std::string give_up_lost_end(const Job& job);

/// The end of a job that has finished, was cancelled or is in doubt, if its final status has been
/// lost.
std::optional<wire::JobStatus> find_lost_verdict(const Job& job);

}  // namespace bellows::cli
