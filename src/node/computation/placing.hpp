#pragma once

#include <memory>
#include <vector>

namespace bellows::node {

/// Whether the program knows where an open file stands. A position is state that no save holds, so
/// it counts only for the *turn* in which it was chosen: one iteration of the loop, one call of a
/// kernel, or the work of one of the program's threads. That ends with the thread, or when an
/// iteration begins while it waits for more. Not thread-safe.
class Placing {
 public:
  /// This thread chooses a position.
  void add();
  /// Forgets the turns that are over. True if the last has just gone.
  bool has_lapsed();
  /// As of has_lapsed().
  bool holds() const { return !turns_.empty(); }

  static void end_iteration();
  /// Of this thread.
  static void end_kernel();

 private:
  std::vector<std::weak_ptr<void>> turns_;
};

}  // namespace bellows::node
