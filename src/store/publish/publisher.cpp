#include "store/publish/publisher.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.hpp"
#include "base/file_crc.hpp"
#include "base/hash.hpp"
#include "store/disk/files.hpp"
#include "store/history/segment.hpp"
#include "store/publish/logs.hpp"
#include "store/publish/rewind.hpp"
#include "store/publish/staging.hpp"
#include "store/publish/strays.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

using Entry = FileRecords::Entry;

void check_in_office(Disk& job, std::uint64_t term) {
  const std::vector<Segment> segments = list_segments(job);
  if (!segments.empty() && segments.back().term > term)
    throw Error("another coordinator has taken over");
}

bool is_append(const wire::Event& record) {
  return record.event() == wire::kAppend;
}

}  // namespace

struct Publisher::Plan {
  Replacements::Round replacements;
  std::map<std::string, LogMark> logs;  ///< As they have been published.
  std::set<std::string> spoilt_logs;    ///< They are not so now, and are written from their start.
};

Publisher::Publisher(std::shared_ptr<Disk> job, std::uint64_t term,
                     std::function<void()> on_headway)
    : job_(std::move(job)),
      term_(term),
      folder_(job_, {.folder = kFilesFolder,
                     .temporary = fmt::format("{}/{}", kStagedFolder, term),
                     .before_changing = [job = job_, term] { check_in_office(*job, term); },
                     .on_headway = std::move(on_headway)}) {}

Publisher::Report Publisher::catch_up(Round round, Outlook outlook) {
  outlook_ = std::move(outlook);
  return run(round, false);
}

Publisher::Report Publisher::mend_restored() {
  read_to_.reset();
  return run(Round::kThorough, true);
}

Publisher::Report Publisher::run(Round round, bool is_restored) {
  const bool is_thorough = round != Round::kRoutine;
  const auto from = std::exchange(read_to_, std::nullopt);
  std::optional<FileRecords> records = from ? publish_new(*from, is_thorough) : std::nullopt;
  if (!records) records = publish_all(is_restored, {});
  if (is_thorough) {
    const std::set<std::string> differing = find_differing(is_restored);
    if (!differing.empty()) records = publish_all(is_restored, differing);
  }
  // Commands go by the note, which someone may have spoilt since it was written.
  if (is_thorough && read_progress(*job_) != progress_) note(std::exchange(progress_, {}));
  if (is_restored) set_aside_strays(*records);
  const bool is_over = round == Round::kLast && progress_.owed.empty();
  stock_.tidy(is_over ? std::nullopt : std::optional(records->checkpoint()),
              [this] { check_in_office(*job_, term_); });
  read_to_ = records->end();

  for (const std::string& name : progress_.owed) {
    if (!told_of_.contains(name)) notes_.add(lack_of(name));
  }
  told_of_ = progress_.owed;
  Report report{.refusal = progress_.refusal, .notes = notes_.take()};
  if (is_thorough && !progress_.owed.empty()) {
    report.shortfall = lack_of(*progress_.owed.begin()) +
                       "; put it back, or do without it by `bellows accept-losses`";
  }
  return report;
}

/// Gives nothing, and does nothing, if it takes the whole history.
std::optional<FileRecords> Publisher::publish_new(const FileRecords::Bookmark& from,
                                                  bool is_thorough) {
  stock_.begin_round(outlook_);
  FileRecords records(*job_, from);
  // What a replay has staged goes once a checkpoint is beyond it.
  const bool seeks_owed = !progress_.owed.empty() && (is_thorough || records.checkpoint() > 0);
  if (records.rewinds() > 0 || seeks_owed) return std::nullopt;
  Plan plan = make_plan(records, false, is_thorough);
  if (!plan.spoilt_logs.empty()) return std::nullopt;
  publish(records, std::move(plan), is_thorough);
  return records;
}

FileRecords Publisher::publish_all(bool is_restored, const std::set<std::string>& differing) {
  check_in_office(*job_, term_);
  remove_predecessors_files();
  progress_ = read_progress(*job_).value_or(Progress());
  folder_.adopt(Sight(*job_, kProgressFile));
  FileRecords records(*job_, {}, progress_.place);
  if (!fits(progress_, records, *job_)) progress_ = {};
  progress_.rewinds = std::min(progress_.rewinds, records.rewinds());
  has_lost_events_ = records.has_lost_events();
  kinds_ = {};
  stock_ = Stock(*job_);
  stock_.begin_round(outlook_);
  replacements_ = std::make_unique<Replacements>(folder_, stock_, notes_, records.given_up());
  // Nothing more is published until that is noted, so it can be done again.
  if (records.rewinds() > (is_restored ? 0 : progress_.rewinds))
    note(rewind(records, progress_, is_restored, folder_, stock_, notes_));
  // So that whoever finds them mended after an interruption also syncs them.
  Progress owing = progress_;
  owing.owed.insert(differing.begin(), differing.end());
  note(std::move(owing));
  Plan plan = make_plan(records, true, true);
  plan.replacements.due.insert(progress_.owed.begin(), progress_.owed.end());
  publish(records, std::move(plan), true);
  return records;
}

/// Where the history is damaged, a file may be of a record that cannot be read.
std::set<std::string> Publisher::find_differing(bool is_restored) const {
  auto [names, absent] = replacements_->find_differing();
  if (!names.empty() && (has_lost_events_ || !find_damage(*job_).empty())) names.clear();
  if (is_restored) names.merge(absent);
  std::erase_if(names, [this](const std::string& name) { return progress_.owed.contains(name); });
  return names;
}

