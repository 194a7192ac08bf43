#include "protocol/coordinator/failure/roll_call.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

bool RollCall::advance(bool wanted) {
  auto& context = office_.context;
  // Those who have just been put to work have a say, and need time to use it.
  const auto working = std::ranges::count_if(office_.draft().members(), &wire::Member::working);
  if (working != working_) recounted_at_ = context.now();
  if (working > std::exchange(working_, working) || office_.scribe.is_ledger_away())
    upset_at_ = context.now();

  if (sample_ && contacts_.is_in_touch(*sample_, asked_at_)) {
    first_answered_at_ = std::min(first_answered_at_, context.now());
    last_asked_at_ = asked_at_;
    sample_.reset();
  }
  const bool has_failed = sample_ && context.due(asked_at_ + kProbePatience);
  if (has_failed) failed_at_ = context.now();
  if (!wanted || is_in_touch()) {
    declare(std::nullopt);
  } else if (has_failed && asked_at_ > valid_since()) {
    declare(contacts_.support(*sample_, asked_at_));
  }
  if (!wanted || has_failed) {
    first_answered_at_ = kNever;
    sample_.reset();
  }
  if (!wanted || sample_ || !context.due(asked_at_ + kAccusationInterval)) return false;
  // A rival may have won already, and a ledger that went back would not say so.
  office_.chronicle.look_for_successor();
  asked_at_ = context.now();
  sample_ = contacts_.ping_sample(office_.draft(), 0);
  return true;
}

/// Where most have died no side has a majority, and the sides can compare only through the ledger.
void RollCall::declare(std::optional<std::uint32_t> support) {
  const auto& draft = office_.draft();
  if (!support && draft.has_support()) office_.scribe.edit_aside().clear_support();
  if (support && (!draft.has_support() || draft.support() != *support))
    office_.scribe.edit_aside().set_support(*support);
}

Seconds RollCall::in_touch_for(Seconds since) const {
  // When a partition heals, connections come back one by one, each as its own back-off ends.
  constexpr Seconds kLongestBackOff = 1;
  return last_asked_at_ -
         std::max({since, first_answered_at_, failed_at_ + kLongestBackOff, valid_since()});
}

Seconds RollCall::valid_since() const {
  return std::max(upset_at_, contacts_.running_since());
}

}  // namespace bellows::protocol
