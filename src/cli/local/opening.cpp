#include "cli/local/opening.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "cli/client/foreign_parts.hpp"
#include "cli/client/home.hpp"
#include "cli/client/lost_end.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/ownership.hpp"
#include "cli/client/results.hpp"
#include "cli/client/sighting.hpp"
#include "cli/local/program.hpp"
#include "store/disk/files.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

/// What cannot be read now shows nothing, and the job has its own ways to wait for it.
std::optional<std::string> find_mixture_to_resume(const Job& job) try {
  if (const auto last = job.final_status(); last && is_over(*last)) return std::nullopt;
  return find_mixture(job);
} catch (const Error&) {
  return std::nullopt;
}

/// A lock in `runners` would not do: a node that was lost can outlive the job's end.
bool does_coordinator_answer(const Job& job) try {
  if (job.is_copy || job.final_status()) return false;
  const auto status = CoordinatorClient(job).glance(/*with_nodes=*/false);
  return status && !has_ended(*status);
} catch (const Error&) {
  return false;
}

bool is_known_to_run(const Job& job) {
  const node::Lookout lookout(job.folder.way() / node::kRunnersFolder, job.settings);
  return does_coordinator_answer(job) || lookout.sees_a_lock();
}

/// A job that runs, or is being amended, may only look so from here. Gives it as it is afterwards.
Job refuse_mixture(Job seen) {
  refuse_foreign_checkpoints(seen);
  if (!find_mixture_to_resume(seen)) return seen;
  const JobLock lock(seen);
  Job job = Job::open_to_run(seen.name);
  if (find_runner(job)) return job;
  if (const auto what = find_mixture_to_resume(job)) throw Error("{}", *what);
  return job;
}

Job as_own(Job job) {
  return job.is_copy || job.has_untold_amendment() ? reopen(job, JobLock(job)) : job;
}

/// To make a copy a job of its own seals its history, and nothing that is copied later counts.
void refuse_incomplete_copy(const Job& job) {
  if (!job.is_copy) return;
  if (const auto last = job.final_status(); !last || !is_over(*last)) refuse_missing_results(job);
}

/// A job counts as stopped until a coordinator has begun a file of the history. One that cannot
/// would compute on, while every command said otherwise.
void refuse_to_resume_unseen(const Job& job) {
  try {
    if (const auto last = job.final_status(); !last || is_over(*last)) return;
  } catch (const Error&) {
    return;
  }
  try {
    // Not among the events, whose folder's times tell of a restore.
    const std::string trial = ".trial-" + unique_name();
    job.disk->create(trial);
    job.disk->remove(trial);
    if (access((job.folder.way() / "events").c_str(), W_OK) != 0 && errno != ENOENT)
      throw Error("`events` is not writable");
  } catch (const Error& error) {
    throw Error("{} cannot be resumed while it takes no new file ({}); check its quota and mount",
                job.name, error.what());
  }
}

bool may_run(const Job& job) {
  const node::Lookout lookout(job.folder.way() / node::kRunnersFolder, job.settings);
  return lookout.guess() || does_coordinator_answer(job);
}

/// What cannot be read now shows nothing.
bool is_over_without_status(const Job& job) try {
  return !job.final_status() && !may_run(job) && find_lost_verdict(job);
} catch (const Error&) {
  return false;
}

bool has_revived_snapshots(const Job& job) try {
  return job.settings.amendments() > 0 && !may_run(job) && !find_revived_snapshots(job).empty();
} catch (const Error&) {
  return false;
}

/// Nothing for a job that runs, or may.
std::optional<std::string> find_losses_before_resume(const Job& job) try {
  const auto last = job.final_status();
  if (last ? is_over(*last) : may_run(job)) return std::nullopt;
  return find_missing_results(job);
} catch (const Error&) {
  return std::nullopt;
}

/// Whoever changes a job writes its settings.
bool is_unchanged(const Job& job) try {
  const auto now = store::parse_settings(read_own_file(job.folder, store::kSettingsFile));
  return !job.is_copy && now.SerializeAsString() == job.settings.SerializeAsString();
} catch (const Error&) {
  return false;
}

void hold_credentials(Job& job) try {
  if (!job.is_copy) job.held_credentials = job.credentials();
} catch (const Error&) {
  return;  // Whoever needs them will say.
}

