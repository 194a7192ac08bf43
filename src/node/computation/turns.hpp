#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "grid/repeat_watch.hpp"
#include "node/computation/finished_files.hpp"
#include "node/computation/logs.hpp"
#include "node/computation/outputs.hpp"
#include "node/computation/repeat.hpp"
#include "node/computation/retries.hpp"

namespace bellows::node {

/// Gives a Repeat to all code that is one. The loop's lasts until its first turn that is none.
///
/// The loop runs ahead of the job: one turn with the latest results, and more if they need none.
/// Those are run again if a stretch is cut short or the loop moves. So JOB notes the last turn that
/// has written anything, and how many before it may not have counted yet. Thread-safe.
class Turns final : public grid::RepeatWatch {
 public:
  Turns(Outputs& outputs, Logs& logs, Retries& retries, bool may_write)
      : outputs_(outputs), logs_(logs), retries_(retries), may_write_(may_write) {}

  /// Once, before any call.
  void watch(Repeat::Exempt is_unchecked);
  bool is_unchecked(const std::string& name) const { return is_unchecked_(name); }
  /// Only such a file may be read back, and must then hold what even a repeat has written.
  bool is_exempt(const std::string& name) const { return is_exempt_(name); }
  /// The code that this thread runs is about to change a file. It may be a Repeat from now on.
  void note_change();
  /// That is one of the program's own files, or a command's. A descriptor counts if Logs has it.
  void note_output(std::optional<int> descriptor = {});

  /// The loop begins a file or a folder, which the next phase may be meant to fill.
  void note_preparation();
  /// It renames that file. For a command, which may use any, `name` is empty.
  void note_taking(const std::string& name);
  /// Whether it has done so ahead of this kernel, which is about to write the file.
  bool was_taken_early(const std::string& name);

  void begin_repeat(bool is_unwinding) override;
  void end_repeat() override;
  /// Ends one so that not even what it has left open reaches a file.
  void drop_repeat();
  /// For one that never ends.
  static void remove_folders_of_repeat();
  /// Whether the loop goes on in earnest from there.
  bool is_the_loops(const Repeat& repeat) const { return &repeat == &loops_; }
  /// Null unless this thread is in a turn that is no mere check.
  FinishedFiles* finished_files();
  void begin_run() override;
  void begin_iteration(Step first_step);
  void begin_turn(grid::Turn turn, Step step) override;
  bool wants_replay() override;
  void end_turn(End end) override;
  bool writes_files(const std::string& phase) override;

 private:
  /// The turns after these supersteps, and after those between. None if `last` is zero.
  struct Written {
    Step first = 0;
    Step last = 0;

    bool has(Step step) const { return step > 0 && first <= step && step <= last; }
  };

  void close_turn();
  void read_written();
  std::shared_ptr<void> lock_and_read_written();
  void set_written(Written written);

  Outputs& outputs_;
  Logs& logs_;
  Retries& retries_;
  const bool may_write_;
  Repeat::Exempt is_unchecked_;
  const Repeat::Exempt is_exempt_ = [this](const std::string& name) {
    return is_unchecked_(name) && outputs_.is_read_back(name);
  };

  std::mutex writers_mutex_;
  std::set<std::string> writers_;  ///< Phases. Other processes' are read along with `written_`.
  /// A superstep that the loop has run past, and in which a phase has first written a file.
  std::atomic<Step> overtaken_step_ = 0;
  std::atomic<bool> has_prepared_ = false;  ///< In the last turn.

  std::mutex mutex_;  ///< Held for all the turns of a call.
  Repeat loops_{logs_, std::cref(is_exempt_), Repeat::Reach::kCalls};
  FinishedFiles finished_{outputs_};
  grid::Turn turn_ = grid::Turn::kReplay;
  Step step_ = 0;
  Step last_results_ = 0;
  Written written_;
  bool has_begun_iteration_ = false;     ///< In this run.
  bool has_passed_earlier_end_ = false;  ///< In this turn, which began as a takeover.
  std::string iterations_folder_;        ///< The working folder at its top.
  bool is_repeat_ = false;
  bool has_changed_ = false;
  bool has_asked_for_replay_ = false;
  bool has_waited_in_vain_ = false;
  std::optional<std::shared_ptr<void>> lock_;  ///< In JOB, from a turn's first change on.
};

}  // namespace bellows::node
