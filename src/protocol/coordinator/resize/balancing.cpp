#include "protocol/coordinator/resize/balancing.hpp"

#include <algorithm>

#include "protocol/coordinator/resize/tuning.hpp"

namespace bellows::protocol {

bool Balancing::is_due() const {
  const auto& record = state_.draft();
  const auto workers = std::ranges::count_if(record.members(), [](const auto& member) {
    return member.working() && !member.has_deadline();
  });
  const bool has_reason =
      workers > owner_count(record.layout()) || !state_.context.settings().no_balancing();
  if (has_drains(record)) return is_due_beside_drains();
  // Its seeds would take the links from a save that leavers are waiting for.
  const bool may_balance = has_reason && state_.order().release_by() == 0 &&
                           record.resizes().empty() && state_.has_switched() &&
                           survey_.is_current();
  return may_balance && survey_.censuses() != census_ && state_.context.has_passed(next_);
}

/// A drain gives costly tiles to nodes that are busy already. In a stream of drains, that would
/// never be put right if balancing waited for the last.
bool Balancing::is_due_beside_drains() const {
  const auto& record = state_.draft();
  return state_.requests.are_a_stream() && !state_.context.settings().no_balancing() &&
         state_.has_switched() && survey_.censuses() > 0 &&
         !is_deep_drain(state_.context.view(), record.layout()) && !state_.order().hurry() &&
         state_.order().next().layout() != record.target().number() &&
         std::ranges::all_of(resizes_in_target(record), &wire::Resize::drain) &&
         (record.last_number() != planned_at_ || survey_.censuses() != census_);
}

/// A move costs time too, and what looks uneven may be noise. So it is made only once the time that
/// it would have saved, over censuses that all agree, has added up to its cost.
bool Balancing::accept(const Proposal& proposal) {
  const auto& resize = proposal.resize;
  // The model may find fault with a layout that does well enough.
  const Seconds measured = std::max(state_.tempo.usual_s(), state_.tempo.mean_busiest_s());
  const bool is_beside_drains = has_drains(state_.draft());
  const Seconds before =
      is_beside_drains ? proposal.step_before : std::min(proposal.step_before, measured);
  const Seconds gain = before - proposal.step_after;
  // Whoever granted a node expects to see it used, and costs are only estimates.
  const bool employs = resize.to_count() > resize.from_count();
  if (resize.tiles().empty() || (!employs && gain < tuning::kWorthwhile * before)) {
    uneven_since_.reset();
    return false;
  }
  const Step step = state_.order().cursor().step();
  if (!uneven_since_ || *uneven_since_ > step) uneven_since_ = step;
  // What a drain is about to make uneven is no noise.
  const Seconds lost = gain * (static_cast<double>(step - *uneven_since_ + 1) +
                               (is_beside_drains ? tuning::kStepsForeseen : 0));
  const Seconds cost =
      stall_budget(state_.context.settings()) +
      static_cast<double>(resize.bytes()) / resize.nodes_size() / survey_.link_bytes_per_s();
  if (!employs && lost < cost) return false;

  uneven_since_.reset();
  put_off();
  pause_ = std::clamp(3 * pause_, tuning::kPause, tuning::kLongestPause);
  return true;
}

}  // namespace bellows::protocol
