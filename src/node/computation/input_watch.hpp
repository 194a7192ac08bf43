#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/types.hpp"
#include "node/computation/contents.hpp"
#include "node/computation/inputs.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Holds fixed what the door cannot. A file or a library that only a kernel opens, or looks for, is
/// put on record in JOB by the first node that meets it, and must be the same for all others. And a
/// file of which the job has no copy must not change while this process has it open or mapped.
/// Thread-safe.
class InputWatch {
 public:
  /// For a process that has just come through the door.
  InputWatch(Inputs& inputs, std::shared_ptr<store::Disk> job, wire::Settings settings);

  /// To be called after the program's code has run, and before its result is used. Throws Error if
  /// it may have read something else than other nodes, and from then on.
  void check();

  /// What the job first heard of a file, if that was otherwise.
  std::optional<Answer> find_other_answer(const std::string& name, bool exists);
  /// A kernel has asked whether a file exists. Gives true if the job has had the other answer.
  bool contradicts(const std::string& name, bool exists);
  [[noreturn]] void fail_for_presence(const std::string& name);

 private:
  struct Watched {
    Version version;
    ino_t inode = 0;
    std::string real_name;  ///< Without its folder, once links have been followed.
  };

  void take_outcome(const std::string& name, const Version& outcome);
  void take_libraries();
  void take_file(const std::string& name, const Version& opened);
  void check_unchanged(const std::string& name, const Version& was, const Version& now);
  void compare_with_record(const wire::Ingredient& ingredient);
  void watch(const std::string& name, const Version& version);
  void look_at_watched();
  void forget_closed();
  [[noreturn]] void fail(const wire::Ingredient& ingredient, std::string_view how);

  Inputs& inputs_;
  const wire::Settings settings_;
  const Contents contents_;
  const std::time_t began_ = std::time(nullptr);

  // While nothing is watched and these counts stand, check() takes no lock.
  std::atomic<std::uint64_t> openings_seen_ = 0;
  std::atomic<std::uint64_t> loadings_seen_;
  std::atomic<bool> is_at_ease_ = false;

  std::mutex mutex_;
  std::string failure_;
  std::set<std::string> libraries_;              ///< The paths of those that are settled.
  std::map<std::string, Version> files_;         ///< Those that are settled.
  std::multimap<std::string, Version> pending_;  ///< They wait here if JOB's disk fails.
  std::map<std::string, Watched> watched_;
  /// By name and answer, whether the job has had the other.
  std::map<std::pair<std::string, bool>, bool> contradictions_;
  bool may_watch_too_many_ = false;
  Seconds next_weeding_ = 0;
};

}  // namespace bellows::node
