#pragma once

#include <sys/stat.h>

#include <csignal>
#include <exception>
#include <optional>
#include <string>

// A job runs the program's code many times: on every node, in checks, and again after a rollback.
// So that code may change no file and start no command. A seccomp filter traps each such system
// call before it has effect. The handler makes the call if it is the runtime's, or if
// fence_rules.hpp allows it, and otherwise stops the program.
//
// It guards against mistakes, and is no security boundary. See journal/fence.md.

namespace bellows::node::fence {

/// For this thread, and all that it starts from now on. Ends the process if Linux refuses.
void raise();

/// For the code after run() in a copy of the job `original`. It may write in its `own` folder.
void hold_for_copy(const std::string& original, const std::string& own);

/// For the time of run() in a program that is in no job. The fence is open afterwards, unless run()
/// fails and it was closed before: a job would not come to the code after run() either.
class Alone {
 public:
  Alone();
  Alone(const Alone&) = delete;
  Alone& operator=(const Alone&) = delete;
  ~Alone();

 private:
  bool was_closed_;
  int exceptions_ = std::uncaught_exceptions();
};

/// From now on Inputs also hears of this thread's reads that pass the stand-ins by: bare system
/// calls, and those that the C library makes inside itself. That slows them all, so it is only for
/// threads that run kernels, or that the program has started. One of those `inherits` the filter if
/// its parent watches_reads().
void watch_reads(bool inherits = false);
bool watches_reads();
/// As stat(), for the runtime's own use. No filter traps it.
std::optional<struct stat> status_of(const std::string& path);

/// Whether this thread's changes are judged now.
bool holds_here();

/// Whether it is past a run() alone, which has left its filter behind.
bool has_filter_after_run();

/// At once, and by no stand-in: no handler of the program's runs, and no buffer is written again.
[[noreturn]] void end_process(int exit_code = 0);

/// Stops the program with that line. A node's thread stays where it is, while others report it.
[[noreturn]] void refuse(const char* line);
/// The same for a command. If that is only a library's inquiry, this gives the error that it gets.
int refuse_command(const char* path, const char* const* words);
/// For a node: `report` hears of a refusal on the thread that has met it, and the process lives on.
void report_to(void (*report)(const char* line));
/// Stops the program if a process that it has forked was refused anything.
void heed_children();

/// While one lives, this thread is in a Fortran OPEN that names no ACTION. That asks to write too,
/// and settles for reading if it is told that the file is read-only.
class MayOnlyRead {
 public:
  explicit MayOnlyRead(bool is_so);
  MayOnlyRead(const MayOnlyRead&) = delete;
  MayOnlyRead& operator=(const MayOnlyRead&) = delete;
  ~MayOnlyRead();

  static bool is_so();

 private:
  bool was_;
};

// ---- For a forked copy that has a filter of its own

/// In a call's sixth argument, this takes it through the fence.
inline constexpr long kPass = 0x5ee17a11;
/// The same for a call on a descriptor, some of which have 32 bits of flags there.
constexpr long pass_with_flags(unsigned flags) {
  return kPass << 32 | flags;
}
/// In place of sigaction(), which the filter ignores for SIGSYS.
void divert(void (*handler)(int, siginfo_t*, void*), int flags = 0);
/// From now on a refusal in this process goes to `end`, which must end it.
void end_copy_by(void (*end)(const char* line));
/// The line with which the fence would refuse a trapped call, or an empty one.
std::string refusal_for(const siginfo_t& trap, const void* context);

}  // namespace bellows::node::fence
