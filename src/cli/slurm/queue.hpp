#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "cli/slurm/request.hpp"
#include "cli/slurm/submission.hpp"

// All that is asked of Slurm's controller, through its own commands, whose output is far more
// stable than its library. Every call blocks, and throws Error with Slurm's words if it fails.
namespace bellows::cli::slurm {

/// The Slurm jobs that Bellows has submitted for the job, and that wait or have machines.
std::vector<Request> list_requests(const Job& job);

/// With those that are ending, or have ended so lately that Slurm remembers them.
std::vector<Request> list_all_requests(const Job& job);

struct QueuedJob {
  std::string folder;
  std::string user;
  bool runs = false;  ///< Some request of it does.
};

/// The jobs of all users that have requests in the queue, as far as Slurm lets the caller see.
std::vector<QueuedJob> list_everyones_jobs();

/// An allocation of several machines loses one that fails.
bool has_machine(const std::string& allocation, const std::string& machine);

/// Throws Error if a core runs or waits. It would resume the job, whatever else runs it by then.
void refuse_if_queued(const Job& job, const std::vector<Request>& requests);

/// The scripts of a core that has ended would take a new one for theirs, and cancel it as they
/// clear up. It does not wait for ever, since an allocation on a dead machine is slow to end.
void wait_for_last_scripts(const Job& job);

/// Of an allocation that is ending, and had been requeued so often when it began: whether that is
/// for a preemption or its time limit, and Slurm will not requeue it.
bool is_taken_back_for_good(const std::string& id, std::uint64_t restarts);

/// Without the options that only say when the job may begin. A replacement must not wait for them
/// again, and Slurm refuses a dependency on a job that it has forgotten.
Submission for_later_requests(Submission submission);

/// Whether Slurm has a core of the job, whose scripts know it by its present id.
bool is_known_to_be_queued(const Job& job);

/// The folder in which a request's script works and logs. The extras' lies in the core's.
void make_working_directory(const Job& job, bool is_core);

/// Asks for so many machines, none of them sick, to start once all of `after` have ended. Gives
/// Slurm's id for them. A whole core gets its sentries too.
std::string request_core(const Job& job, const Submission& submission, std::uint32_t count,
                         const std::vector<Request>& after);

/// For a core of one allocation: has run_sentry() called after so long, and not at any earlier date
/// that was set.
void post_sentry(const Job& job, const Submission& submission, Seconds delay);
void dismiss_sentry(const Job& job);
inline constexpr Seconds kFirstSentryDelay = 30;

void request_extras(const Job& job, const Submission& submission, std::uint32_t count);

/// Throws Error if Slurm would refuse the core or the extras. Submits nothing.
void check_submission(const Job& job, const Submission& submission);

/// Copies `bellows` into JOB for the batch scripts, so that an upgrade outside disturbs nothing.
void keep_command(const Job& job);

/// The words that have that copy, or this program if there is none, play a role on any machine.
std::vector<std::string> command_for(const Job& job, const std::string& role);

/// One that has started meanwhile is left alone.
void cancel_pending(const std::vector<Request>& requests);
void cancel_all(const std::vector<Request>& requests);

/// Sends SIGTERM to their nodes, as Slurm does when it preempts.
void signal_nodes(const std::vector<Request>& requests);

/// Marks the job as no longer wanted, if it was ever submitted, and cancels all that waits for it.
/// It only warns if it cannot.
void withdraw(const Job& job);
/// After that, its leader tries to suspend it for as long as it has allocations.
bool is_being_withdrawn(const Job& job);

/// The lines of `scontrol show config`.
std::vector<std::string> show_config();

/// Of a list such as "n[1-3]".
std::vector<std::string> machines_in(const std::string& list);

/// Empty for a machine that Slurm does not know.
struct Machine {
  std::uint64_t memory_mib = 0;
  std::string address;  ///< Where Slurm itself reaches it.
};
Machine describe_machine(const std::string& name);

/// A busy controller fails now and then, so this tries again, until the time is up or the script is
/// told to stop. It warns of failures, and returns whether the action succeeded.
bool insist(Seconds patience, const std::function<void()>& action);
inline constexpr Seconds kPatienceWithSlurm = 600;

}  // namespace bellows::cli::slurm
