#include "cli/client/program_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/home.hpp"
#include "cli/show/text.hpp"
#include "node/presence.hpp"
#include "node/watchdog.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history_reader.hpp"
#include "store/publish/inspection.hpp"
#include "store/publish/publisher.hpp"

namespace bellows::cli {
namespace {

using store::Flaw;
using enum Flaw::Kind;

bool has_files(const Job& job) {
  return store::summarise(*job.disk).has_files;
}

std::string path_of(const Flaw& flaw) {
  return fmt::format("{}/{}", store::kFilesFolder, flaw.name);
}

/// A replay writes the files beyond it again.
Step step_to_go_on_from(const Job& job) {
  constexpr Step kEnd = std::numeric_limits<Step>::max();
  if (const auto last = job.final_status(); last && is_over(*last)) return kEnd;
  Step step = 0;
  for (const wire::Manifest& manifest : store::Checkpoints(job.disk).list().manifests) {
    if (job.has_disowned(manifest)) continue;
    step = std::max<Step>(step, manifest.cursor().finished() ? kEnd : manifest.cursor().step());
  }
  return step;
}

std::vector<Flaw> find_lost(const Job& job) {
  if (!has_files(job)) return {};
  const bool is_restored = may_have_been_copied(job);
  std::vector<Flaw> flaws = store::inspect_files(
      *job.disk, {.reads_all = false, .on_headway = node::watchdog::note_sign_of_life});
  const Step from = step_to_go_on_from(job);
  std::erase_if(flaws, [&](const Flaw& flaw) {
    return flaw.can_be_mended || flaw.step > from || (flaw.kind == kRemoved && !is_restored);
  });
  return flaws;
}

std::string describe(const std::vector<Flaw>& lost) {
  if (lost.empty()) return "";
  return fmt::format("{} of the program's, such as {}, cannot be found as written",
                     counted(lost.size(), "file"), path_of(lost.front()));
}

/// It reads only what the history has beyond the publisher's note.
bool is_behind(const Job& job) {
  if (!has_files(job)) return false;
  const store::Progress progress = store::read_progress(*job.disk).value_or(store::Progress());
  const store::FileRecords beyond(*job.disk, progress.place);
  bool has_records = false;
  beyond.for_each(
      [&](const store::FileRecords::Entry& entry) { has_records |= entry.rewind == 0; });
  return has_records || !progress.owed.empty();
}

}  // namespace

FileCheck check_files(const Job& job) {
  if (!has_files(job)) return {};
  const bool has_stopped = job.final_status().has_value();
  const bool is_restored = may_have_been_copied(job);
  const bool is_running =
      !has_stopped && !job.is_copy &&
      node::Lookout(job.folder.way() / node::kRunnersFolder, job.settings).guess();
  FileCheck check;
  if (job.disk->size(store::kProgressFile) && !store::read_progress(*job.disk))
    check.problems.push_back(fmt::format("{} is damaged", store::kProgressFile));
  const auto report = [&](const Flaw& flaw, std::string_view what) {
    check.problems.push_back(fmt::format("{} {}", path_of(flaw), what));
    if (flaw.can_be_mended && has_stopped) ++check.mendable;
  };
  for (const Flaw& flaw :
       store::inspect_files(*job.disk, {.is_running = is_running,
                                        .is_restored = is_restored && !is_running,
                                        .on_headway = node::watchdog::note_sign_of_life})) {
    if (flaw.kind == kChanged) report(flaw, "has been damaged or changed");
    if (flaw.kind == kLacking) report(flaw, fmt::format("lacks its version of step {}", flaw.step));
    if (flaw.kind == kStray) report(flaw, "is from beyond the job's history");
    if (flaw.kind == kRemoved && is_restored) report(flaw, "is missing");
    if (flaw.kind == kRemoved && !is_restored) check.removed.push_back(path_of(flaw));
    // The job publishes while it is read or copied.
    if (flaw.kind == kLonger && has_stopped) report(flaw, "ends in bytes that the history lacks");
    if (flaw.kind == kBehind && has_stopped) report(flaw, "has not been brought up to date");
  }
  return check;
}

std::string describe_lost_files(const Job& job) {
  const bool may_lack = may_have_been_copied(job) ||
                        !store::read_progress(*job.disk).value_or(store::Progress()).owed.empty();
  return may_lack ? describe(find_lost(job)) : "";
}

void require_published_files(const Job& job) {
  if (!is_behind(job) || !job.final_status()) return;
  throw Error(
      "the job has stopped, but {0}/files is not whole; see its warnings and `bellows verify {0}`, "
      "and resume it with {1}",
      job.name, job.resume_command());
}

std::string give_up_lost_files(const Job& job) {
  const std::vector<Flaw> lost = find_lost(job);
  std::vector<wire::Event> events;
  for (const Flaw& flaw : lost) {
    wire::Event& event = events.emplace_back();
    event.set_t(unix_seconds());
    event.set_event(store::kFileLost);
    event.set_file(flaw.name);
    event.set_step(flaw.step);
  }
  if (!events.empty()) job.open_history()->append(events, true);
  return describe(lost);
}

void mend_files(const Job& job) {
  if (!has_files(job)) return;
  store::Publisher publisher(job.disk, job.last_term(), node::watchdog::note_sign_of_life);
  const auto report = may_have_been_copied(job)
                          ? publisher.mend_restored()
                          : publisher.catch_up(store::Publisher::Round::kThorough);
  for (const std::string& note : report.notes) print_line(note);
}

}  // namespace bellows::cli
