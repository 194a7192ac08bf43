#pragma once

#include <optional>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/proposal.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Says when to even out the load among the working members, and keeps that from thrashing.
class Balancing {
 public:
  Balancing(CoordinatorState& state, const Survey& survey) : state_(state), survey_(survey) {}

  /// The nodes have changed, so what was learnt of noise no longer holds.
  void start_afresh() {
    pause_ = next_ = 0;
    uneven_since_.reset();
  }
  void put_off() { next_ = state_.context.now() + pause_; }

  bool is_due() const;
  /// Each census is planned for once.
  void planning() {
    census_ = survey_.censuses();
    planned_at_ = state_.draft().last_number();
  }
  bool accept(const Proposal& proposal);

 private:
  bool is_due_beside_drains() const;

  CoordinatorState& state_;
  const Survey& survey_;
  std::uint64_t census_ = 0;
  std::uint64_t planned_at_ = 0;  ///< The last layout that had been numbered.
  std::optional<Step> uneven_since_;
  Seconds pause_ = 0;  ///< Each round waits longer than the last, in case each brings on the next.
  Seconds next_ = 0;
};

}  // namespace bellows::protocol
