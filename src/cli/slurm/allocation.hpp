#pragma once

#include <string>

#include "cli/client/job.hpp"
#include "cli/os/process.hpp"
#include "node/options.hpp"

// What a process learns from, and does in, the allocation that Slurm started it in.
namespace bellows::cli::slurm {

/// Throws Error outside an allocation.
std::string allocation_id();

/// Fills in what the user left open: name, host, rack, address, cores and memory.
node::Options describe_node(node::Options node);

/// Starts one node on each machine of the allocation. They must be srun's tasks, because a batch
/// script gets no signal when a preemption's grace time begins.
Launch srun_nodes(const Job& job);

}  // namespace bellows::cli::slurm
