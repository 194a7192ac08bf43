#include "store/publish/rewind.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "store/publish/file_kinds.hpp"
#include "store/publish/logs.hpp"
#include "store/publish/replacements.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

using Entry = FileRecords::Entry;

/// A name of which some record has been taken back.
struct Affected {
  Sight file;
  bool is_pending = false;        ///< By a rewind that has not been carried out.
  bool is_taken_back = false;     ///< The file is of such records.
  std::uint64_t taken_bytes = 0;  ///< Of a log, as far as it was published.
  std::uint64_t log_rewind = 0;   ///< The last that has taken appends back.
  std::optional<Version> staged;  ///< That was taken back, and is in place.
  bool is_standing_log = false;
  bool is_standing_version = false;
  std::optional<wire::Event> last;  ///< The last replacement that stands.
};

class Rewinder {
 public:
  Rewinder(const Progress& progress, bool is_restored, OutputFolder& folder, Stock& stock)
      : before_(progress),
        after_(progress),
        is_restored_(is_restored),
        folder_(folder),
        stock_(stock) {}

  Progress run(const FileRecords& records, Notes& notes) {
    after_.rewinds = records.rewinds();
    if (after_.rewinds > before_.rewinds) after_.refusal.clear();
    aside_ = fmt::format("{}/{}", kSupersededFolder, after_.rewinds);
    records.for_each([this](const Entry& entry) { see_taken_back(entry); });
    if (affected_.empty()) return after_;
    FileKinds kinds;
    records.for_each([&](const Entry& entry) {
      if (entry.rewind == 0 && kinds.admit(entry.record).empty()) see_standing(entry.record);
    });
    for (const auto& [name, one] : affected_)
      one.is_standing_log&& one.log_rewind > 0 ? cut_log(name, one) : put_back(name, one);
    if (moved_ > 0) {
      notes.add(fmt::format(
          "what was written beyond the step that the job goes on from has been moved to {} ({} {})",
          aside_, moved_, moved_ == 1 ? "file" : "files"));
    }
    return after_;
  }

 private:
  void see_taken_back(const Entry& entry) {
    const wire::Event& record = entry.record;
    const std::string& name = record.file();
    const bool is_pending = entry.rewind > before_.rewinds;
    const bool is_noted = entry.place <= before_.place;
    // Those that were refused never became files.
    const bool was_published =
        is_noted && (entry.rewind == 0 || is_pending) && published_.admit(record).empty();
    if (entry.rewind == 0 || !(is_pending || is_restored_)) return;
    if (!wire::flaw_of_file_name(name).empty()) return;
    if (!affected_.contains(name)) affected_.emplace(name, Affected{folder_.look_at(name)});
    Affected& one = affected_.at(name);
    one.is_pending |= is_pending && (was_published || !is_noted);
    one.is_taken_back |= was_published;
    if (record.event() == wire::kAppend) {
      if (was_published) one.taken_bytes += record.data().size();
      if (std::exchange(one.log_rewind, entry.rewind) != entry.rewind && one.file.exists())
        one.is_taken_back |= record.data().starts_with(one.file.read(0, record.data().size()));
    } else if (const Version version = version_of(record); one.file.is(version)) {
      one.is_taken_back = true;
      if (!version.source.empty()) one.staged = version;
    }
  }

  void see_standing(const wire::Event& record) {
    const auto found = affected_.find(record.file());
    if (found == affected_.end()) return;
    Affected& one = found->second;
    if (record.event() == wire::kAppend) {
      one.is_standing_log = true;
    } else {
      one.is_standing_version |= one.file.is(version_of(record));
      one.last = record;
    }
  }

  /// One that someone has changed is left for the publisher to rebuild. Either way it becomes a new
  /// file, as a deposed coordinator may be about to append to the old.
  void cut_log(const std::string& name, const Affected& one) {
    if (!one.is_pending) return;
    std::uint64_t length = one.file.size();
    if (const auto known = before_.logs.find(name); known != before_.logs.end()) {
      const LogMark& log = known->second;
      const std::uint64_t left = log.length - std::min(log.length, one.taken_bytes);
      after_.logs[name] = {left, left == log.length ? log.crc : std::nullopt};
      if (length > left && begins_with(one.file, log)) set_aside(name, one.file, length = left);
    } else if (one.is_taken_back && length > 0) {
      set_aside(name, one.file, length = 0);
    }
    if (!one.file.exists()) return;
    folder_.cut(one.file, length, folder_.spare(one.file, kUncutFolder));
  }

  void put_back(const std::string& name, const Affected& one) {
    if (!one.is_standing_log) after_.logs.erase(name);
    after_.owed.erase(name);
    const bool is_wrong = one.file.exists() && one.is_taken_back && !one.is_standing_version;
    if (one.last && (is_wrong || one.is_pending || before_.owed.contains(name)))
      after_.owed.insert(name);
    // What is written before a program's first superstep is logged with that superstep. So the save
    // that the job goes back to may still have its record, and log it again.
    if (one.staged) stock_.put_away(*one.staged, one.staged->step, one.file, folder_);
    if (!is_wrong) return folder_.adopt(one.file);
    set_aside(name, one.file, 0);
    if (one.log_rewind > 0) folder_.spare(one.file, kUncutFolder);
    if (!one.last || !put_in_place(*one.last, one.file, folder_, stock_)) folder_.remove(one.file);
  }

  void set_aside(const std::string& name, const Sight& file, std::uint64_t offset) {
    folder_.keep_aside(file, offset, aside_ + '/' + name);
    ++moved_;
  }

  const Progress& before_;
  Progress after_;
  bool is_restored_;
  OutputFolder& folder_;
  Stock& stock_;
  std::string aside_;
  FileKinds published_;
  std::map<std::string, Affected> affected_;
  int moved_ = 0;
};

}  // namespace

Progress rewind(const FileRecords& records, const Progress& progress, bool is_restored,
                OutputFolder& folder, Stock& stock, Notes& notes) {
  return Rewinder(progress, is_restored, folder, stock).run(records, notes);
}

}  // namespace bellows::store
