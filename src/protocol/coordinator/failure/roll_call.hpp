#pragma once

#include <algorithm>
#include <optional>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/contacts.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Pings the working members in rounds, to tell whether the coordinator is on the larger side of
/// whatever is wrong, and its own link is sound. A suspect's silence proves something only then.
class RollCall {
 public:
  RollCall(CoordinatorState& state, Contacts& contacts)
      : state_(state), contacts_(contacts), tasks_(state.context.world()) {}

  /// Returns whether a round has just begun. Rounds go on for as long as they are needed for a
  /// verdict. While this node's link is only in doubt, a round that fails is followed by a rest:
  /// pings would add to what clogs it.
  bool advance(bool is_needed, bool is_in_doubt);

  /// A tie leaves the coordinator its role. With this, it leaves it to the other side, until the
  /// next call of advance().
  void give_up_a_tie() { gives_up_tie_ = true; }

  bool is_in_touch() const { return first_answered_at_ != kNever; }
  /// The beginning of the last round that was answered.
  Seconds last_asked_at() const { return last_asked_at_; }
  /// More than half have answered since then. To be in touch, half are enough.
  bool has_majority(Seconds since) const;
  /// In a large job, only a sample is.
  bool has_asked(NodeId node) const;
  /// For how long after `since` every round has been answered by the larger side.
  Seconds in_touch_for(Seconds since) const;

  /// Since when a rival has had the ledger, and the same votes to win, while this node ran.
  Seconds contested_since() const { return std::max(valid_since(), recounted_at_); }

 private:
  void begin_round();
  bool is_answered() const;
  bool is_tied() const;
  Seconds counted_since() const;
  /// Before this the coordinator did not run, or the ledger was away, or some had no vote yet.
  Seconds valid_since() const;

  CoordinatorState& state_;
  Contacts& contacts_;
  Tasks tasks_;
  std::optional<Sample> sample_;  ///< Of a round that is waiting for answers.
  Sample answered_;               ///< Of the last that had them.
  Seconds asked_at_ = -kNever;
  Seconds first_answered_at_ = kNever;  ///< Of an unbroken run of rounds,
  Seconds last_asked_at_ = -kNever;     ///< and the beginning of its last.
  Seconds failed_at_ = -kNever;         ///< Of the last round that the larger side did not answer.
  Seconds witnessed_ = -kNever;  ///< The beginning of the last round that the ledger answered.
  std::ptrdiff_t working_ = 0;
  Seconds recounted_at_ = -kNever;
  Seconds upset_at_ = -kNever;
  bool gives_up_tie_ = false;
};

}  // namespace bellows::protocol
