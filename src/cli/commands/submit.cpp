#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/home.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/nodes.hpp"
#include "cli/local/opening.hpp"
#include "cli/local/program.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/batch.hpp"
#include "cli/slurm/lease.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/obstacles.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/slurm/sentry.hpp"
#include "cli/slurm/wants.hpp"
#include "ledger/private_etcd.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {
namespace {

/// The batch scripts serve the ledger themselves, and cannot take over one that was started by
/// hand. That of a `run` which has just been suspended is about to end.
void wait_for_other_ledger(const Job& job) {
  constexpr Seconds kPatience = 10;
  constexpr Seconds kLookGap = 0.25;
  for (const Seconds deadline = steady_seconds() + kPatience;; sleep_for(kLookGap)) {
    try {
      return ledger::check_may_start({.job = job.folder.way(), .may_move = true});
    } catch (const Error& error) {
      if (steady_seconds() > deadline)
        throw Error("{}; end that `bellows ledger`, as Slurm's scripts serve their own",
                    error.what());
    }
  }
}

void check_may_resume(const Job& job) {
  const auto last = job.final_status();
  if (last && is_over(*last)) throw Error("{}", job.explain_end(*last));
  slurm::refuse_if_queued(job, slurm::list_requests(job));
  CoordinatorClient coordinator(job);
  refuse_if_running(job, coordinator, fmt::format("{} is running already", job.name));
  wait_for_other_ledger(job);
  try {
    check_program(job.folder, job.settings);
  } catch (const Error& error) {
    // A login node need not be like those that compute.
    fmt::print(stderr, "bellows: warning: a node on this machine would be refused: {}\n",
               error.what());
  }
}

void keep_within_limits(const Job& job, slurm::Submission& submission, bool names_extras) {
  const slurm::Submission asked = submission;
  slurm::keep_within_limits(submission, slurm::read_limits(job), names_extras);
  if (submission.core == asked.core && submission.extras == asked.extras) return;
  print_line(fmt::format("the job's limits still hold; `bellows limit {}` changes them", job.name));
}

/// A colleague may have put another of the user's jobs in the place of the one that was submitted.
Job expect(const std::string& id, Job job) {
  if (id.empty() || id == job.settings.job_id()) return job;
  throw Error("{} holds another job than the one that was submitted", job.name);
}

}  // namespace

void submit_job(const std::string& folder, JobOptions options, slurm::Submission submission,
                bool names_extras) {
  submission.node = with_absolute_paths(submission.node);
  const bool resuming = options.settings.command().empty();
  if (resuming) keep_within_limits(Job::open(folder), submission, names_extras);
  // Before anything is made, so that a mistyped option leaves nothing behind.
  slurm::check_submission(
      Job{.path = std::filesystem::weakly_canonical(std::filesystem::absolute(folder))},
      submission);
  options.settings.set_nodes(submission.core);
  // Never one, which would give tiles too large to spread over any that are added later.
  if (options.max_nodes == 0)
    options.max_nodes = std::max<std::uint32_t>(2, submission.core + submission.extras);
  Job job = resuming ? open_to_start(folder) : create_job(folder, options);
  if (resuming) slurm::wait_for_last_scripts(job);
  const JobLock lock(job);
  job = reopen(job, lock);
  if (resuming) check_may_resume(job);
  if (resuming) settle_restore(job);
  job.settings.set_nodes(submission.core);
  *job.settings.mutable_home() = home_of(job.path);
  lock.write_settings(job);
  submission.resumed_from = store::summarise(*job.disk).checkpoint;
  // Slurm may also remember those of a job that was at this path before.
  submission.earlier_failures = slurm::failed_allocations(job);
  slurm::write_submission(job, slurm::for_later_requests(submission));
  slurm::keep_command(job);
  slurm::close_gate(job);
  slurm::mark_wanted(job);
  slurm::forget_sick_machines(job);
  slurm::Lease::offer(job);
  const std::string id = slurm::request_core(job, submission, submission.core, {});
  print_line(fmt::format("submitted as Slurm job {}: a core of {}, and {}", id,
                         counted(submission.core, "node"), counted(submission.extras, "extra")));
}

void play_slurm_role(const std::string& folder, const std::string& id, const std::string& role) {
  if (role.ends_with("-node")) watch_over_node_start();
  const Job job = expect(id, Job::open_to_run(folder));
  job.check_format();
  if (role == "core" || role == "extra") return slurm::run_batch_script(job, role == "core");
  if (role == "sentry") return slurm::run_sentry(job);
  if (role == "suspend") return suspend_running_job(job);
  if (!slurm::has_several_machines()) slurm::mark_own_process(job, slurm::node_name());
  if (job.final_status()) return;  // It ended just now, and a node that joined would resume it.
  node::Options node = slurm::describe_node(slurm::read_submission(job).node);
  if (role == "extra-node") node.preemptible = true;
  become_node(expect(id, open_to_start(job.name)), node);
}

}  // namespace bellows::cli
