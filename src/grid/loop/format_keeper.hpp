#pragma once

#include <atomic>
#include <string_view>

#include "base/types.hpp"

namespace bellows::grid {

/// The formats of the program's streams belong to a run of its loop, as the globals do. A run that
/// begins at the top of an iteration must find them as they were there, whatever has run in this
/// process since, or has not. Is told on the thread that runs the loop. Nothing here throws.
class FormatKeeper {
 public:
  /// The body is about to go on, past superstep `reach`. `formats` are those that this `run` last
  /// had.
  virtual void enter(const void* run, std::string_view formats, Step reach) = 0;
  /// Between two iterations.
  virtual Bytes at_top() = 0;
  virtual Bytes leave() = 0;
  /// The streams are no longer as any run has left them.
  virtual void forget_run() = 0;

 protected:
  ~FormatKeeper() = default;
};

inline std::atomic<FormatKeeper*> format_keeper = nullptr;

}  // namespace bellows::grid
