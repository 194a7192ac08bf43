#include "protocol/member/exit.hpp"

#include <algorithm>
#include <utility>

#include "wire/record_codec.hpp"

#include "wire/promises.hpp"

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

/// A deadline that is shorter than the job's own is not worth a rollback.
Seconds Exit::own_deadline() {
  Seconds named = leave_by_;
  const auto* self = context_.has_view() ? context_.view().member(context_.self()) : nullptr;
  if (self != nullptr && is_wanted_back(context_.record(), *self)) {
    asked_at_ = std::min(asked_at_, context_.now());
    named = std::min(named, self->deadline() - context_.job_time() + context_.now());
  }
  return std::max(named, asked_at_ + wire::release_within(context_.settings()));
}

void Exit::hold_deadline(const std::function<wire::Inventory()>& list_copies) {
  const Seconds last_moment = own_deadline() - tuning::kLastExitMargin;
  if (context_.has_stopped() || !context_.due(last_moment - tuning::kFarewell)) return;
  if (!context_.every(tuning::kProbeInterval, next_look_)) return;
  if (!context_.has_passed(last_moment)) {
    next_look_ = std::min(next_look_, last_moment);
    context_.wake_at(next_look_);
  }
  const auto reason = context_.has_view() ? farewell_.reason_to_stay(list_copies()) : std::nullopt;
  if (!context_.has_passed(last_moment)) return;
  if (!reason) {
    // One that is late already can spare a moment, in which the job will usually release it.
    if (context_.due(needed_at_ + tuning::kExitMargin))
      context_.stop(Outcome::Kind::kFailed, kLeftUnreleased);
    return;
  }
  if (std::exchange(needed_at_, context_.now()) == -kNever)
    context_.world().log("this node stays past its deadline, since " + *reason);
}

void Exit::receive(const wire::Peer& from, const wire::Farewell& farewell) {
  if (farewell.has_stays()) return farewell_.hear(from.id, farewell);
  wire::Message answer;
  *answer.mutable_farewell() = farewell;
  answer.mutable_farewell()->set_stays(own_deadline() == kNever);
  context_.send_once(from, answer);
}

void Exit::leave(const wire::Record& record) {
  using Kind = Outcome::Kind;
  const auto why = why_departed(record, context_.self());
  const bool is_retired = why == wire::Departure::REFUSED && record.state() != wire::FAILED;
  if (why == wire::Departure::RELEASED || is_retired || !has_ended(record))
    return obey(dismissal_of(record, context_.self()));
  if (record.state() == wire::FAILED) return context_.stop(Kind::kFailed, record.outcome());
  if (record.needs_mending())
    return context_.stop(Kind::kFailed, "the job is suspended: " + record.outcome());
  context_.stop(Kind::kDone,
                record.state() == wire::FINISHED ? "the job has finished" : "the job is suspended");
}

void Exit::receive(const wire::Dismissal& dismissal) {
  if (!context_.has_view() || is_newer(dismissal, context_.record())) obey(dismissal);
}

void Exit::obey(const wire::Dismissal& dismissal) {
  if (reserve_ && is_newer(*reserve_, dismissal)) return;
  if (dismissal.in_reserve_until() == 0 || !context_.has_view())
    return leave_as(dismissal.why(), dismissal.evidence());
  if (!std::exchange(reserve_, dismissal))
    context_.world().log("this node is out, and stays until the job has copied its saved tiles");
  context_.again();
}

void Exit::wait_in_reserve(const std::function<void(wire::Record)>& adopt) {
  const wire::Dismissal& word = reserve_.value();
  const Seconds until = word.in_reserve_until() - context_.job_time() + context_.now();
  if (context_.due(std::min(until, own_deadline() - tuning::kExitMargin)))
    return leave_as(word.why(), word.evidence());
  if (!context_.due(next_ledger_look_)) return;
  next_ledger_look_ = kNever;
  context_.world().read_ledger(tasks_.guard([this, adopt](const std::optional<LedgerEntry>& entry) {
    next_ledger_look_ = context_.after(tuning::kElectionRound);
    auto record = entry ? wire::unpack_record(entry->value) : std::nullopt;
    if (!record || !reserve_ || !is_newer(*record, *reserve_)) return;
    find_member(*record, context_.self()) != nullptr ? adopt(std::move(*record)) : leave(*record);
  }));
}

bool Exit::is_taken_back() {
  if (reserve_ && is_newer(context_.record(), *reserve_)) reserve_.reset();
  return !reserve_;
}

void Exit::leave_as(wire::Departure::Why why, const std::string& evidence) {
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
