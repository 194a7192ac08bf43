#include "cli/client/mixture.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/show/text.hpp"
#include "node/watchdog.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history_reader.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::cli {
namespace {

/// The user's word for one resume.
constexpr const char* kDoWithoutMark = "do-without";
constexpr std::string_view kCutOut = "some of the job's events and output are missing: ";

/// What was reported and is not in JOB, but for what the history has given up already.
struct Losses {
  std::map<std::string, Step> snapshots;   ///< By file.
  std::map<std::string, Step> unfinished;  ///< Snapshots that were never reported.
  std::vector<store::HistoryDamage> damage;

  bool empty() const { return snapshots.empty() && unfinished.empty() && damage.empty(); }
};

/// The snapshots that were being made at the newest checkpoint, and whose parts are not there. If
/// that cannot be read now, the job has its own ways to wait for it.
std::map<std::string, Step> find_unfinished(const Job& job) try {
  std::map<std::string, Step> files;
  for (const wire::Manifest& manifest : store::Checkpoints(job.disk).list().manifests) {
    if (job.has_disowned(manifest)) continue;
    for (const auto& snapshot : manifest.unfinished_snapshots()) {
      if (!store::Snapshots(job.disk).has_parts_of(snapshot.step()))
        files[snapshot.file()] = snapshot.step();
    }
    break;
  }
  return files;
} catch (const Error&) {
  return {};
}

Losses find_losses(const Job& job) {
  Losses losses{.unfinished = find_unfinished(job), .damage = store::find_damage(*job.disk)};
  // What the earlier program made beyond its checkpoint is no longer the job's.
  const auto amend = [&](Step from) {
    std::erase_if(losses.snapshots,
                  [&](const auto& file) { return from == 0 || file.second > from; });
  };
  store::HistoryReader(*job.disk, store::Extent::kWritten).read_new([&](std::string_view line) {
    node::watchdog::note_sign_of_life();
    if (line.find(R"("event":"step")") != line.npos) return;  // Most lines, and slow to parse.
    const wire::Event event = store::parse_event(line).value_or(wire::Event());
    if (event.event() == "snapshot") losses.snapshots[event.file()] = event.step();
    if (event.event() == "snapshot_lost") losses.snapshots.erase(event.file());
    if (event.event().starts_with("snapshot")) losses.unfinished.erase(event.file());
    if (event.event() == "amended") amend(event.step());
    if (event.event() == "events_lost")
      std::erase(losses.damage, store::HistoryDamage{event.file(), event.bytes()});
  });
  if (job.has_untold_amendment()) amend(job.settings.amended_step());
  // A copy that runs out of room leaves empty files.
  const auto is_there = [&](const auto& file) { return job.disk->size(file.first) > 0U; };
  std::erase_if(losses.snapshots, is_there);
  std::erase_if(losses.unfinished, is_there);
  return losses;
}

std::string describe(const Losses& losses) {
  std::vector<std::string> parts;
  if (!losses.snapshots.empty()) {
    parts.push_back(fmt::format("{} that the job reported, up to {}, cannot be found",
                                counted(losses.snapshots.size(), "snapshot"),
                                losses.snapshots.rbegin()->first));
  }
  if (!losses.unfinished.empty()) {
    parts.push_back(fmt::format("{} that the job was making, up to {}, cannot be found",
                                counted(losses.unfinished.size(), "snapshot"),
                                losses.unfinished.rbegin()->first));
  }
  if (!losses.damage.empty())
    parts.push_back(fmt::format("{}{}", kCutOut, losses.damage.front().sentence()));
  return fmt::format("{}", fmt::join(parts, ", and "));
}

/// Each is named, so that the user's word for these covers no others.
void give_up(const Job& job, const Losses& losses) {
  if (losses.empty()) return;
  complain("warning: " + describe(losses));
  std::vector<wire::Event> events;
  const auto add = [&](const char* name, const std::string& why) -> wire::Event& {
    wire::Event& event = events.emplace_back();
    event.set_t(unix_seconds());
    event.set_event(name);
    event.set_why(why);
    return event;
  };
  auto snapshots = losses.snapshots;
  snapshots.insert(losses.unfinished.begin(), losses.unfinished.end());
  for (const auto& [file, step] : snapshots) {
    wire::Event& event = add("snapshot_lost", "it is no longer in JOB, and the user does without");
    event.set_file(file);
    event.set_step(step);
  }
  for (const auto& damage : losses.damage) {
    wire::Event& event = add("events_lost", damage.sentence());
    event.set_file(damage.path);
    event.set_bytes(damage.offset);
  }
  job.open_history()->append(events, true);
}

std::optional<std::string> find_missing_results(const Job& job) try {
  const Losses losses = find_losses(job);
  return losses.empty() ? std::nullopt : std::optional(describe(losses));
} catch (const Error& error) {
  return fmt::format("cannot tell whether the job's results are all there ({})", error.what());
}

}  // namespace