void Publisher::remove_predecessors_files() {
  for (const auto& [folder, start] : {std::pair{kStagedFolder, std::string_view()},
                                      std::pair{kFilesFolder, OutputFolder::kNearby}}) {
    for (const std::string& name : job_->list(folder)) {
      if (!name.starts_with(start)) continue;
      const auto numbers = numbers_in(name.substr(start.size()));
      if (numbers.size() == 1 && numbers[0] < term_)
        job_->remove(fmt::format("{}/{}", folder, name));
    }
  }
}

Publisher::Plan Publisher::make_plan(const FileRecords& records, bool is_whole_history,
                                     bool is_thorough) const {
  Plan plan{.replacements = {.owed = progress_.owed}, .logs = progress_.logs};
  std::set<std::string> growing;
  std::map<std::string, std::pair<std::uint64_t, FileCrc>> told;
  records.for_each([&](const Entry& entry) {
    if (entry.rewind > 0) return;
    const std::string& name = entry.record.file();
    const bool is_new = entry.place > progress_.place;
    if (!is_append(entry.record)) {
      ++plan.replacements.to_come[hash_bytes(name)];
      if (is_new) plan.replacements.due.insert(name);
    } else if (is_new) {
      growing.insert(name);
    } else if (is_whole_history && plan.logs.contains(name)) {
      auto& [length, crc] = told[name];
      crc.add(length, entry.record.data());
      length += entry.record.data().size();
    }
  });
  for (auto& [name, log] : plan.logs) {
    if (!is_thorough && !growing.contains(name)) continue;
    if (!log.crc && is_whole_history && told[name].first == log.length)
      log.crc = told[name].second.partial();
    // Only the end is written, so a routine round need not read a log that has its length.
    const Sight file = folder_.look_at(name);
    const bool is_as_left = !is_thorough && file.exists() && file.size() == log.length;
    if (!is_as_left && !begins_with(file, log)) plan.spoilt_logs.insert(name);
  }
  return plan;
}

void Publisher::publish(const FileRecords& records, Plan plan, bool is_thorough) {
  check_in_office(*job_, term_);  // So none of those records is a successor's.
  Progress next = progress_;
  next.place = std::max(next.place, records.last_place());
  next.logs = std::move(plan.logs);
  for (const std::string& name : plan.spoilt_logs) next.logs.erase(name);
  Appends appends(folder_, next.logs, notes_);
  records.for_each([&](const Entry& entry) {
    const wire::Event& record = entry.record;
    if (entry.rewind > 0) return;
    const bool is_new = entry.place > progress_.place;
    if (is_new) next.step = record.step();
    if (const std::string refusal = kinds_.admit(record); !refusal.empty()) {
      if (!is_append(record)) --plan.replacements.to_come[hash_bytes(record.file())];
      if (!is_new) return;
      keep_refused(record);
      if (next.refusal.empty())
        next.refusal = fmt::format(
            "{}, and amend the job; what it has written so from step {} on is in {}/refused",
            refusal, record.step(), kSupersededFolder);
    } else if (!is_append(record)) {
      replacements_->follow(record, is_new, plan.replacements);
    } else if (is_new || plan.spoilt_logs.contains(record.file())) {
      appends.add(record);
    }
  });
  const auto is_counted_out = [](const auto& name) { return name.second == 0; };
  if (!std::ranges::all_of(plan.replacements.to_come, is_counted_out))
    throw Error("the history does not read the same twice");
  appends.finish(is_thorough);
  for (const std::string& name : plan.spoilt_logs) {
    const auto log = next.logs.find(name);
    const bool is_short =
        log == next.logs.end() || log->second.length < progress_.logs.at(name).length;
    notes_.add(fmt::format("{} was missing, cut short or changed, and has been rebuilt{}",
                           folder_.path_of(name),
                           is_short ? " from a history that lacks a part of it" : ""));
  }
  next.owed = std::move(plan.replacements.owed);
  std::erase_if(next.owed, [this](const std::string& name) { return !replacements_->knows(name); });
  note(std::move(next));
  for (const std::string& source : plan.replacements.sources) try_remove(*job_, source);
}

/// The job may have been saved beyond it by now, and would not write it again.
void Publisher::keep_refused(const wire::Event& record) {
  if (!wire::flaw_of_file_name(record.file()).empty()) return;
  OutputFolder refused = folder_.sibling(
      fmt::format("{}/refused/{}-{}", kSupersededFolder, record.step(), record.serial()));
  const Sight file = refused.look_at(record.file());
  if (file.is(version_of(record))) {
    refused.adopt(file);
  } else {
    put_in_place(record, file, refused, stock_, [&] {
      if (file.exists()) refused.keep_aside(file, 0, file.path() + ".earlier");
    });
  }
  refused.sync();
}

void Publisher::set_aside_strays(const FileRecords& records) {
  for (const std::string& name : find_strays(*job_, records)) {
    const Sight file = folder_.look_at(name);
    if (!file.exists()) continue;
    notes_.add_foreign(file.path(), folder_.keep_aside(file, 0, foreign_place(name, 0)));
    folder_.remove(file);
  }
  folder_.sync();
}

std::string Publisher::lack_of(const std::string& name) const {
  return fmt::format("{} lacks its version of step {}, of which no copy is left",
                     folder_.path_of(name), replacements_->step_of(name));
}

void Publisher::note(Progress progress) {
  folder_.sync();
  if (progress == progress_) return;
  OutputFolder staged = folder_.sibling(kStagedFolder);
  staged.replace(Sight(*job_, kProgressFile), encode(progress));
  staged.sync();
  progress_ = std::move(progress);
}

}  // namespace bellows::store
