#pragma once

#include <sys/types.h>

#include <cstddef>
#include <thread>

namespace bellows::cli {

/// Several for each node of the largest job. They cost etcd 11 kB each.
inline constexpr std::size_t kMaxGuests = 4096;

/// Keeps a flood of connections from using up the descriptors of a child that would hold each one
/// for ever, as etcd does. Past a limit it ends those that have sent nothing, and then those that
/// have been quiet for longest, so the child's real clients must be ready to dial again.
///
/// It borrows the child's sockets, and stands in the path of no request: if this process is paused,
/// the child serves on undefended.
class Usher {
 public:
  /// Not before Linux 5.6, nor where a process may not trace its child.
  static bool can_borrow();

  /// The child must not have been waited for yet.
  explicit Usher(pid_t child);

 private:
  std::jthread thread_;
};

}  // namespace bellows::cli
