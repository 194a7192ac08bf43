#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/job.hpp"

namespace bellows::cli::slurm {

/// From a node's release until a job that waits for its machine runs there.
struct Turnaround {
  Seconds seconds = 0;
  bool has_scripts = false;  ///< The site's epilog or prolog, whose time comes on top.
};

/// By the lines of `scontrol show config`.
Turnaround turnaround_under(const std::vector<std::string>& config);

/// Nothing, unless Slurm gets the machine of each of these nodes back when it leaves. Throws Error
/// if Slurm does not answer.
std::optional<Turnaround> turnaround_of(const Job& job, const std::vector<std::string>& nodes);

}  // namespace bellows::cli::slurm
