#pragma once

#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "cli/os/process.hpp"
#include "cli/slurm/queue.hpp"
#include "node/options.hpp"

// What a process learns from, and does in, the allocation that Slurm started it in.
namespace bellows::cli::slurm {

/// Throws Error outside an allocation.
std::string allocation_id();

bool has_several_machines();

bool was_requeued();

/// Once it has been told to stop: whether Slurm itself ends it, and not the user. Throws Error.
bool is_taken_back_for_good();

/// Slurm's name for this machine. Throws Error if it is not one of Slurm's.
std::string machine_name();

/// The name that this machine's node gets, and the machine in such a name.
std::string node_name();
std::string machine_of(const std::string& node_name);

/// The job's requests, but for the one that this process runs in.
std::vector<Request> other_requests(const Job& job);

/// Fills in what the user left open: name, host, rack, address, cores and memory. Only the first
/// call may have to ask Slurm's controller. Throws Error.
node::Options describe_node(node::Options node);

/// Starts one node on each machine of the allocation. They must be srun's tasks, because a batch
/// script gets no signal when a preemption's grace time begins. With a `machine`, only there.
Launch srun_nodes(const Job& job, bool is_core, const std::string& machine = "");

}  // namespace bellows::cli::slurm
