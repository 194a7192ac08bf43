#include "protocol/member/exit.hpp"

#include <algorithm>

namespace bellows::protocol {

void Exit::demand_release(Seconds within) {
  leave_by_ = std::min(leave_by_, context_.now() + within);
  asked_at_ = std::min(asked_at_, context_.now());
}

void Exit::advance(bool is_coordinating, bool is_awaited) {
  if (leave_by_ == kNever) return;
  if (!context_.has_view()) {
    if (!is_awaited || context_.due(leave_by_ - tuning::kExitMargin)) {
      if (!is_coordinating) context_.stop(Outcome::Kind::kDone, "released before it had joined");
    }
    return;
  }
  // Until then it would give the deadline by its own clock, which may be skewed.
  if (!is_coordinating && !context_.has_heard_job_time()) return;
  const Seconds deadline = context_.job_time() + leave_by_ - context_.now();
  if (!context_.report().has_leave_by() || deadline < context_.report().leave_by() - 1) {
    context_.edit_report().set_leave_by(deadline);
    context_.edit_report().set_asked_at(deadline - (leave_by_ - asked_at_));
  }
}

void Exit::leave(const wire::Record& record) {
  using Kind = Outcome::Kind;
  const auto why = why_departed(record, context_.self());
  const bool is_retired = why == wire::Departure::REFUSED && record.state() != wire::FAILED;
  if (why == wire::Departure::RELEASED || is_retired || !has_ended(record))
    return leave_as(why, evidence_against(record, context_.self()));
  if (record.state() == wire::FAILED) return context_.stop(Kind::kFailed, record.outcome());
  if (record.needs_mending())
    return context_.stop(Kind::kFailed, "the job is suspended: " + record.outcome());
  context_.stop(Kind::kDone,
                record.state() == wire::FINISHED ? "the job has finished" : "the job is suspended");
}

void Exit::receive(const wire::Dismissal& dismissal) {
  if (!context_.has_view() || is_newer(dismissal, context_.record()))
    leave_as(dismissal.why(), dismissal.evidence());
}

void Exit::leave_as(std::optional<wire::Departure::Why> why, const std::string& evidence) {
  using Kind = Outcome::Kind;
  if (why == wire::Departure::RELEASED) return context_.stop(Kind::kDone, "released");
  if (why == wire::Departure::REFUSED) {
    return context_.stop(Kind::kFailed,
                         evidence.empty()
                             ? "this node's links to the others keep failing; check its network"
                             : "this node was retired: " + evidence);
  }
  const auto* self = context_.has_view() ? context_.view().member(context_.self()) : nullptr;
  if (why == wire::Departure::RECLAIMED || leave_by_ != kNever ||
      (self != nullptr && self->has_deadline())) {
    return context_.stop(Kind::kFailed,
                         "this node was counted as lost before it could be released");
  }
  context_.stop(Kind::kFenced, "this node was counted as lost");
}

}  // namespace bellows::protocol
