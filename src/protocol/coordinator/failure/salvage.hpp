#pragma once

#include <optional>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Gets the last save onto the disk when its tiles cannot be brought to life: they would not fit in
/// the memory of the nodes that hold them, or the job is being stopped. Such an era is *packed*. It
/// has a layout, so that each tile has one writer, but no superstep.
class Salvage {
 public:
  Salvage(CoordinatorState& state, Checkpointer& checkpointer)
      : state_(state), checkpointer_(checkpointer) {}

  /// To be called while a packed era runs. Returns whether that era has had its try, and the next
  /// should begin. After a failure it takes stock afresh, and so passes over a damaged copy.
  bool review();

  /// Whether the disk has refused the save for as long as a job that could go on should wait.
  bool has_long_failed() const;
  /// The last try succeeded, and the one before it failed.
  bool has_seen_mending() const { return has_seen_mending_; }
  bool is_failing() const { return failing_since_ != kNever; }

 private:
  CoordinatorState& state_;
  Checkpointer& checkpointer_;
  std::uint64_t asked_in_ = 0;  ///< An era.
  Seconds over_at_ = kNever;
  Seconds failing_since_ = kNever;
  bool has_seen_mending_ = false;
};

}  // namespace bellows::protocol