bool history_has_amendment(const Job& job, std::uint32_t number) {
  if (store::summarise(*job.disk, store::Extent::kWritten).amendments >= number) return true;
  std::uint32_t told = 0;  // An older Bellows kept no count in the summary.
  store::HistoryReader(*job.disk, store::Extent::kWritten).read_new([&](std::string_view line) {
    if (line.find(R"("event":"amended")") != std::string_view::npos) ++told;
  });
  return told >= number;
}

std::optional<std::string> find_later_program(const Job& job) {
  std::uint64_t amendments = store::summarise(*job.disk, store::Extent::kWritten).amendments;
  for (const wire::Manifest& manifest : store::Checkpoints(job.disk).list().manifests)
    amendments = std::max<std::uint64_t>(amendments, manifest.cursor().amendments());
  if (amendments <= job.settings.amendments()) return std::nullopt;
  return fmt::format(
      "{} was amended after its settings.json was written, so it would mix two programs' results; "
      "restore a backup into an empty folder, and not over the job",
      job.name);
}

std::optional<std::string> find_gap_in_history(const Job& job) {
  // In this order, since a running job writes its history before the checkpoint.
  const auto manifests = store::Checkpoints(job.disk).list().manifests;
  const std::uint32_t due = job.settings.amendments() - (job.has_untold_amendment() ? 1 : 0);
  if (!history_has_amendment(job, due)) {
    return fmt::format(
        "the history in {} is from before it was amended, so output would be missing; copy "
        "`events` and `snapshots` from the original again",
        job.name);
  }
  const Step told = store::summarise(*job.disk, store::Extent::kWritten).last_step.value_or(0);
  for (const wire::Manifest& manifest : manifests) {
    const wire::Cursor& cursor = manifest.cursor();
    if (manifest.told_step() <= told || cursor.amendments() != job.settings.amendments()) continue;
    return fmt::format(
        "the history in {0} ends at step {1}, before its checkpoint of step {2}, so output would "
        "be missing; copy `events` and `snapshots` from the original again, or remove "
        "{0}/checkpoints/{3}",
        job.name, told, cursor.step(), manifest.name());
  }
  return std::nullopt;
}

void check_for_missing_results(const Job& job) {
  if (job.disk->size(kDoWithoutMark)) return;
  if (const auto what = find_missing_results(job)) {
    throw Error(
        "{0}; the job will not make them again, so put them back in {1}, or if you moved them "
        "yourself or can do without, say so with `touch {1}/{2}`",
        *what, job.name, kDoWithoutMark);
  }
}

void refuse_missing_results(const Job& job) {
  if (!job.disk->size(kDoWithoutMark)) return check_for_missing_results(job);
  // On a disk that fails at this, the word stands for the next time too.
  or_warn([&] {
    give_up(job, find_losses(job));
    job.disk->remove(kDoWithoutMark);
  });
}

}  // namespace bellows::cli
