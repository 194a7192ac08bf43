#include "protocol/coordinator/failure/salvage.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

bool Salvage::review() {
  const auto era = state_.draft().era();
  // A disk may refuse it for hours, so a repair that has begun meanwhile is given time to end.
  if (std::exchange(asked_in_, era) == era) {
    const bool awaits_repair = is_failing() && is_repairing(state_.order());
    return state_.context.due(over_at_ + (awaits_repair ? tuning::kMostAtRisk : 0));
  }
  over_at_ = kNever;
  const Step save = state_.draft().restore().cursor().step();
  checkpointer_.request_last(save, [this, era](Step /*step*/, const std::string& error) {
    if (era != asked_in_) return;
    if (!error.empty() && state_.draft().has_halt())
      state_.warn_of_unwritten("its last save", error);
    has_seen_mending_ = error.empty() && is_failing();
    failing_since_ = error.empty() ? kNever : std::min(failing_since_, state_.context.now());
    over_at_ = state_.context.after(error.empty() ? 0 : tuning::kLongestRetry);
    state_.needs_review = true;
  });
  return false;
}

bool Salvage::has_long_failed() const {
  return state_.context.now() > failing_since_ + tuning::kDiskPatience;
}

}  // namespace bellows::protocol
