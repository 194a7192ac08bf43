#pragma once

#include <atomic>

namespace bellows::grid {

/// Has a flag to itself for as long as it lives.
class Holding {
 public:
  explicit Holding(std::atomic_flag& flag) : flag_(flag) {
    while (flag.test_and_set(std::memory_order_acquire)) flag.wait(true);
  }
  ~Holding() {
    flag_.clear(std::memory_order_release);
    flag_.notify_one();
  }
  Holding(const Holding&) = delete;
  Holding& operator=(const Holding&) = delete;

 private:
  std::atomic_flag& flag_;
};

}  // namespace bellows::grid
