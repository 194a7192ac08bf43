#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace bellows::node {

/// How long a compute thread that has run out of tiles stays awake for more.
///
/// To wake a core takes tens of microseconds, and on a virtual machine milliseconds, since the host
/// gives it to someone else. So on cores that are the node's own, a thread waits awake as an MPI
/// rank does. It earns that by computing: kernels that mostly sleep do not keep a core busy.
class Vigil {
 public:
  /// About as long as a face or a barrier takes.
  static constexpr Seconds kLeast = 300e-6;
  /// In an open stretch a thread mostly waits. If it slept for one late vote, the next would be
  /// late.
  static constexpr Seconds kLeastAfterVote = 0.005;
  /// A wake-up after this long costs little in proportion.
  static constexpr Seconds kMost = 0.1;

  /// Both are given the processor time that the thread has used. This one says how long to wait.
  Seconds begin(Seconds used_s) {
    credit_s_ = std::min(credit_s_ + used_s - used_s_, kMost);
    used_s_ = used_s;
    return std::max(credit_s_, kLeast);
  }
  void end(Seconds used_s) {
    credit_s_ = std::max(credit_s_ - (used_s - used_s_), 0.0);
    used_s_ = used_s;
  }

 private:
  Seconds used_s_ = 0;
  Seconds credit_s_ = 0;
};

}  // namespace bellows::node
