#pragma once

#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/release/deadline.hpp"
#include "protocol/coordinator/resize/resizer.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Turns clients' requests and nodes' signals into leavers, and says when each is to be drained.
class Demands {
 public:
  Demands(CoordinatorState& state, Survey& survey, Resizer& resizer, Deadline& deadline)
      : state_(state),
        survey_(survey),
        planning_(resizer.planning()),
        pace_(resizer.pace()),
        deadline_(deadline) {}

  /// The reply holds only once the draft has been published.
  wire::Reply request(std::uint64_t id, const wire::Request::Release& release);

  /// What request() would answer, with a forecast. It changes nothing.
  wire::Reply dry_run(const wire::Request::Release& release) const;

  /// Takes up the requests that the history knows of, in case the ledger has forgotten them.
  void recall(const std::vector<wire::Event>& events);

  void review();

  /// When a node last began to be drained, by this node's clock.
  Seconds last_made_at() const { return last_made_at_; }

 private:
  wire::Receipt choose(const wire::Request::Release& release) const;
  void grant(const wire::Receipt& receipt, Seconds deadline);
  void mark(NodeId node, Seconds deadline, Seconds asked_at);
  void set_deadline(NodeId node, Seconds deadline, Seconds asked_at);
  bool can_queue(const wire::Member& leaver, Seconds deadline) const;
  bool can_wait_until(Seconds deadline);
  void review_queue();

  CoordinatorState& state_;
  Survey& survey_;
  Planning& planning_;
  const Pace& pace_;
  Deadline& deadline_;
  Seconds last_made_at_ = -kNever;
  Seconds next_queue_estimate_ = 0;
  Seconds seed_s_ = 0;  ///< What each tile on its busiest link took the last long drain.
};

}  // namespace bellows::protocol
