#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "base/types.hpp"

namespace bellows::node {

/// Turns a disk that hangs into one that fails. A system call cannot be taken back, so each is made
/// on a thread of its own, which is left behind if it takes too long. While one is left behind, the
/// next ones fail at once, so such threads are few. Thread-safe.
class TimedCalls {
 public:
  /// `disk` names it in errors.
  TimedCalls(std::string disk, Seconds patience) : disk_(std::move(disk)), patience_(patience) {}

  /// Passes on what `call` throws, and throws Error if it has not returned in time.
  void operator()(std::function<void()> call) const;

 private:
  std::string disk_;
  Seconds patience_;
  std::shared_ptr<std::atomic<int>> left_behind_ = std::make_shared<std::atomic<int>>(0);
};

}  // namespace bellows::node
