#include "store/publish/publisher.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/disk/files.hpp"
#include "store/history/segment.hpp"
#include "store/publish/rewind.hpp"
#include "store/publish/staging.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

using Entry = FileRecords::Entry;

constexpr const char* kSupersededFolder = "superseded-files";
constexpr std::size_t kMostBufferedBytes = 16 << 20;

std::string temporary_of(std::uint64_t term) {
  return fmt::format("{}/{}", kStagedFolder, term);
}

void check_in_office(Disk& job, std::uint64_t term) {
  const std::vector<Segment> segments = list_segments(job);
  if (!segments.empty() && segments.back().term > term)
    throw Error("another coordinator has taken over");
}

bool is_append(const wire::Event& record) {
  return record.event() == wire::kAppend;
}

bool is_staged(const wire::Event& record) {
  return is_staged_path(record.source());
}

/// Gathers the appends to each log, so that it takes one write and one sync.
class Appends {
 public:
  Appends(OutputFolder& folder, std::map<std::string, std::uint64_t>& lengths)
      : folder_(folder), lengths_(lengths) {}

  void add(const wire::Event& record) {
    waiting_[record.file()] += record.data();
    bytes_ += record.data().size();
    if (bytes_ > kMostBufferedBytes) write();
  }

  void write() {
    for (const auto& [name, bytes] : std::exchange(waiting_, {})) {
      folder_.append(name, lengths_[name], bytes);
      lengths_[name] += bytes.size();
    }
    bytes_ = 0;
  }

 private:
  OutputFolder& folder_;
  std::map<std::string, std::uint64_t>& lengths_;
  std::map<std::string, Bytes> waiting_;
  std::size_t bytes_ = 0;
};

}  // namespace

struct Publisher::Plan {
  /// How many replacements are still to be published, by the hash of the name.
  std::unordered_map<std::uint64_t, std::uint64_t> replacements;
  std::set<std::string> short_logs;  ///< They are written again from their start.
};

Publisher::Publisher(std::shared_ptr<Disk> job, std::uint64_t term)
    : job_(std::move(job)),
      term_(term),
      folder_(job_, {.folder = kFilesFolder,
                     .temporary = temporary_of(term),
                     .before_renaming = [job = job_, term] { check_in_office(*job, term); }}) {}

Publisher::Report Publisher::catch_up(Round round) {
  Report report;
  std::optional<FileRecords> records;
  Plan plan;
  if (const auto from = std::exchange(read_to_, std::nullopt)) {
    records.emplace(*job_, *from);
    if (records->rewinds() == 0) plan = make_plan(*records, round != Round::kRoutine);
    if (records->rewinds() > 0 || !plan.short_logs.empty()) records.reset();
  }
  if (!records) {
    records = read_from_start();
    if (records->rewinds() > progress_.rewinds) rewind(*records, report);
    plan = make_plan(*records, true);
    round = std::max(round, Round::kThorough);
  }
  check_in_office(*job_, term_);  // So none of those records is a successor's.
  publish(*records, std::move(plan), report);
  if (round != Round::kRoutine) cut_foreign_ends(report);
  versions_.tidy(round == Round::kLast);
  const Step needed_from =
      round == Round::kLast ? std::numeric_limits<Step>::max() : records->checkpoint();
  if (needed_from > 0) {
    check_in_office(*job_, term_);
    drop_staged(*job_, needed_from);
  }
  read_to_ = records->end();
  report.refusal = progress_.refusal;
  return report;
}

FileRecords Publisher::read_from_start() {
  check_in_office(*job_, term_);
  remove_predecessors_files();
  kinds_ = {};
  versions_ = {*job_, folder_};
  progress_ = read_progress(*job_).value_or(Progress());
  FileRecords records(*job_, {}, progress_.place);
  // It is of another history, as when JOB has been put back from a copy.
  if (progress_.place != FileRecords::Bookmark() && !records.has_sought()) progress_ = {};
  return records;
}

void Publisher::remove_predecessors_files() {
  for (const std::string& name : job_->list(kStagedFolder)) {
    const auto numbers = numbers_in(name);
    if (numbers.size() == 1 && numbers[0] < term_) job_->remove(temporary_of(numbers[0]));
  }
}