struct Opened {
  Job job;
  bool is_running;  ///< Its coordinator has answered.
};

/// Every node of a job does this as it starts, and each look at JOB is a call to the file server.
/// Checkpoints that hang must not keep a node from a job that runs.
Opened open_and_check(const Job& seen) {
  wait_for_writer(seen);
  Job job = is_unchanged(seen) ? seen : Job::open_to_run(seen.name);
  job.check_format();
  hold_credentials(job);
  const bool is_running = does_coordinator_answer(job);
  if (!is_running) job = refuse_mixture(std::move(job));
  refuse_incomplete_copy(job);
  job = as_own(std::move(job));
  CoordinatorClient(job).refuse_if_snapshot();
  if (!is_running) refuse_to_resume_unseen(job);
  return {std::move(job), is_running};
}

}  // namespace

Job reopen(const Job& job, const JobLock& lock) {
  Job now = Job::open_to_run(job.name);
  if (now.is_copy) make_own(now, lock);
  if (const auto end = find_lost_verdict(now)) now.open_history()->write_final_status(*end);
  if (now.has_untold_amendment()) tell_of_amendment(now, lock);
  return now;
}

Job reopen_to_amend(const Job& job, const JobLock& lock) {
  Job now = Job::open_to_run(job.name);
  if (!now.is_copy || now.is_of_this_format() || now.has_untold_amendment())
    return reopen(job, lock);
  check_may_become_own(now);
  return now;
}

void write_amendment(const Job& job, Job& amended, const JobLock& lock) {
  remember_restore(job);
  go_on_sparing_original(job, amended);
  if (job.is_copy) {
    Job own = job;
    make_own(own, lock);
    amended.settings.set_job_id(own.settings.job_id());
    amended.settings.set_bygone_term(own.settings.bygone_term());
    *amended.settings.mutable_home() = own.settings.home();
    amended.is_copy = false;
  }
  lock.write_settings(amended);
}

Job open_as_own(const std::string& folder) {
  return as_own(Job::open_to_run(folder));
}

Job open_to_start(const std::string& folder) {
  return open_and_check(Job::open_to_run(folder)).job;
}

Job open_to_serve(const std::string& folder) {
  return Job::open_to_run(folder).is_copy ? open_to_start(folder) : open_as_own(folder);
}

Job open_to_join(const Job& opened) {
  auto [seen, is_running] = open_and_check(opened);
  if (is_running) return seen;
  if (is_over_without_status(seen)) return reopen(seen, JobLock(seen));
  if (const auto losses = find_losses_before_resume(seen)) throw Error("{}", *losses);
  if (has_revived_snapshots(seen)) {
    const JobLock lock(seen);
    set_aside_revived_snapshots(seen = reopen(seen, lock));
  }
  if (!may_be_restored(seen) || is_known_to_run(seen)) return seen;
  const JobLock lock(seen);
  Job job = reopen(seen, lock);
  const auto last = job.final_status();
  if (!may_be_restored(job) || (last && is_over(*last))) return job;
  CoordinatorClient coordinator(job);
  if (look_at(job, coordinator).nodes_answer) return job;
  refuse_if_running(job, coordinator, "the job has just been resumed; start the node again");
  settle_restore(job);
  lock.write_settings(job);
  return job;
}

void tell_of_amendment(const Job& job, const JobLock& lock) {
  lock.check_held();
  job.disk->sync_folder("");  // No power cut may bring back settings that name the old program.
  drop_other_programs(job.folder.way(),
                      job.settings);  // That fences off any node of the old program.
  skip_lost_terms(job);
  // Opened first, so that a `cancel` which comes after the status is read has a later term.
  const auto history = job.open_history();
  if (const auto last = job.final_status()) history->write_final_status(*last);
  wire::Event event;
  event.set_event("amended");
  event.set_step(job.settings.amended_step());
  event.set_amendments(job.settings.amendments());
  event.set_text(fmt::format("{}", fmt::join(job.settings.command(), " ")));
  event.set_why(store::read_file(*job.disk, job.untold_amendment_path()).value_or(""));
  // An earlier try may have got that far.
  if (!history_has_amendment(job, job.settings.amendments())) job.note_in_history(event);
  job.disk->remove(job.untold_amendment_path());
  store::sync_path(*job.disk, job.untold_amendment_path());
}

}  // namespace bellows::cli
