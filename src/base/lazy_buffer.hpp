#pragma once

#include <exception>
#include <functional>
#include <mutex>
#include <utility>

#include "base/buffer.hpp"

namespace bellows {

/// A buffer that is made once, by the first thread that needs it, while any others wait. It starts
/// no thread and reads no clock, so a program of one thread never waits for it.
class LazyBuffer {
 public:
  explicit LazyBuffer(std::function<Buffer()> make) : make_(std::move(make)) {}

  /// A failure is kept for whoever asks for the buffer.
  void make() const {
    const std::lock_guard lock(mutex_);
    try {
      if (make_) made_ = std::exchange(make_, nullptr)();
    } catch (...) {
      failure_ = std::current_exception();
    }
  }

  /// If it has not been made yet, the caller gets one of its own, and none is kept.
  Buffer peek() const {
    const std::lock_guard lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    return make_ ? make_() : made_;
  }

  Buffer get() const {
    make();
    return peek();
  }

 private:
  mutable std::mutex mutex_;
  mutable std::function<Buffer()> make_;
  mutable Buffer made_;
  mutable std::exception_ptr failure_;
};

}  // namespace bellows
