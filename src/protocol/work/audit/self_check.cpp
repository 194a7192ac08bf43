#include "protocol/work/audit/self_check.hpp"

#include <algorithm>

namespace bellows::protocol {

SelfCheck::SelfCheck(Context& context, Receiver& receiver, Specimens& specimens)
    : context_(context), specimens_(specimens), judge_(context, receiver) {
  const Specimens::Kept& kept = specimens.kept();
  const Seconds now = context.now();
  const Seconds limit = std::min(now + tuning::kAuditPatience, last_call());
  // A kernel cannot be stopped, so none is begun that would not end in time.
  is_rechecking_ = kept.cargo && specimens.has_room() && now + kept.took < limit;
  ends_at_ = std::min(limit, now + tuning::kSelfCheckSlack + (is_rechecking_ ? 2 * kept.took : 0));
  if (is_rechecking_) judge_.recheck(*kept.cargo);
}

wire::Report::SelfCheck SelfCheck::advance() {
  const bool is_done = specimens_.is_deposited() && (!is_rechecking_ || judge_.has_rechecked());
  if (!is_done && !context_.due(std::min(ends_at_, last_call()))) {
    specimens_.deposit();
    return wire::Report::UNDER_WAY;
  }
  return judge_.has_rechecked() ? wire::Report::RECHECKED : wire::Report::NOT_RECHECKED;
}

Seconds SelfCheck::last_call() const {
  Seconds deadline = kNever;
  for (const auto& member : context_.record().members()) {
    if (is_wanted_back(context_.record(), member)) deadline = std::min(deadline, member.deadline());
  }
  return deadline - context_.job_time() + context_.now() - tuning::kLastCallForAudits;
}

}  // namespace bellows::protocol
