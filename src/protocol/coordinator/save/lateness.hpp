#pragma once

#include <string>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"
#include "protocol/coordinator/writing/snapshotter.hpp"

namespace bellows::protocol {

/// Gives a voice to a save, a checkpoint or a snapshot that does not come, whatever the reason: a
/// warning, and a line in the status for as long as it lasts. It also warns of saves that cannot
/// be kept across the job's racks, or off its preemptible nodes.
class Lateness {
 public:
  Lateness(CoordinatorState& state, const Checkpointer& checkpointer,
           const Snapshotter& snapshotter)
      : state_(state), checkpointer_(checkpointer), snapshotter_(snapshotter) {}

  void review();

  void bequeath(wire::Timers& timers) const;
  void inherit(const wire::Timers& timers);

 private:
  std::string late_save();
  std::string late_checkpoint() const;
  std::string late_snapshot() const;
  void review_apartness();
  void note(const char* topic, const std::string& sentence);

  CoordinatorState& state_;
  const Checkpointer& checkpointer_;
  const Snapshotter& snapshotter_;
  Step kept_step_ = kNoStep;
  Seconds save_awaited_since_ = kNever;
  Seconds usual_save_s_ = 0;
  bool has_met_resize_ = false;
  std::uint64_t reviewed_layout_ = 0;
  bool shares_racks_ = false;
  bool is_preemptible_ = false;
};

}  // namespace bellows::protocol
