#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "base/types.hpp"
#include "node/computation/outputs.hpp"

namespace bellows::node {

/// After a rollback, a call meets what its first try has done: the folder that it is to make is
/// there, and the file that it is to rename has gone, or is a newer one. So JOB notes in which
/// superstep each name was last made or taken away. For code that is in a call. Thread-safe.
class Retries {
 public:
  explicit Retries(Outputs& outputs) : outputs_(outputs) {}

  void begin_run();
  void begin_turn(Step step) { loops_step_ = step; }
  void begin_iteration(Step first_step);
  static void end_call();

  /// The call makes the file. It `is_whole` if nothing that was there could have stayed.
  void beginning(const std::string& name, bool is_whole = true);
  /// It is whole only if this try has removed it, since the first may have found it there.
  void beginning_folder(const std::string& name);
  bool is_whole(const std::string& name);
  /// Before a call that fails if the name exists.
  void making(const std::string& name);
  bool was_made_by_first_try(const std::string& name) const;

  void removing(const std::string& name);
  bool was_removed_by_first_try(const std::string& name);
  /// The same for a folder, unless this try has removed it too.
  bool lacks_folder(const std::string& name);
  /// This try has made the folder only so that it can go on. The first has had all that it holds.
  void standing_in(const std::string& folder);
  bool is_stand_in(const std::string& folder);

  /// Another file is about to be given this name.
  void receiving(const std::string& name);
  /// Whether it, or a folder around it, has come there so. It may then be older than the save, and
  /// nothing could make it again.
  bool was_received_by_first_try(const std::string& name);

  /// The loop is about to make a folder or link of that name, or to rename a file to it.
  void introducing(const std::string& name, bool is_new);
  /// Whether the loop's first try has done so only later, and so found nothing there by now.
  bool is_yet_to_come(const std::string& name, bool is_repeat);

 private:
  enum class Deed : std::uint8_t { kNone, kBegun, kMadeFolder, kStoodIn, kRemoved };

  std::uint64_t own_place() const;
  bool was_tried(const std::string& name, Outputs::Mark mark) const;
  void note(const std::string& name, Deed deed);
  Deed last_deed(const std::string& name);

  Outputs& outputs_;
  std::atomic<Step> loops_step_ = 0;
  std::atomic<Step> iterations_first_step_ = 0;
  std::mutex mutex_;
  std::set<std::string> introduced_;           ///< In this iteration.
  std::map<std::string, Deed> deeds_of_loop_;  ///< In this run of it.
};

}  // namespace bellows::node
