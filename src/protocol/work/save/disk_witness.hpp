#pragma once

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Tries what the order's trial asks of the shared disk, and reports how that went.
class DiskWitness {
 public:
  explicit DiskWitness(Context& context) : context_(context), tasks_(context.world()) {}

  void advance();

 private:
  void begin(const wire::DiskTrial& trial);
  void answer(wire::TrialReport report);

  Context& context_;
  Tasks tasks_;
  std::uint64_t id_ = 0;
  Seconds hangs_at_ = kNever;
  bool is_busy_ = false;   ///< Perhaps with an earlier trial. The next then waits here.
  bool has_begun_ = true;  ///< There is none to begin with.
  bool has_hung_ = false;
};

}  // namespace bellows::protocol
