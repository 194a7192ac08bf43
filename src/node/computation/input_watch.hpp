#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/types.hpp"
#include "grid/user_code.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/inputs.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Enforces the rule for files after run(). A kernel, the loop or a thread of the program may
///  - read the job's inputs, while they are unchanged;
///  - list the folders that main() has listed;
///  - use scratch that the same call has made, and read what main() has left there;
///  - ask for a name in the FileIndex, while the answer is as it was;
///  - use the machine's own files, and those that are named with --unchecked;
///  - read the system's installed files, and load more parts of the job's libraries. The first node
///    that meets one puts it on record in JOB, and it must be the same for all others.
/// Anything else is a breach, which stops the job before the call's result is used. Thread-safe.
class InputWatch final : public grid::CallWatch {
 public:
  /// For a process that has just come through the door. Throws Error.
  InputWatch(Inputs& inputs, const std::shared_ptr<store::Disk>& job, wire::Settings settings);

  void begin() override;
  /// Throws Error if the program may have read something else than other nodes, and from then on.
  void end() override;
  void begin_iteration(Step first_step) override;

  /// Throws Error if any input of which the job has no copy has changed.
  void check_large_inputs();

 private:
  struct Watched {
    Version version;
    ino_t inode = 0;
    std::string real_name;  ///< Without its folder, once links have been followed.
  };

  using WatchedFiles = std::map<std::string, Watched>;

  static std::map<std::string, Version> changed_among(const WatchedFiles& files);
  bool has_watched_changed();
  void check(FileUses uses);
  void judge(const std::string& name, const FileUse& use);
  void judge_input(const wire::Ingredient& input, const FileUse& use);
  void judge_scratch(const std::string& name, const FileUse& use);
  void judge_answer(const std::string& name, Answer answer);
  bool is_part_of_known_library(const std::string& path) const;
  void take_libraries();
  void take_file(const std::string& name, const Version& opened);
  void check_unchanged(const std::string& name, const Version& was, const Version& now);
  void compare_with_record(const wire::Ingredient& ingredient);
  void watch(const std::string& name, const Version& version);
  void look_at_watched();
  void forget_closed();
  [[noreturn]] void fail(const wire::Ingredient& ingredient, std::string_view how);
  [[noreturn]] void fail_for_breach(std::string_view what);

  Inputs& inputs_;
  const wire::Settings settings_;
  const Contents contents_;
  const FileIndex index_;

  // While nothing is watched and this count stands, end() takes no lock.
  std::atomic<std::uint64_t> loadings_seen_;
  std::atomic<bool> is_at_ease_ = false;  ///< The last check has left nothing to do.
  std::atomic<bool> is_watching_ = false;

  std::mutex mutex_;
  std::exception_ptr failure_;
  std::set<std::string> libraries_;              ///< The paths of those that are settled.
  std::map<std::string, Version> files_;         ///< Those that are settled.
  std::multimap<std::string, FileUse> pending_;  ///< They wait here if JOB's disk fails.
  WatchedFiles watched_;
  std::shared_ptr<const WatchedFiles> last_watched_;  ///< When it was last at ease.
  bool may_watch_too_many_ = false;
  Seconds next_weeding_ = 0;
};

}  // namespace bellows::node
