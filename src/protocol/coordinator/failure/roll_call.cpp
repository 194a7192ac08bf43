#include "protocol/coordinator/failure/roll_call.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

bool RollCall::advance(bool is_needed, bool is_in_doubt) {
  auto& context = state_.context;
  const bool has_rested = context.now() > failed_at_ + context.failure_timeout() / 3;
  const bool wanted = is_needed || (is_in_doubt && has_rested);
  // Those who have just been put to work have a say, and need time to use it.
  const auto working = std::ranges::count_if(state_.draft().members(), &wire::Member::working);
  if (working != working_) recounted_at_ = context.now();
  if (working > std::exchange(working_, working) || state_.record_writer.is_ledger_away())
    upset_at_ = context.now();

  const bool has_failed = sample_ && context.due(asked_at_ + tuning::kProbePatience);
  if (sample_ && !has_failed && is_answered()) {
    first_answered_at_ = std::min(first_answered_at_, context.now());
    last_asked_at_ = asked_at_;
    answered_ = *std::exchange(sample_, std::nullopt);
    state_.needs_review = true;
  }
  if (has_failed && asked_at_ > contacts_.running_since()) failed_at_ = context.now();
  // Where no side has a majority, the sides can compare only through the ledger.
  const bool gives_up_tie = std::exchange(gives_up_tie_, false);
  if (wanted && is_tied()) {
    const auto support = contacts_.support(answered_, counted_since());
    state_.changes.set_support(gives_up_tie && support > 0 ? support - 1 : support);
  } else if (!is_needed || is_in_touch()) {
    state_.changes.set_support(std::nullopt);
  } else if (has_failed && asked_at_ > valid_since()) {
    state_.changes.set_support(contacts_.support(*sample_, asked_at_));
  }
  if (!wanted || has_failed) {
    first_answered_at_ = kNever;
    sample_.reset();
  }
  if (!wanted || sample_ || !context.due(asked_at_ + tuning::kProbeInterval)) return false;
  begin_round();
  return true;
}

void RollCall::begin_round() {
  // A rival may have won already, and a ledger that went back would not say so.
  state_.event_log.look_for_successor();
  asked_at_ = state_.context.now();
  sample_ = contacts_.ping_sample(state_.draft(), 0);
  if (sample_->nodes.size() > 1) return;
  const auto answered = [this, round = asked_at_](const std::optional<LedgerEntry>& entry) {
    if (entry) witnessed_ = round;
    state_.needs_review = true;
  };
  state_.context.world().read_ledger(tasks_.guard(answered));
}

/// Of two working nodes, each is half of the job by its own vote, whichever has the poor link. So
/// where there is no third to answer, the ledger must.
bool RollCall::is_answered() const {
  const bool has_witness = sample_->nodes.size() > 1 || witnessed_ == asked_at_;
  return has_witness && contacts_.is_in_touch(*sample_, asked_at_);
}

/// A round ends at a tie, so its later answers count too.
bool RollCall::has_majority(Seconds since) const {
  return is_in_touch() && last_asked_at_ >= since && contacts_.lead(answered_, since) > 0;
}

/// A round ends at a tie, so a tie is known only once the others have had their time to answer.
bool RollCall::is_tied() const {
  return first_answered_at_ <= counted_since() && contacts_.lead(answered_, counted_since()) == 0;
}

Seconds RollCall::counted_since() const {
  return last_asked_at_ - tuning::kProbePatience;
}

bool RollCall::has_asked(NodeId node) const {
  return std::ranges::count(answered_.nodes, node) > 0;
}

Seconds RollCall::in_touch_for(Seconds since) const {
  // When a link heals, its connections come back one by one, each as its own back-off ends and its
  // own backlog has crossed. So a suspect's time starts afresh.
  const Seconds healed_at = failed_at_ + state_.context.failure_timeout();
  return last_asked_at_ - std::max({since, first_answered_at_, healed_at, valid_since()});
}

Seconds RollCall::valid_since() const {
  return std::max(upset_at_, contacts_.running_since());
}

}  // namespace bellows::protocol
