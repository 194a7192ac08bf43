#include "cli/client/mixture.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {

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

}  // namespace bellows::cli
