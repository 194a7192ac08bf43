#pragma once

#include <cstddef>
#include <exception>
#include <functional>
#include <memory>

namespace bellows {

/// For the program's code: as much as main() has, within reason. Untouched pages cost nothing.
std::size_t stack_bytes();

/// A function with a stack of its own, so that it can pause at any depth of calls, in any language.
/// It runs on the thread of whoever resumes it, and one thread at a time may do that.
class Fiber {
 public:
  /// `body` begins at the first resume(). Throws std::bad_alloc.
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  /// A body that is paused is unwound, by an exception out of pause().
  ~Fiber();

  /// Returns when the body pauses or ends, and throws what it throws.
  void resume();
  /// For the body.
  void pause();
  /// For a body that cannot be unwound: it ends here as it is, and resume() throws `error`.
  void quit(std::exception_ptr error);

 private:
  struct Machine;

  void run_body();

  std::function<void()> body_;
  std::unique_ptr<Machine> machine_;
  std::exception_ptr error_;
  bool is_paused_ = false;
  bool has_ended_ = false;
  bool is_abandoned_ = false;
};

}  // namespace bellows
