#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/types.hpp"
#include "cli/client/job.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/slurm/submission.hpp"

// Keeping as many allocations waiting or running as the submission wants. `requests` is the queue
// as it was just seen. Each throws Error if Slurm refuses.
namespace bellows::cli::slurm {

/// How many machines of the core run.
std::uint32_t running_core(const std::vector<Request>& requests);

void top_up_core(const Job& job, const Submission& submission,
                 const std::vector<Request>& requests);

/// While an extra is being preempted, none may be waiting: backfill would start it on the freed
/// machine, and the urgent job would wait again.
bool is_under_preemption(const std::vector<Request>& requests);

void top_up_extras(const Job& job, const Submission& submission,
                   const std::vector<Request>& requests);

/// Withdraws the requests that are more than the job wants, and has the nodes of those that run
/// drain. Returns whether there were any.
bool shed_surplus(const Submission& submission, const std::vector<Request>& requests,
                  const std::function<std::optional<wire::JobStatus>()>& glance);

/// Slurm signals only the steps that there are when it preempts, so a node that started later has
/// not been told. To one that has, a second signal is nothing.
void pass_on_preemptions(std::vector<Request> requests);

/// For an extra to call before it gives up its machine.
void make_way(const Job& job);

/// Gives those that run a while to end by themselves, and then cancels them.
void dismiss(const Job& job, std::vector<Request> requests, Seconds patience);

}  // namespace bellows::cli::slurm
