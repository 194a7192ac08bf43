#pragma once

#include <sys/stat.h>

#include <csignal>
#include <cstdint>

#include "node/computation/wrapper_marks.hpp"

// What one run of a job's wrapper may really do. It may make what does not exist, add to a file,
// and change only what it has itself made. Once its program has ended it only rehearses, unless
// that has finished the job.
namespace bellows::cli::guard {

using Marks = node::WrapperMarks;
using enum Marks::Kind;

enum class Stage : std::uint8_t {
  kFree,       ///< Before the program of a new job, or after the one that has finished it.
  kAmending,   ///< As the next, but the wrapper may make the program's inputs anew.
  kPreparing,  ///< Before the program.
  kRunning,    ///< Beside it. Other nodes may by now rely on any name that is not private.
  kRehearsing,
};

inline bool is_on() {
  return std::getenv(node::kGuardVariable) != nullptr;
}

inline Stage stage_now() {
  const char* const role = std::getenv(node::kGuardVariable);
  const Marks run = Marks::of_run();
  if (role == nullptr || run.has(kFinished)) return Stage::kFree;
  if (const pid_t program = run.process(kStarted); program != 0)
    return kill(program, 0) == 0 ? Stage::kRunning : Stage::kRehearsing;
  if (node::WrapperRole{*role} == node::WrapperRole::kCreate) return Stage::kFree;
  return node::WrapperRole{*role} == node::WrapperRole::kNode ? Stage::kPreparing
                                                              : Stage::kAmending;
}

/// An older Bellows has marked no outputs, so any file may be one, unless JOB keeps it as an input.
inline bool may_be_unmarked_output(int folder, const char* path) {
  const char* const role = std::getenv(node::kGuardVariable);
  const char* const marks = std::getenv(node::kGuardMarksVariable);
  if (role == nullptr || marks == nullptr ||
      node::WrapperRole{*role} != node::WrapperRole::kUpgrade)
    return false;
  const Marks::Text real = Marks::real_name(folder, path);
  return access(Marks::text("%s/../inputs%s", marks, real.data()).data(), F_OK) != 0;
}

struct Name : Marks {
  Name(int folder, const char* path) : Marks(folder, path) {
    struct stat status{};
    if (fstatat(folder, path, &status, AT_SYMLINK_NOFOLLOW) == 0) type = status.st_mode & S_IFMT;
    size = status.st_size;
    may_be_input = stage == Stage::kAmending && type != S_IFDIR && !is_output() &&
                   !may_be_unmarked_output(folder, path);
  }

  bool is_rehearsed() const { return stage == Stage::kRehearsing && !has(kScratch); }
  bool is_output() const { return has(kPrograms) || has(kStream) || has(kAddedTo); }
  /// Such as a lock, or a token that one node takes by a renaming.
  bool holds_nothing() const { return type == S_IFREG && size == 0 && !is_output(); }

  bool may_go() const {
    if (stage == Stage::kFree || (type != S_IFREG && type != S_IFDIR && type != S_IFLNK))
      return true;
    if (is_output()) return false;
    if (stage == Stage::kAmending) return has(kWrappers);
    if (stage <= Stage::kPreparing) return has(kMade);
    // A rehearsal that has seemed to write may believe that it has a copy.
    return has(kPrivate) && !(is_rehearsed() && of_run().has(kPretended));
  }

  bool may_be_written() const { return !is_rehearsed() && (may_go() || may_be_input); }

  /// Of a removal or a write that has only seemed to succeed.
  void note_pretence() const { (is_rehearsed() ? of_run() : Marks(*this)).add(kPretended); }

  void note_made() const {
    if (!has(kWrappers)) add(kPrivate);
    add(kWrappers);
    add(kMade);
    drop(kCleared);
    drop(kPretended);
  }

  Stage stage = stage_now();
  mode_t type = 0;
  off_t size = 0;
  bool may_be_input = false;  ///< Of an amendment.
};

}  // namespace bellows::cli::guard
