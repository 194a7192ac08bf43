#pragma once

#include <sys/types.h>

#include <thread>

namespace bellows::cli {

/// Keeps a flood of connections from using up the descriptors of a child that would hold each one
/// for ever, as etcd does. Past a limit it ends those that have sent nothing, and then those that
/// have been quiet for longest, so the child's real clients must be ready to dial again.
///
/// It borrows the child's sockets, and stands in the path of no request: if this process is paused,
/// or the kernel will not lend them (before Linux 5.6), the child serves on undefended.
class Usher {
 public:
  /// The child must not have been waited for yet.
  explicit Usher(pid_t child);

 private:
  std::jthread thread_;
};

}  // namespace bellows::cli
