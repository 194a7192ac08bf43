#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "node/computation/outputs.hpp"
#include "node/computation/version.hpp"

namespace bellows::node {

/// A repeat of the loop may have to run commands in earnest, though these meet the files of a later
/// time. So the files that are at stake are kept in memory, and put back as its turn ends. For one
/// thread at a time, or its child of vfork().
class FinishedFiles {
 public:
  explicit FinishedFiles(Outputs& outputs) : outputs_(outputs) {}

  /// The turn after that superstep begins to change files in earnest.
  void note_turn(Step step);
  /// JOB keeps the times of such turns only from now on.
  void note_command();
  void end_turn();

  /// What changes from now on is the work of a new repeat.
  void begin_repeat() { repeats_start_ns_ = 0; }
  void keep(const std::string& name);
  /// Puts back those that were finished before the turn after superstep `next` was first tried, and
  /// gives their names. Any other is better as the repeat has left it.
  std::vector<std::string> put_back(Step next);

 private:
  struct File {
    Version version;
    std::string bytes;
  };

  void write_time();
  std::int64_t first_change_ns(Step next) const;

  Outputs& outputs_;
  bool has_commands_ = false;
  bool has_turn_commands_ = false;
  std::int64_t commands_end_ns_ = 0;  ///< Of the last turn that had any.
  Step step_ = 0;
  std::int64_t unnoted_ns_ = 0;  ///< When that turn began, unless JOB has it.
  std::int64_t repeats_start_ns_ = 0;
  std::map<std::string, File> kept_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace bellows::node
