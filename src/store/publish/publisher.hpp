#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/disk/disk.hpp"
#include "store/publish/earlier_versions.hpp"
#include "store/publish/file_kinds.hpp"
#include "store/publish/file_records.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/progress.hpp"

namespace bellows::store {

inline constexpr const char* kFilesFolder = "files";

/// Makes JOB/files what the history says, however often it is interrupted, and by whatever.
///
/// The history has each record once, so an append has a known offset, and writing it again changes
/// nothing. Of a name's replacements only the newest is put in place, by a rename. Whoever begins a
/// later term removes this one's temporary file before it publishes anything, and this one looks
/// for a later term between writing that file and renaming it. So one that has been deposed cannot
/// put an older version back. For one thread at a time.
class Publisher {
 public:
  enum class Round : std::uint8_t {
    kRoutine,
    kThorough,  ///< Also mends logs that nothing has been added to. A first round always does.
    kLast,      ///< So does this. The job has finished, so nothing that is staged is needed.
  };

  struct Report {
    std::string refusal;             ///< Why the job must not go on until it is amended.
    std::vector<std::string> notes;  ///< What the user should hear of.
  };

  /// `term` has its segment of the history already.
  Publisher(std::shared_ptr<Disk> job, std::uint64_t term);
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher() = default;

  /// Publishes all that readers of the history are given now, durably. It may block, and throws
  /// Error when the disk fails. It can then be called again.
  Report catch_up(Round round = Round::kRoutine);

 private:
  struct Plan;

  FileRecords read_from_start();
  void remove_predecessors_files();
  void rewind(const FileRecords& records, Report& report);
  Plan make_plan(const FileRecords& records, bool is_thorough) const;
  void publish(const FileRecords& records, Plan plan, Report& report);
  void replace(const wire::Event& record, Report& report);
  void keep_refused(const wire::Event& record);
  void cut_foreign_ends(Report& report);
  void note(Progress progress);

  std::shared_ptr<Disk> job_;
  std::uint64_t term_;
  OutputFolder folder_;
  Progress progress_;
  /// Up to where the next two have seen the history. Nothing at first, and after a failure.
  std::optional<FileRecords::Bookmark> read_to_;
  FileKinds kinds_;
  EarlierVersions versions_{*job_, folder_};
};

}  // namespace bellows::store
