#pragma once

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Tells the coordinator how the shared disk serves this node: in its own use, and when it tries
/// what the order's trial asks.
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
