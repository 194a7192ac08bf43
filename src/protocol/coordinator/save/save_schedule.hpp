#pragma once

#include "protocol/coordinator/save/frame_room.hpp"
#include "protocol/coordinator/save/save_budget.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/copies/reconciler.hpp"

namespace bellows::protocol {

/// Keeps the clocks that say when a save is due, and how long it may be put off.
class SaveSchedule {
 public:
  explicit SaveSchedule(CoordinatorState& state) : state_(state) {}

  /// To be called whenever the order or the tally may have changed.
  void watch();

  /// Fills in what goes by time.
  void describe(Facts& facts) const;
  /// To be told what the reconciler made of that, before it is in the order.
  void note(const Facts& facts, const Reconciled& result);

  /// Drains have put saves off for as long as they may.
  bool is_starved() const;
  void gave_up_for_a_leaver() { ++given_up_for_drains_; }
  /// A new cut has two copies.
  void succeeded();
  void repaired() { stop_giving_way(); }
  /// A loss has aborted the resizes, whose seeds begin their turn again.
  void new_era() { resizing_since_ = kNever; }

  /// A checkpoint should not wait in vain for a save that the user has not asked for.
  bool are_saves_too_slow_to_spare() const;

  /// Any more frames would take the room that the save under way needs. A resize cannot wait.
  bool needs_the_room() const;

  void bequeath(wire::Timers& timers) const;
  void inherit(const wire::Timers& timers);

 private:
  bool is_time_for_one() const;
  bool have_seeds_had_their_turn() const;
  bool would_a_loss_undo_a_grow() const;
  bool have_drains_lasted() const;
  Seconds waited_for_room() const;
  bool should_wait_for_room() const;
  void stop_giving_way();

  CoordinatorState& state_;
  SaveBudget budget_{state_};
  FrameRoom frame_room_{state_};
  bool lacks_room_ = false;
  /// A successor may find a save waiting for room already.
  Seconds near_since_ = state_.context.now();
  Seconds resizing_since_ = kNever;   ///< The first resize since the last save.
  Seconds gives_way_since_ = kNever;  ///< To drains, since a save last had two copies.
  Seconds draining_since_ = kNever;   ///< With no long break, and until `drained_at_`.
  Seconds drained_at_ = -kNever;
  int given_up_for_drains_ = 0;
};

}  // namespace bellows::protocol
