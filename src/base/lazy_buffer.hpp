#pragma once

#include <future>
#include <utility>

#include "base/buffer.hpp"

namespace bellows {

/// A buffer that is made once, by the first thread that needs it, while any others wait. It starts
/// no thread and reads no clock, so a program of one thread never waits for it.
class LazyBuffer {
 public:
  template <class Make>
  explicit LazyBuffer(Make make) : made_(std::async(std::launch::deferred, std::move(make))) {}

  /// Throws whatever making it did.
  Buffer get() const { return made_.get(); }
  void make() const { made_.wait(); }

 private:
  std::shared_future<Buffer> made_;
};

}  // namespace bellows
