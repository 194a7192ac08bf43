#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Keeps room for the next save, in a job that stores its frames again and again.
///
/// Until the next save is complete, each frame that has been stored since the last one exists
/// twice, with its owner and with its keeper. If those outgrow the nodes' spare room, no save can
/// ever succeed again. So one is begun when they have taken a part of it, and the job waits for
/// that one if they take the rest. A *share* is of all the bytes of the frames.
class FrameRoom {
 public:
  explicit FrameRoom(CoordinatorState& state) : state_(state) {}

  /// To be called whenever the order may have changed.
  void watch();

  bool wants_a_save() const;
  bool is_used_up() const;

 private:
  void measure(const wire::Layout& layout);
  double stored_since_save() const;

  CoordinatorState& state_;
  std::uint64_t measured_layout_ = 0;
  /// The share that fits twice on every node. None if there is plenty, or too little to work with.
  std::optional<double> spare_;
  bool has_warned_ = false;
  /// The share stored in all, up to each step that has stored any. The first is not after the save.
  std::map<Step, double> stored_;
  Step counted_until_ = 0;
  bool has_seen_start_ = false;
};

}  // namespace bellows::protocol
