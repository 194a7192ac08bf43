#include "cli/local/closing.hpp"

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/home.hpp"
#include "cli/client/program_files.hpp"
#include "cli/local/nodes.hpp"
#include "cli/local/opening.hpp"
#include "cli/show/text.hpp"
#include "store/publish/notes.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kPollGap = 0.03;

bool is_stopped() {
  return stop_signal() != 0;
}

void await_or_run(const Job& job, node::Options node, bool may_repeat) {
  const node::AfterRun record = job.after_run();
  if (!record.is_owed()) return;
  if (record.attempts() == 0 && !is_stopped()) {  // The node that has finished may be about to.
    node::Lookout(job.folder.way() / node::kRunnersFolder, job.settings).wait_until_deserted();
  }
  const std::uint32_t earlier = record.attempts();
  record.wait_until_idle(is_stopped);
  // An amended job is no longer a finished one.
  if (!record.is_owed() || !job.final_status()) return;
  if ((earlier == 0 || may_repeat) && !is_stopped()) {
    if (earlier > 0) print_line("running the program's code after run() again");
    node.name = "after-run";
    node.closing_attempt = earlier + 1;
    Child program(node_launch(job, node), log_path(job, node.name));
    while (program.running() && !is_stopped()) sleep_for(kPollGap);
    if (program.gave_up() && record.original().empty())
      throw Error("{}; see {}/{}/{}.log", program.last_words(), job.name, kLogFolder, node.name);
    record.wait_until_idle(is_stopped);  // Another may have been quicker.
  }
  if (!record.is_owed()) return;
  if (const std::string original = record.original(); !original.empty()) {
    throw Error(
        "the job has finished, but the program's code after run() has not; see {0}/logs. In a copy "
        "of {1} that code may change no file outside {0}/files, until you `bellows amend {0}` "
        "in another folder, or with other names for its outputs",
        job.name, original);
  }
  throw Error(
      "the job has finished, but the program's code after run() was cut off or has failed; see "
      "{0}/logs, and have it run again by `bellows run {0} --nodes 1`",
      job.name);
}

}  // namespace

void see_to_files_of_backup(const Job& job) {
  if (!job.is_of_this_format() || !may_have_been_copied(job)) return;
  const std::vector<std::string> problems = check_files(job).problems;
  if (problems.empty()) return;
  // That code may have changed them on purpose.
  if (!job.after_run().is_owed() || job.after_run().attempts() > 0 ||
      !describe_lost_files(job).empty()) {
    throw Error(
        "{0} is a copy of a finished job, and {1}; put back what `bellows verify {0}` names, or to "
        "make again what the history has and do without the rest, run `bellows accept-losses {0}`",
        job.name, problems.front());
  }
  const JobLock lock(job);
  mend_files(reopen(job, lock));
}

void see_to_code_after_run(const Job& job, node::Options node, bool may_repeat) {
  await_or_run(job, std::move(node), may_repeat);
  if (job.after_run().distant_original().empty() || !job.disk->size(store::kChangedAfterRunFolder))
    return;
  complain(fmt::format(
      "warning: this job is a copy, and its code after run() has changed files that may be the "
      "original's; what they had is in {}/{}",
      job.name, store::kChangedAfterRunFolder));
}

}  // namespace bellows::cli
