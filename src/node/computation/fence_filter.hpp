#pragma once

#include <fcntl.h>

#include <cstdint>

// The seccomp filter of the fence, and the system calls that it traps.

namespace bellows::node::fence {

inline constexpr int kWritingFlags = O_WRONLY | O_RDWR | O_CREAT | O_TRUNC;

enum class Deed : std::uint8_t { kOpen, kCut, kMakeFolder, kMake, kRemove, kRename, kLink, kAlter };

/// A system call that can change a file, and which of its arguments mean what.
struct ChangingCall {
  static constexpr int kNone = -1;
  /// A descriptor, and a path from there. With no path, the descriptor is the file.
  struct Name {
    int folder = kNone;
    int path = kNone;
  };

  int number;
  Deed deed;
  bool follows_link;
  Name name;
  Name source = {};  ///< Of a renaming or a hard link.
  int flags = kNone;
};

/// Null for any other.
const ChangingCall* find_changing_call(int number);

/// One that only learns about a file.
struct ReadingCall {
  enum class Kind : std::uint8_t { kOpen, kAsk, kList };

  int number;
  Kind kind;
  ChangingCall::Name name;
};
const ReadingCall* find_reading_call(int number);

/// One that writes to a descriptor, or could hide an error or a later write.
struct DescriptorCall {
  enum class Kind : std::uint8_t { kWrite, kWriteParts, kChange, kSync, kClose, kCopy, kCopyTo };

  int number;
  Kind kind;
  int descriptor = 0;  ///< Which argument that is.

  bool changes_file() const { return kind <= Kind::kChange; }
};
const DescriptorCall* find_descriptor_call(int number);

struct Descriptors {
  int first = 0;
  int end = 0;

  bool contains(int descriptor) const { return descriptor >= first && descriptor < end; }
};
inline constexpr int kMostFirstDescriptor = 8192;
inline constexpr int kMostLowDescriptors = 16;
/// It lies above all that a process commonly has, and within what it may have.
Descriptors range_for_private_files();
/// A few that select() can take, for the first such files. Placeholders keep them from all others,
/// so this must be called before any filter is installed. Empty if they could not all be had.
Descriptors low_range_for_private_files();
/// Whether that descriptor is such a placeholder. The last of the range always is.
bool is_placeholder(int descriptor);
inline bool is_for_private_files(int descriptor) {
  return range_for_private_files().contains(descriptor) ||
         low_range_for_private_files().contains(descriptor);
}

/// For this thread. Gives false if Linux refuses.
///
/// A command inherits a filter but no handler. So where commands may follow, as after run() in a
/// program that `is_alone`, only the calls from this process's own C library are trapped.
bool install_filter(bool is_alone);
/// That one traps each DescriptorCall on the range for private files. This does so for others.
bool install_filter_for(Descriptors descriptors, bool is_alone);
/// And one for the reading calls of all but the dynamic loader.
void install_filter_for_reads();
/// For a thread that has no fence, and all that it starts. Each call that could destroy a file's
/// bytes waits for an answer from the descriptor that this gives. That is negative if Linux
/// refuses.
int install_listener();
/// Where addresses are not random, a command would have its own C library at the same place. From
/// now on those of this thread get another layout.
void keep_commands_clear_of_filter();

}  // namespace bellows::node::fence
