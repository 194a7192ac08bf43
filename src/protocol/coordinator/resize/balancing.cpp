#include "protocol/coordinator/resize/balancing.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

bool Balancing::is_due() {
  const auto& record = office_.draft();
  const auto workers = std::ranges::count_if(record.members(), [](const auto& member) {
    return member.working() && !member.has_deadline();
  });
  const bool has_reason = is_uneven_ || workers > record.layout().nodes_size() ||
                          !office_.context.settings().no_balancing();
  // Its seeds would take the links from a save that leavers are waiting for.
  const bool may_balance = has_reason && office_.order().release_by() == 0 &&
                           record.resizes().empty() && office_.has_switched() &&
                           survey_.is_current();
  return may_balance && survey_.censuses() != census_ && office_.context.due(next_);
}

bool Balancing::accept(const Proposal& proposal) {
  // The model may find fault with a layout that does well enough.
  const Seconds measured = std::max(office_.tempo.usual_s(), office_.tempo.mean_busiest_s());
  const double gain = 1 - proposal.step_after / std::min(proposal.step_before, measured);
  const bool is_noticeable = gain * office_.order().step_s() > 0.02;
  // Whoever granted a node expects to see it used, and costs are only estimates.
  const bool employs = proposal.resize.to_count() > proposal.resize.from_count();
  if (!employs && (gain < 0.05 || (!std::exchange(is_uneven_, false) && !is_noticeable)))
    return false;
  // If the measurements are noise, each round brings the next; so each waits longer than the last.
  constexpr Seconds kLongestPause = 600;
  put_off();
  pause_ = std::clamp(3 * pause_, 5.0, kLongestPause);
  return true;
}

}  // namespace bellows::protocol
