#pragma once

#include "cli/client/job.hpp"

// The two batch scripts. Each throws Error unless its nodes left in good order.
namespace bellows::cli::slurm {

/// Serves the ledger, runs the core's nodes, and keeps asking for extras until the job ends. Near
/// its time limit it suspends the job, and asks for a core to follow.
void run_core(Job job);

/// Runs one preemptible node, unless the job or its core has gone.
void run_extra(const Job& job);

}  // namespace bellows::cli::slurm
