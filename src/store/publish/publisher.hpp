#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/disk/disk.hpp"
#include "store/publish/file_kinds.hpp"
#include "store/publish/file_records.hpp"
#include "store/publish/notes.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/progress.hpp"
#include "store/publish/replacements.hpp"
#include "store/publish/stock.hpp"

namespace bellows::store {

inline constexpr const char* kFilesFolder = "files";

/// Makes JOB/files what the history says, however often it is interrupted, and by whatever. It
/// changes no byte that the history's checksums do not show to be the job's: any other is set aside
/// first.
///
/// Whoever begins a later term removes this one's temporary before it publishes anything, and this
/// one looks for a later term just before each change. So one that has been deposed spoils nothing.
/// For one thread at a time.
class Publisher {
 public:
  enum class Round : std::uint8_t {
    kRoutine,
    kThorough,  ///< Also mends the files that have no new record.
    kLast,      ///< So does this. The job has finished, so only its checkpoints need versions.
  };

  struct Report {
    std::string refusal;             ///< Why the job must not go on until it is amended.
    std::string shortfall;           ///< Why the files are not whole. A routine round gives none.
    std::vector<std::string> notes;  ///< What the user should hear of.
  };

  /// `term` has its segment of the history already.
  Publisher(
      std::shared_ptr<Disk> job, std::uint64_t term, std::function<void()> on_headway = [] {});
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher() = default;

  /// Publishes all that readers of the history are given now, durably. It may block, and throws
  /// Error when the disk fails. It can then be called again.
  Report catch_up(Round round = Round::kRoutine, Outlook outlook = {});

  /// A thorough round for a job whose parts may date from different moments. A file that is absent
  /// was then not removed by the user, and one that the history lacks may be from a later run.
  Report mend_restored();

 private:
  struct Plan;

  Report run(Round round, bool is_restored);
  std::optional<FileRecords> publish_new(const FileRecords::Bookmark& from, bool is_thorough);
  FileRecords publish_all(bool is_restored, const std::set<std::string>& differing);
  std::set<std::string> find_differing(bool is_restored) const;
  void remove_predecessors_files();
  Plan make_plan(const FileRecords& records, bool is_whole_history, bool is_thorough) const;
  void publish(const FileRecords& records, Plan plan, bool is_thorough);
  void keep_refused(const wire::Event& record);
  void set_aside_strays(const FileRecords& records);
  std::string lack_of(const std::string& name) const;
  void note(Progress progress);

  std::shared_ptr<Disk> job_;
  std::uint64_t term_;
  OutputFolder folder_;
  Notes notes_;
  Progress progress_;
  /// Up to where the rest has seen the history. Nothing at first, and after a failure.
  std::optional<FileRecords::Bookmark> read_to_;
  bool has_lost_events_ = false;
  FileKinds kinds_;
  Outlook outlook_;
  Stock stock_{*job_};
  std::unique_ptr<Replacements> replacements_;
  std::set<std::string> told_of_;  ///< Among those that are owed.
};

}  // namespace bellows::store
