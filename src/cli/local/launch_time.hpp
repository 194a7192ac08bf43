#pragma once

#include <cstdint>

#include "cli/client/job.hpp"

namespace bellows::cli {

/// The term in which the job had stopped when this process was launched, or zero if it had not. A
/// process can be paused before it has looked, so a stop that it finds may have come since.
std::uint64_t term_of_stop_at_launch(const Job& job);

}  // namespace bellows::cli
