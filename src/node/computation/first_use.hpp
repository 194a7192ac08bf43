#pragma once

#include <optional>

#include "node/computation/outputs.hpp"
#include "node/computation/repeat.hpp"

namespace bellows::node {

/// A kernel may write a heading only at its first use, and that may be a rehearsal. While this
/// lives, it compares what this thread's first repeat of a kernel writes with what the last does.
class FirstUse {
 public:
  FirstUse();
  FirstUse(const FirstUse&) = delete;
  FirstUse& operator=(const FirstUse&) = delete;
  ~FirstUse();

  static bool is_watched();
  /// As one ends.
  static void note(const Repeat& repeat, Outputs& outputs);

  bool has_written() const { return first_ && !first_->empty(); }
  /// Writes in earnest what only the first has written, unless another process has done so.
  void hand_in() const;

 private:
  Outputs* outputs_ = nullptr;
  std::optional<Repeat::Writings> first_;
  Repeat::Writings last_;
};

}  // namespace bellows::node
