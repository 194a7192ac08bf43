#pragma once

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Keeps a deposit of any slip or difference that this node reports. Checks only sample, so what it
/// has seen may never show again, and it may die before the coordinator hears of it.
class Findings {
 public:
  explicit Findings(Context& context) : context_(context), tasks_(context.world()) {}

  void advance();

 private:
  Bytes finding() const;

  Context& context_;
  Tasks tasks_;
  Bytes on_disk_;
  Seconds next_try_ = 0;  ///< Never, while a write is under way.
};

}  // namespace bellows::protocol
