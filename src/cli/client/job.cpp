#include "cli/client/job.hpp"

#include <unistd.h>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/owners.hpp"
#include "cli/client/foreign_parts.hpp"
#include "cli/client/home.hpp"
#include "cli/client/mixture.hpp"
#include "cli/client/owners_rights.hpp"
#include "cli/client/ownership.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/history/history.hpp"
#include "store/history/history_reader.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

constexpr const char* kCancelledMark = "cancelled";

wire::JobStatus status_when_cancelled(store::Disk& disk) {
  const store::Summary history = store::summarise(disk);
  wire::JobStatus status;
  set_end(status, wire::cancellation());
  status.set_step(history.last_step.value_or(0));
  status.set_checkpoint_step(history.checkpoint);
  return status;
}

}  // namespace

Job Job::open(const std::string& folder) {
  if (access(folder.c_str(), R_OK | X_OK) != 0 && errno == EACCES) {
    throw Error("permission denied for {}: the folder's owner decides who controls the job",
                folder);
  }
  Job job{.name = folder};
  std::optional<wire::Settings> settings;
  if (std::filesystem::is_directory(folder)) {
    job.path = std::filesystem::canonical(folder);
    job.folder = store::Folder::guarded(job.path);
    refuse_roots_rights(job.folder.way(), folder);
    // A colleague may write nothing in JOB, so a write could succeed only by a link out of it.
    job.disk = is_colleagues(job.folder.way()) ? store::read_only_disk(job.folder)
                                               : store::posix_disk(job.folder);
    settings = store::read_settings(*job.disk);
  }
  if (!settings) {
    throw Error("{0} holds no job; start one with `bellows run {0} --nodes N -- PROGRAM`", folder);
  }
  job.settings = std::move(*settings);
  job.disk->set_identity(job.settings.identity());
  refuse_foreign_history(job);
  job.is_copy = cli::is_copy(job.path, job.settings);
  return job;
}

Job Job::open_to_run(const std::string& folder) {
  forbid_others_to_write();
  Job job = open(folder);
  store::check_safe_path(job.path);
  check_only_we_can_write(job.path);
  job.folder.check_is_ours();
  job.settings = store::parse_settings(read_own_file(job.folder, store::kSettingsFile));
  return job;
}

std::optional<wire::JobStatus> Job::final_status() const {
  auto last = store::read_final_status(*disk);
  if ((!last || !is_over(*last)) && disk->size(kCancelledMark)) return status_when_cancelled(*disk);
  if (!last || is_cancelled(*last)) return last;
  // A backup may have met the history before an amendment, and the settings after it.
  if (!has_untold_amendment() && !(is_over(*last) && lacks_amendment(*this))) return last;
  // An amended job that had finished or failed is like one that a user has suspended.
  set_end(*last, wire::requested_suspension());
  last->set_checkpoint_step(settings.amended_step());
  return last;
}

void Job::mark_cancelled() const {
  disk->create(kCancelledMark);
  disk->sync_folder("");
}

std::string Job::untold_amendment_path() const {
  return settings.computation().folder() + "/untold";
}

bool Job::has_untold_amendment() const {
  return settings.amendments() > 0 && disk->size(untold_amendment_path()).has_value();
}

bool Job::is_of_this_format() const {
  return settings.format() == store::kFormat;
}

void Job::check_format() const {
  if (is_of_this_format()) return;
  throw Error(
      "{0} was made by an older Bellows; go on with that one, or build the program with this one "
      "and give it to the job with `bellows amend {0} -- PROGRAM ARGS...`",
      name);
}

bool Job::has_disowned(const wire::Manifest& checkpoint) const {
  return store::is_disowned(checkpoint, settings);
}

Step Job::reported_checkpoint() const try {
  return has_untold_amendment() ? settings.amended_step() : store::summarise(*disk).checkpoint;
} catch (const Error&) {
  return 0;
}

// A batch script may have opened the job before it was amended.
node::AfterRun Job::after_run() const try {
  return {folder.way(), store::read_settings(*disk).value_or(settings)};
} catch (const Error&) {
  return {folder.way(), settings};
}

std::string Job::explain_owed_code() const {
  return fmt::format(
      "the job has finished, but not yet the program's code after run(); if that was cut off or "
      "has "
      "failed, see {0}/logs, and `bellows run {0} --nodes 1` runs it again",
      name);
}

std::string Job::explain_end(const wire::JobStatus& status) const {
  switch (status.state()) {
    case wire::FINISHED:
      return fmt::format("the job has finished; `bellows export {} OUT.h5` gives its result", name);
    case wire::SUSPENDED:
      return fmt::format("the job is suspended at step {} ({}); resume it with {}",
                         status.checkpoint_step(), status.outcome(), resume_command());
    default:
      if (status.cause() == wire::IN_DOUBT) {
        return fmt::format(
            "the job failed: {}; start a new one, or if you trust its checkpoint all the same, "
            "reopen it with `bellows amend {} -- PROGRAM ARGS...`",
            status.outcome(), name);
      }
      if (is_over(status)) return fmt::format("the job failed: {}", status.outcome());
      return fmt::format("the job failed: {}; once that is mended, resume it from step {} with {}",
                         status.outcome(), status.checkpoint_step(), resume_command());
  }
}

std::string Job::resume_command() const {
  return fmt::format("`bellows {} {} --nodes N`", was_submitted() ? "submit" : "run", name);
}

// As a further segment of the last term, so that its final status still holds.
std::unique_ptr<store::HistoryWriter> Job::open_history() const {
  auto history = store::open_history(disk, store::read_head(*disk).value_or(store::Head{1}));
  if (!history) throw Error("{} has just begun to run; see `bellows status {}`", name, name);
  return history;
}

void Job::note_in_history(wire::Event event) const {
  event.set_t(unix_seconds());
  open_history()->append({&event, 1}, true);
}

std::uint64_t Job::tile_count() const {
  std::uint64_t count = std::max(1U, settings.schema().members());
  for (const std::uint32_t tiles : settings.schema().tiles()) count *= tiles;
  return count;
}

net::Credentials Job::credentials() const {
  return held_credentials ? *held_credentials : net::load_credentials(folder.way());
}

bool is_cancelled(const wire::JobStatus& status) {
  return status.state() == wire::FAILED && status.cause() == wire::CANCELLED;
}

bool has_ended(const wire::JobStatus& status) {
  return is_over(status) || wire::is_resumable(status);
}

}  // namespace bellows::cli
