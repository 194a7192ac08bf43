#include "protocol/work/audit/self_check.hpp"

#include <algorithm>

#include "protocol/work/audit/tuning.hpp"

namespace bellows::protocol {

SelfCheck::SelfCheck(Context& context, Receiver& receiver, AuditSamples& audit_samples)
    : context_(context), audit_samples_(audit_samples), judge_(context, receiver) {
  const AuditSamples::Kept& kept = audit_samples.kept();
  const Seconds now = context.now();
  const Seconds limit = std::min(now + tuning::kAuditPatience, last_call());
  // A kernel cannot be stopped, so none is begun that would not end in time.
  is_rechecking_ = kept.cargo && audit_samples.has_room() && now + kept.took < limit;
  ends_at_ = std::min(limit, now + tuning::kSelfCheckSlack + (is_rechecking_ ? 2 * kept.took : 0));
  if (is_rechecking_) judge_.recheck(*kept.cargo);
}

wire::Report::SelfCheck SelfCheck::advance() {
  const bool is_done = audit_samples_.is_deposited() && (!is_rechecking_ || judge_.has_rechecked());
  if (!is_done && !context_.due(std::min(ends_at_, last_call()))) {
    audit_samples_.deposit();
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
