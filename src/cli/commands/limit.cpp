#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/owners.hpp"
#include "cli/client/summaries.hpp"
#include "cli/client/writer.hpp"
#include "cli/commands/commands.hpp"
#include "cli/show/json.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/slurm/wants.hpp"

namespace bellows::cli {
namespace {

void check_core(const Job& job, const slurm::Submission& submission, std::uint32_t core) {
  if (core >= submission.core) return;
  if (submission.together && slurm::is_wanted(job) && !job.final_status()) {
    throw Error(
        "the core is one allocation, of which Slurm can take no machine back; run "
        "`bellows suspend {}` first",
        job.name);
  }
  const std::uint32_t fewest = last_summary(job).returnable().fewest();
  if (core >= fewest) return;
  throw Error("the job needs {} for its tiles and a save; give --core {} or more, or suspend it",
              counted(fewest, "node"), fewest);
}

void change_limits(const Job& job, const LimitOptions& options) {
  job.check_format();
  if (const auto last = job.final_status(); last && is_over(*last))
    throw Error("{}", job.explain_end(*last));
  const JobLock lock(job);
  const slurm::Submission before = slurm::read_submission(job);
  if (options.core) check_core(job, before, *options.core);
  slurm::Limits limits = before.heeded;
  if (options.core) limits.core.set(*options.core);
  if (options.extras) limits.extras.set(*options.extras);
  if (options.keeps_extras) limits.keeps_extras.set(*options.keeps_extras ? 1 : 0);
  slurm::Submission after = before;
  slurm::heed_limits(after, limits);
  if (after.core > before.core || after.extras > before.extras) slurm::check_submission(job, after);
  slurm::write_limits(job, limits);
}

void print_limits(const slurm::Submission& submission, bool json) {
  const Seconds now = unix_seconds();
  const std::uint32_t core = slurm::wanted_core(submission, now);
  const std::uint32_t extras = slurm::wanted_extras(submission, now);
  std::string why;
  if (now < submission.after_vain_grow.until) {
    why = fmt::format("more extras made it no faster; it tries them again in {}",
                      duration_text(submission.after_vain_grow.until - now));
  } else if (core < submission.core || extras < submission.extras) {
    why = fmt::format("nodes were taken from it; it asks for them again in {}",
                      duration_text(submission.taken_until - now));
  }
  if (json) {
    return print_json({{"core", submission.core},
                       {"extras", submission.extras},
                       {"keep_extras", submission.keeps_extras},
                       {"wants_core", core},
                       {"wants_extras", extras},
                       {"why", text_or_null(why)}});
  }
  print_line(fmt::format("a core of {}, and up to {}{}", counted(submission.core, "node"),
                         counted(submission.extras, "extra"),
                         submission.keeps_extras ? ", kept even if they gain nothing" : ""));
  if (!why.empty()) print_line(fmt::format("for now {} and {}, since {}", core, extras, why));
}

}  // namespace

void limit_job(const std::string& folder, const LimitOptions& options) {
  if (is_colleagues(folder)) throw Error("only the owner of {}, or root, can limit it", folder);
  const Job job = Job::open_to_run(folder);
  if (!job.was_submitted()) {
    throw Error(
        "{0} was not started by `bellows submit`, and asks for no nodes; use `bellows "
        "release {0}` or `bellows add {0}`",
        folder);
  }
  if (options.core || options.extras || options.keeps_extras) change_limits(job, options);
  print_limits(slurm::read_submission(job), options.json);
}

}  // namespace bellows::cli
