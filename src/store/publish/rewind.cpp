#include "store/publish/rewind.hpp"

#include <algorithm>

#include "store/disk/files.hpp"
#include "store/publish/file_kinds.hpp"
#include "store/publish/staging.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

using Entry = FileRecords::Entry;

class Planner {
 public:
  Planner(Disk& job, const OutputFolder& folder, const Progress& progress)
      : job_(job), folder_(folder), progress_(progress) {}

  Rewind plan(const FileRecords& records) {
    rewind_.after = {
        .place = progress_.place, .rewinds = records.rewinds(), .logs = progress_.logs};
    records.for_each([this](const Entry& entry) { see(entry); });
    std::erase_if(rewind_.cut_logs, [this](const std::string& name) {
      if (standing_logs_.contains(name)) return false;
      rewind_.after.logs.erase(name);
      rewind_.gone.insert(name);
      return true;
    });
    if (rewind_.gone.empty()) return rewind_;
    FileKinds kinds;
    records.for_each([&](const Entry& entry) {
      if (entry.rewind == 0 && is_published(entry) && kinds.admit(entry.record).empty() &&
          rewind_.gone.contains(entry.record.file()))
        rewind_.restored[entry.record.file()] = entry.record;
    });
    return rewind_;
  }

 private:
  bool is_published(const Entry& entry) const { return entry.place <= progress_.place; }

  /// As by a try that was interrupted before it noted that.
  bool is_in_place(const wire::Event& version) const {
    if (folder_.size(version.file()) != version.bytes()) return false;
    const std::string path = folder_.path_of(version.file());
    return is_staged_path(version.source()) ? crc_of(job_, path, version.bytes()) == version.crc32()
                                            : read_file(job_, path) == version.data();
  }

  void see(const Entry& entry) {
    const wire::Event& record = entry.record;
    const std::string& name = record.file();
    const bool is_taken_back = entry.rewind > progress_.rewinds;
    if (entry.rewind == 0 && !is_published(entry)) {
      // If the progress was lost, the next program's version may be in place. It has no other copy.
      if (is_staged_path(record.source()) && rewind_.gone.contains(name) && is_in_place(record))
        rewind_.gone.erase(name);
      return;
    }
    if ((entry.rewind > 0 && !is_taken_back) || !kinds_.admit(record).empty()) return;
    if (record.event() == wire::kReplace) {
      if (!is_taken_back || !(is_published(entry) || is_in_place(record))) return;
      rewind_.gone.insert(name);
      rewind_.staged.erase(name);
      if (is_staged_path(record.source())) rewind_.staged[name] = record;
      return;
    }
    (is_taken_back ? rewind_.cut_logs : standing_logs_).insert(name);
    if (!is_taken_back || !is_published(entry)) return;
    std::uint64_t& length = rewind_.after.logs[name];
    length -= std::min<std::uint64_t>(length, record.data().size());
  }

  Disk& job_;
  const OutputFolder& folder_;
  const Progress& progress_;
  Rewind rewind_;
  FileKinds kinds_;
  std::set<std::string> standing_logs_;
};

}  // namespace

Rewind plan_rewind(Disk& job, const OutputFolder& folder, const FileRecords& records,
                   const Progress& progress) {
  return Planner(job, folder, progress).plan(records);
}

}  // namespace bellows::store
