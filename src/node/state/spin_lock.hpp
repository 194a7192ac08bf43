#pragma once

#include <sched.h>

#include <atomic>

namespace bellows::node {

/// For malloc() and signal handlers, which can use no mutex.
class SpinLock {
 public:
  void lock() {
    while (is_held_.test_and_set(std::memory_order_acquire)) sched_yield();
  }
  void unlock() { is_held_.clear(std::memory_order_release); }

 private:
  std::atomic_flag is_held_;
};

}  // namespace bellows::node
