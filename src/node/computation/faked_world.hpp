#pragma once

#include <fcntl.h>
#include <sys/syscall.h>

#include <array>

#include "base/types.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/fence_filter.hpp"

namespace bellows::node {

/// What a copy of the process may learn of the world. It ends if it asks for more.
struct Sight {
  /// Its processor time, or its place in a file.
  bool may_measure = true;
  bool may_read_clock = true;
  /// If not zero, the copy is *wary*. It may not read a file or a folder that has changed since
  /// that time of day, nor look at an input that was open before.
  Seconds files_unchanged_since = 0;
  /// If it may also measure, it may start threads, and read /proc. The tests of
  /// variables may not: they would take a thread's handle or a peak of memory for state.
  bool is_only_compared = false;

  bool may_roam() const { return may_measure && is_only_compared; }
};

// Answers the system calls that a copy's filter traps. The copy may read files and start threads.
// What it writes to a draft or a device leads nowhere, and its sleeps end at once. Any other call
// ends it.
namespace faked_world {

inline constexpr std::array kAskingCalls{SYS_newfstatat, SYS_faccessat, SYS_faccessat2,
                                         SYS_getcwd,     SYS_statx,     SYS_access};
/// In an argument that a call does not use, it shows that the call has been looked at.
inline constexpr long kVetted = fence::kPass;

/// It was open for reading, and now leads nowhere.
void note_lost_input(int descriptor);
/// From now on.
void answer_trapped_calls(const Sight& sight);
}  // namespace faked_world
}  // namespace bellows::node
