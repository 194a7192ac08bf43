#pragma once

#include "cli/client/job.hpp"

namespace bellows::cli::slurm {

/// The batch script of every allocation. It runs the allocation's node, and stands by to be the
/// job's leader. Slurm ends an allocation when its batch script dies, so no script may matter more
/// than its own node. Throws Error if that node failed.
void run_batch_script(const Job& job, bool is_core);

}  // namespace bellows::cli::slurm