/// Nothing more is published until this is noted, so it can be done again.
void Publisher::rewind(const FileRecords& records, Report& report) {
  Rewind rewind = plan_rewind(*job_, folder_, records, progress_);
  const std::string aside = fmt::format("{}/{}", kSupersededFolder, rewind.after.rewinds);
  // What is written before a program's first superstep is logged with that superstep. So the save
  // that the job goes back to may still have its record, and log it again.
  for (const auto& [name, record] : rewind.staged)
    versions_.put_away(name, record.source(), record.step());
  int moved = 0;
  for (const std::string& name : rewind.cut_logs)
    moved += folder_.set_aside(name, rewind.after.logs[name], aside + '/' + name) ? 1 : 0;
  for (const std::string& name : rewind.gone) {
    const auto restored = rewind.restored.find(name);
    moved += folder_.set_aside(name, std::nullopt, aside + '/' + name) ? 1 : 0;
    if (restored != rewind.restored.end()) replace(restored->second, report);
  }
  if (moved > 0) {
    report.notes.push_back(fmt::format(
        "what was written beyond the step that the job goes on from has been moved to {} ({} {})",
        aside, moved, moved == 1 ? "file" : "files"));
  }
  note(std::move(rewind.after));
}

Publisher::Plan Publisher::make_plan(const FileRecords& records, bool is_thorough) const {
  Plan plan;
  std::set<std::string> growing;
  records.for_each([&](const Entry& entry) {
    if (entry.rewind > 0 || entry.place <= progress_.place) return;
    if (is_append(entry.record)) {
      growing.insert(entry.record.file());
    } else {
      ++plan.replacements[hash_bytes(entry.record.file())];
    }
  });
  for (const auto& [name, length] : progress_.logs) {
    if ((is_thorough || growing.contains(name)) && folder_.size(name) < length)
      plan.short_logs.insert(name);
  }
  return plan;
}

void Publisher::publish(const FileRecords& records, Plan plan, Report& report) {
  Progress next = progress_;
  next.place = std::max(next.place, records.last_place());
  for (const std::string& name : plan.short_logs) next.logs.erase(name);
  std::vector<std::string> placed;
  Appends appends(folder_, next.logs);
  records.for_each([&](const Entry& entry) {
    const wire::Event& record = entry.record;
    if (entry.rewind > 0) return;
    const bool is_new = entry.place > progress_.place;
    if (const std::string refusal = kinds_.admit(record); !refusal.empty()) {
      if (!is_new) return;
      keep_refused(record);
      if (next.refusal.empty())
        next.refusal = fmt::format(
            "{}, and amend the job; what it has written so from step {} on is in {}/refused",
            refusal, record.step(), kSupersededFolder);
    } else if (is_append(record)) {
      if (is_new || plan.short_logs.contains(record.file())) appends.add(record);
    } else {
      versions_.follow(record, is_new);
      if (!is_new || --plan.replacements[hash_bytes(record.file())] > 0) return;
      replace(record, report);
      if (is_staged(record)) placed.push_back(record.source());
    }
  });
  appends.write();
  for (const std::string& name : plan.short_logs) {
    report.notes.push_back(fmt::format(
        "{} was missing or cut short, and has been rebuilt{}", folder_.path_of(name),
        next.logs[name] < progress_.logs.at(name) ? " from a history that lacks a part of it"
                                                  : ""));
  }
  note(std::move(next));
  for (const std::string& source : placed) try_remove(*job_, source);
}

/// A staged file that is gone has been published before, unless someone has removed it.
void Publisher::replace(const wire::Event& record, Report& report) {
  if (!is_staged(record)) return folder_.replace(record.file(), record.data());
  if (job_->size(record.source()) == record.bytes())
    return folder_.replace_by(record.file(), record.source());
  if (const auto kept = versions_.find(record)) return folder_.replace_by(record.file(), *kept);
  if (folder_.size(record.file()) == record.bytes()) return;
  report.notes.push_back(fmt::format("{} lacks its version of step {}, of which no copy is left",
                                     folder_.path_of(record.file()), record.step()));
}

/// The job may have been saved beyond it by now, and would not write it again.
void Publisher::keep_refused(const wire::Event& record) {
  if (!wire::flaw_of_file_name(record.file()).empty()) return;
  OutputFolder refused = folder_.sibling(
      fmt::format("{}/refused/{}-{}", kSupersededFolder, record.step(), record.serial()));
  if (!is_staged(record)) {
    refused.replace(record.file(), record.data());
  } else if (job_->size(record.source())) {
    refused.replace_by(record.file(), record.source());
  }
  refused.sync();
}

/// As the code after run() may have added, or a later run of a job that has since been restored.
void Publisher::cut_foreign_ends(Report& report) {
  for (const auto& [name, length] : progress_.logs) {
    const std::string aside = fmt::format("{}/foreign/{}.{}", kSupersededFolder, name, length);
    if (!folder_.set_aside(name, length, aside)) continue;
    report.notes.push_back(
        fmt::format("{} ended in bytes that the history lacks, which have been moved to {}",
                    folder_.path_of(name), aside));
  }
}

void Publisher::note(Progress progress) {
  folder_.sync();
  if (progress == progress_) return;
  folder_.replace_other(kProgressFile, encode(progress));
  progress_ = std::move(progress);
}

}  // namespace bellows::store
