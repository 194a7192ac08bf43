#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// Catches the file calls that pass by the stand-ins: bare system calls, and those that the C
// library makes inside itself. Each thread that runs kernels, or that the program has started, gets
// a seccomp filter. That holds such a call until a thread of the runtime has taken note of it.
//
// Processes inherit a filter, so the threads of main() and of the loop get none. Nor does any
// thread if the system lacks the means. See journal/files.md.
namespace bellows::node::call_filter {

struct Call {
  enum class Kind : std::uint8_t { kOpen, kAsk, kList, kMake, kRemove };

  Kind kind;
  int flags;                          ///< Of an opening.
  std::optional<struct stat> status;  ///< Just before the call, if the file was there.
  std::string path;                   ///< Absolute.
};

/// Starts the thread that takes note, with this thread's priority. Gives false if there can be no
/// filters here. The calls below do it if need be.
bool start();

/// Between these two, this thread's calls are a kernel's. They may nest.
void begin_kernel();
void end_kernel();

bool is_installed_here();
/// For a new thread, all of whose calls are the program's.
void watch_programs_thread(bool inherits_filter);

/// As stat(), for the runtime's own use. No filter holds it, so it wakes no other thread.
std::optional<struct stat> status_of(const std::string& path);

/// What has been caught since the last time: of this thread's kernels, or of the program's threads.
std::vector<Call> take_own();
std::vector<Call> take_threads();
bool has_caught();

/// Whether there have ever been more calls than there was room for.
bool has_overflowed();

}  // namespace bellows::node::call_filter
