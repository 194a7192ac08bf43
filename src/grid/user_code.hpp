#pragma once

#include <atomic>
#include <cstddef>
#include <exception>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "grid/call.hpp"
#include "grid/float_mode.hpp"
#include "grid/slip.hpp"

// The runtime's guards against what a program's own functions throw and say.

namespace bellows::grid {

/// `text` as one line that the history can hold: valid UTF-8, with no line breaks.
std::string one_line(std::string_view text);

/// Sees every call of the program's functions, on the call's thread.
class CallWatch {
 public:
  virtual void begin() = 0;
  /// Once the call has returned or thrown. What this throws is then what the call threw.
  virtual void end() = 0;
  /// Within a call of the loop. Another node may be the one to run what follows.
  virtual void begin_iteration(Step first_step) = 0;
  /// No call on another thread runs while the result lives, or if this thread is in a call, until
  /// that ends. A thread may have only one such result.
  virtual std::shared_ptr<void> keep_calls_away() { return nullptr; }

 protected:
  ~CallWatch() = default;
};

/// One for the program's files, and one for its memory.
inline std::atomic<CallWatch*> call_watch = nullptr;
inline std::atomic<CallWatch*> memory_watch = nullptr;

template <class Code>
auto run_watched(CallWatch* watch, const Code& code) {
  if (watch == nullptr) return code();
  const auto run = [&] {
    try {
      return code();
    } catch (...) {
      watch->end();
      throw;
    }
  };
  watch->begin();
  if constexpr (std::is_void_v<decltype(code())>) {
    run();
    watch->end();
  } else {
    auto result = run();
    watch->end();
    return result;
  }
}

/// Throws the exception in flight again, as an Error of the same kind that names the call.
[[noreturn]] void rethrow_from(const Call& call, const char* failed);

/// Every call of a program's own function goes through here, so that a crash or a hang in it can be
/// named. Turns whatever `code` throws into an Error that says which call it was.
template <class Code>
auto run_user_code(const Call& call, const Code& code, const char* failed = "failed") {
  const InCall in_call(call);
  const FloatModeGuard float_mode;
  try {
    return run_watched(call_watch, [&] { return run_watched(memory_watch, code); });
  } catch (...) {
    rethrow_from(call, failed);
  }
}

/// For calls of a few microseconds, which the watch's locks would hold up. Each is made by
/// run_in_batch(), within the `code` of one run_batch(). The watch sees them as one, by that name.
template <class Code>
void run_in_batch(const Call& call, const Code& code) {
  const InCall in_call(call);
  const FloatModeGuard float_mode;
  try {
    code();
  } catch (...) {
    rethrow_from(call, "failed");
  }
}

/// `code` must not throw.
template <class Code>
void run_batch(const Call& call, const Code& code) {
  CallWatch* const files = call_watch;
  CallWatch* const memory = memory_watch;
  if (files != nullptr) run_in_batch(call, [=] { files->begin(); });
  if (memory != nullptr) run_in_batch(call, [=] { memory->begin(); });
  code();
  run_in_batch(call, [=] {
    try {
      if (memory != nullptr) memory->end();
    } catch (...) {
      if (files != nullptr) files->end();
      throw;
    }
    if (files != nullptr) files->end();
  });
}

/// All tiles' output of one superstep travels in one message, and so has a limit. A program that
/// passes it fails: no line is ever dropped. Each line counts for its text, and for what it takes
/// to carry it as an event.
inline constexpr std::size_t kMaxOutputBytes = std::size_t{24} << 20;
inline constexpr std::size_t kLineOverheadBytes = 32;
/// For a phase with any_box(), since that message has all the supersteps of a stretch.
inline constexpr std::size_t kMaxBoxOutputBytes = std::size_t{1} << 20;
ProgramError too_much_output(std::string_view who, std::size_t limit = kMaxOutputBytes);

/// What one kernel or one decision emits.
class Output {
 public:
  /// Splits `text` at line breaks. Throws Error beyond the limit.
  void emit(std::string_view text);

  /// Likewise for a line as it is to travel, such as the record of a file.
  void add(std::string line);

  std::vector<std::string> take() { return std::move(lines_); }

 private:
  std::vector<std::string> lines_;
  std::size_t bytes_ = 0;
};

}  // namespace bellows::grid
