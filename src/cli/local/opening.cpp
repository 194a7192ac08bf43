#include "cli/local/opening.hpp"

#include <fmt/format.h>

#include "cli/client/home.hpp"
#include "cli/local/program.hpp"
#include "store/disk/files.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {
namespace {

/// An earlier try may have got that far.
bool is_in_history(const Job& amended) {
  std::uint32_t told = 0;
  store::HistoryReader(*amended.disk).read_new([&](std::string_view line) {
    if (line.find(R"("event":"amended")") != std::string_view::npos) ++told;
  });
  return told >= amended.settings.amendments();
}

}  // namespace

Job reopen(const Job& job, const JobLock& lock) {
  Job now = Job::open_to_run(job.name);
  if (now.is_copy) make_own(now, lock);
  if (now.has_untold_amendment()) tell_of_amendment(now, lock);
  return now;
}

Job open_as_own(const std::string& folder) {
  Job job = Job::open_to_run(folder);
  if (!job.is_copy && !job.has_untold_amendment()) return job;
  return reopen(job, JobLock(job));
}

Job open_to_start(const std::string& folder) {
  wait_for_writer(Job::open_to_run(folder));
  Job::open_to_run(folder).check_format();
  return open_as_own(folder);
}

void tell_of_amendment(const Job& job, const JobLock& lock) {
  lock.check_held();
  job.disk->sync_folder("");  // No power cut may bring back settings that name the old program.
  drop_other_programs(job.folder.way(),
                      job.settings);  // That fences off any node of the old program.
  // Opened first, so that a `cancel` which comes after the status is read has a later term.
  const auto history = job.open_history();
  if (const auto last = job.final_status()) history->write_final_status(*last);
  wire::Event event;
  event.set_event("amended");
  event.set_step(job.settings.amended_step());
  event.set_text(fmt::format("{}", fmt::join(job.settings.command(), " ")));
  event.set_why(store::read_file(*job.disk, job.untold_amendment_path()).value_or(""));
  if (!is_in_history(job)) job.note_in_history(event);
  job.disk->remove(job.untold_amendment_path());
  store::sync_path(*job.disk, job.untold_amendment_path());
}

}  // namespace bellows::cli
