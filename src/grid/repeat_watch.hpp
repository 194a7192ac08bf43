#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"

// The runtime calls a program's functions more often than one process would: to check them, to move
// a tile, and to take the loop over. These say which calls count, so that the others write no file.
namespace bellows::grid {

/// What the loop does from one superstep to the next, or in one replay.
enum class Turn : std::uint8_t {
  kAfterResults,
  kMayBeEarly,  ///< It needs no results, so it may have been run ahead, and then been forgotten.
  kReplay,      ///< It has been run before.
  kTakeover,    ///< So it has, but by the program before an amendment.
};

/// Is told on the thread that runs the program's code. Nothing here throws.
class RepeatWatch {
 public:
  /// These nest, and turns between them do not count. `is_unwinding` if that code is in no call.
  virtual void begin_repeat(bool is_unwinding) = 0;
  virtual void end_repeat() = 0;

  /// The body begins at the top of an iteration, and any earlier run of it has been given up.
  virtual void begin_run() = 0;
  /// `step` is the last superstep before it.
  virtual void begin_turn(Turn turn, Step step) = 0;
  /// Whether the turn's iteration has to be replayed, for the watch to learn what it means.
  virtual bool wants_replay() = 0;
  enum class End : std::uint8_t { kFailed, kWaits, kEndsJob };
  virtual void end_turn(End end) = 0;

  /// Whether that phase's kernels are known to write files. The loop may go on to use those, so it
  /// must not run ahead of them. For any thread, and it touches no disk.
  virtual bool writes_files(const std::string& phase) = 0;

 protected:
  ~RepeatWatch() = default;
};

inline std::atomic<RepeatWatch*> repeat_watch = nullptr;

/// The program's code that this thread runs meanwhile is a repeat, whose effects nobody wants.
class InRepeat {
 public:
  explicit InRepeat(bool is_one = true, bool is_unwinding = false)
      : watch_(is_one ? repeat_watch.load(std::memory_order_acquire) : nullptr) {
    if (watch_ != nullptr) watch_->begin_repeat(is_unwinding);
  }
  InRepeat(const InRepeat&) = delete;
  InRepeat& operator=(const InRepeat&) = delete;
  ~InRepeat() {
    if (watch_ != nullptr) watch_->end_repeat();
  }

 private:
  RepeatWatch* const watch_;
};

/// A program that runs alone has no RepeatWatch, but this. It runs a check in a copy of the process
/// that has no files, and gives nothing unless the check has come to its end there.
using Findings = std::vector<std::uint64_t>;
/// After a copy has failed, no more are made, unless that was to be expected.
enum class CopyMay : bool { kNotFail, kFail };
inline std::atomic<std::optional<Findings> (*)(const std::function<Findings()>&, CopyMay)>
    check_in_copy;

/// `check` repeats the program's code, and need leave nothing behind. If it throws, it does so
/// here.
template <class Check>
Findings run_check(const Check& check) {
  const auto in_copy = check_in_copy.load(std::memory_order_acquire);
  const std::optional<Findings> found =
      in_copy != nullptr ? in_copy(check, CopyMay::kNotFail) : std::nullopt;
  return found ? *found : check();
}

/// For one call of the loop, which may have several turns.
class InTurns {
 public:
  InTurns() = default;
  InTurns(const InTurns&) = delete;
  InTurns& operator=(const InTurns&) = delete;
  ~InTurns() {
    if (watch_ != nullptr) watch_->end_turn(end_);
  }

  void begin(Turn turn, Step step) const {
    if (watch_ != nullptr) watch_->begin_turn(turn, step);
  }
  bool wants_replay() const { return watch_ != nullptr && watch_->wants_replay(); }
  void decided(bool goes_on) {
    end_ = goes_on ? RepeatWatch::End::kWaits : RepeatWatch::End::kEndsJob;
  }

 private:
  RepeatWatch* const watch_ = repeat_watch.load(std::memory_order_acquire);
  RepeatWatch::End end_ = RepeatWatch::End::kFailed;
};

}  // namespace bellows::grid
