#include "protocol/member/exit.hpp"

#include <algorithm>
#include <utility>

#include "protocol/member/tuning.hpp"
#include "store/history/history.hpp"
#include "wire/promises.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {

void Exit::demand_release(Seconds within) {
  leave_by_ = std::min(leave_by_, context_.now() + within);
  asked_at_ = std::min(asked_at_, context_.now());
}

void Exit::advance(bool is_coordinating, bool is_awaited) {
  if (leave_by_ == kNever) return;
  if (!context_.has_view()) {
    if (stays_to_rejoin()) return;
    if (!is_awaited || context_.due(leave_by_ - tuning::kExitMargin)) {
      if (!is_coordinating) context_.stop(Outcome::Kind::kDone, kLeftUnjoined);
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

/// The rule of the last copy, for a node that was fenced off before it was asked for. The job waits
/// for such a node only so long, but cannot take it back without a ledger.
bool Exit::stays_to_rejoin() {
  may_be_missed_ =
      may_be_missed_ && !context_.due(std::max(began_at_, wanted_at_) + tuning::kLongestHolding);
  if (!may_be_missed_) return false;
  if (context_.due(next_ledger_look_)) {
    next_ledger_look_ = kNever;
    context_.world().read_ledger(tasks_.guard([this](const std::optional<LedgerEntry>& entry) {
      next_ledger_look_ = context_.after(tuning::kElectionRound);
      if (!entry) wanted_at_ = context_.now();
      const auto record = entry ? wire::unpack_record(entry->value) : std::nullopt;
      if (record && !is_taking_stock(*record)) may_be_missed_ = false;
      if (record && record->awaits_holders()) wanted_at_ = context_.now();
    }));
  }
  if (context_.due(leave_by_)) say_why_it_stays("it may have the last copy of a saved tile");
  return true;
}

void Exit::say_why_it_stays(const std::string& reason) {
  if (std::exchange(needed_at_, context_.now()) == -kNever)
    context_.world().log("this node stays past its deadline, since " + reason);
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

/// Returns whether it is time to look, which begins early enough for the history to be read.
bool Exit::await_last_moments(Seconds last_moment) {
  if (context_.has_stopped() || !context_.due(last_moment - tuning::kLookBeforeExit)) return false;
  if (!context_.every(tuning::kProbeInterval, next_look_)) return false;
  if (!context_.has_passed(last_moment)) {
    next_look_ = std::min(next_look_, last_moment);
    context_.wake_at(next_look_);
  }
  return true;
}

void Exit::hold_deadline() {
  if (!context_.has_view() && may_be_missed_) return;
  const Seconds last_moment = own_deadline() - tuning::kLastExitMargin;
  if (!await_last_moments(last_moment)) return;
  const auto reason = context_.has_view() ? unaided_.reason_to_stay(list_copies_()) : std::nullopt;
  if (!context_.has_passed(last_moment)) return;
  if (!reason) {
    // One that is late already can spare a moment, in which the job will usually release it.
    if (context_.due(needed_at_ + tuning::kExitMargin))
      context_.stop(Outcome::Kind::kFailed, kLeftUnreleased);
    return;
  }
  say_why_it_stays(*reason);
}

void Exit::leave(const wire::Record& record) {
  using Kind = Outcome::Kind;
  const auto why = why_departed(record, context_.self());
  const bool is_retired = why == wire::Departure::REFUSED && record.state() != wire::FAILED;
  if (why == wire::Departure::RELEASED || is_retired || !has_ended(record))
    return obey(dismissal_of(record, context_.self()));
  if (record.state() == wire::FAILED) return context_.stop(Kind::kFailed, record.outcome());
  if (needs_mending(record))
    return context_.stop(Kind::kFailed, "the job is suspended: " + record.outcome());
  if (record.state() != wire::FINISHED) return context_.stop(Kind::kDone, "the job is suspended");
  context_.stop({.kind = Kind::kDone,
                 .why = "the job has finished",
                 .has_finished_job = record.coordinator() == context_.self()});
}

void Exit::receive(const wire::Dismissal& dismissal) {
  if (!context_.has_view() || is_newer(dismissal, context_.record())) obey(dismissal);
}

void Exit::obey(const wire::Dismissal& dismissal) {
  if (dismissal_ && is_newer(*dismissal_, dismissal)) return;
  if (!context_.has_view()) {
    may_be_missed_ = may_be_missed_ && dismissal.is_taking_stock();
    return leave_as(dismissal.why(), dismissal.evidence());
  }
  note_request(dismissal);
  may_be_missed_ = has_copies_to_offer(dismissal);
  // Any other node than a leaver joins again with its copies. But it can do so only once its
  // kernels have returned, and would show no life until then.
  const bool can_rejoin = leave_by_ == kNever && !context_.world().watch_calls();
  if (!dismissal.must_stay() && (!may_be_missed_ || can_rejoin))
    return leave_as(dismissal.why(), dismissal.evidence());
  context_.again();
  if (std::exchange(dismissal_, dismissal)) return;
  holding_since_ = context_.now();
  context_.world().log(
      "this node is out of the job, but stays while its saved tiles may be needed");
}

/// The record will not tell of it any more.
void Exit::note_request(const wire::Dismissal& dismissal) {
  const auto* self = context_.view().member(context_.self());
  if (self != nullptr && is_wanted_back(context_.record(), *self))
    demand_release(self->deadline() - context_.job_time());
  // It was cut off before it had heard that it was asked for.
  if (dismissal.why() == wire::Departure::RECLAIMED && leave_by_ == kNever)
    demand_release(std::max(0.0, dismissal.deadline() - context_.job_time()));
}

bool Exit::has_copies_to_offer(const wire::Dismissal& dismissal) const {
  const bool is_lost =
      dismissal.why() == wire::Departure::LOST || dismissal.why() == wire::Departure::RECLAIMED;
  const auto is_not_on_disk = [&](const wire::Holding& save) {
    return !save.runs().empty() && save.step() > context_.order().checkpoint_step();
  };
  return is_lost && dismissal.is_taking_stock() &&
         std::ranges::any_of(list_copies_().saves(), is_not_on_disk);
}

void Exit::offer_copies(const wire::Record& record) {
  const auto* coordinator = find_member(record, record.coordinator());
  if (coordinator == nullptr) return;
  wire::Message message;
  *message.mutable_join()->mutable_info() = context_.config().info;
  message.mutable_join()->set_amendments(context_.settings().amendments());
  message.mutable_join()->set_offers_copies(true);
  context_.send_once(peer_of(*coordinator), message);
}

/// Returns whether it has come.
bool Exit::await_end_of_holding() {
  // One that hears of it only at its deadline has stayed for these very copies. The job is given
  // the time to ask for them.
  const Seconds until =
      std::clamp(own_deadline() - tuning::kExitMargin,
                 holding_since_ + std::min(context_.failure_timeout(), tuning::kLongestHolding),
                 holding_since_ + tuning::kLongestHolding);
  if (!dismissal_.value().is_taking_stock()) return context_.due(until);
  // The job has yet to find out whether it needs them, and cannot ask for them without a ledger.
  if (!await_last_moments(until)) return false;
  const bool may_be_needed = unaided_.reason_to_stay(list_copies_()).has_value();
  const Seconds longest = std::max(holding_since_, wanted_at_) + tuning::kLongestHolding;
  return context_.has_passed(may_be_needed ? longest : until);
}

/// With no coordinator left, a job is cancelled in its folder alone.
void Exit::look_for_the_end() {
  if (!context_.due(next_look_for_end_)) return;
  next_look_for_end_ = kNever;
  const auto read = [disk = context_.config().job_disk] {
    return store::read_final_status(*disk).value_or(wire::JobStatus()).term();
  };
  tasks_.run(Pool::kHistory, "look up", {}, read, [this](const Result<std::uint64_t>& term) {
    next_look_for_end_ = context_.after(4 * tuning::kElectionRound);
    if (dismissal_ && term.value >= dismissal_->term())
      leave_as(dismissal_->why(), dismissal_->evidence());
  });
}

void Exit::hold_copies(const std::function<void(wire::Record)>& adopt) {
  if (await_end_of_holding())
    return leave_as(dismissal_.value().why(), dismissal_.value().evidence());
  look_for_the_end();
  if (!context_.due(next_ledger_look_)) return;
  next_ledger_look_ = kNever;
  context_.world().read_ledger(tasks_.guard([this, adopt](const std::optional<LedgerEntry>& entry) {
    next_ledger_look_ = context_.after(tuning::kElectionRound);
    if (!entry) wanted_at_ = context_.now();
    // Or the job's wait for these copies could run out meanwhile.
    if (!entry && dismissal_ && !dismissal_->must_stay()) offer_copies(context_.record());
    auto record = entry ? wire::unpack_record(entry->value) : std::nullopt;
    if (!record || !dismissal_ || is_newer(*dismissal_, *record)) return;
    if (find_member(*record, context_.self()) != nullptr) return adopt(std::move(*record));
    if (record->awaits_holders()) wanted_at_ = context_.now();
    leave(*record);
    if (!context_.has_stopped() && !dismissal_->must_stay()) offer_copies(*record);
  }));
}

bool Exit::is_taken_back() {
  if (dismissal_ && is_newer(context_.record(), *dismissal_)) dismissal_.reset();
  return !dismissal_;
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
  const bool is_leaver = why == wire::Departure::RECLAIMED || leave_by_ != kNever ||
                         (self != nullptr && self->has_deadline());
  // With no view it cannot be put back.
  if (is_leaver && (context_.has_view() || !may_be_missed_)) {
    return context_.stop(Kind::kFailed,
                         "this node was counted as lost before it could be released");
  }
  context_.stop({.kind = Kind::kFenced,
                 .why = "this node was counted as lost",
                 .may_be_missed = may_be_missed_});
}

}  // namespace bellows::protocol
