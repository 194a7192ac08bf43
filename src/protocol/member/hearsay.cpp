#include "protocol/member/hearsay.hpp"

#include <algorithm>

#include "protocol/core/differences.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

void note_members_lost(wire::Record& record, Seconds now) {
  for (const auto& member : record.members()) {
    if (member.joined_at() == 0) continue;  // The history has not heard of it.
    auto& event = *record.add_events();
    event.set_t(now);
    event.set_event("lost");
    event.set_node(member.info().name());
    event.set_why("the job was amended");
    event.set_version(record.version() + 1);
  }
}

/// Another program could not repeat the superstep. So one that is still open leaves the checkpoint
/// in doubt.
void drop_disputes_of_other_programs(wire::Record& record) {
  erase_if(*record.mutable_disputes(), [](const auto& it) { return !it.has_comparison(); });
  const auto* open = first_dispute(record);
  if (open != nullptr && open->amendments() != record.amendments()) {
    *record.mutable_halt() =
        doubt_for(summary(*open) + ", and the job was amended before that was settled");
  }
  erase_if(*record.mutable_disputes(),
           [&](const auto& it) { return it.amendments() != record.amendments(); });
}

}  // namespace

bool Hearsay::learn_from_ledger(const std::optional<LedgerEntry>& entry) {
  ledger_stamp_.reset();
  if (entry) ledger_stamp_ = entry->stamp;
  const auto found =
      (entry ? wire::unpack_record(entry->value) : std::nullopt).value_or(wire::Record());
  const bool is_news = is_newer(found, record_);
  if (is_news) record_ = found;
  // By what was known before the ledger was asked, as its answer may have been overtaken since.
  is_ledger_behind_ = entry && is_newer(record_, found);
  has_ledger_gone_back_ = has_ledger_gone_back_ || is_ledger_behind_;
  learn_from_view();
  return is_news;
}

/// A ledger that was restored from an old copy knows less than we do.
void Hearsay::learn_from_view() {
  if (context_.has_view() && is_newer(context_.record(), record_)) record_ = context_.record();
}

bool Hearsay::learn_coordinator(const std::optional<store::Head>& in_history) {
  auto head = in_history.value_or(store::Head{});
  const auto* coordinator = find_member(record_, record_.coordinator());
  if (coordinator != nullptr && record_.term() >= head.term) {
    head = {record_.term(), peer_of(*coordinator)};
  }
  // A term's file can exist before, or without, the name of its coordinator.
  highest_term_ = std::max(highest_term_, head.term);
  if (head.coordinator.address.empty() && coordinator != nullptr) {
    head = {record_.term(), peer_of(*coordinator)};
  }
  // A ledger that went back can give a term to a second node, if the first left no trace on disk.
  const bool is_another = head.term > head_.term ||
                          (head.term == head_.term && head.coordinator.id != head_.coordinator.id);
  if (!is_another || head.coordinator.address.empty()) return false;
  head_ = head;
  return true;
}

void Hearsay::learn_end(const wire::JobStatus& final_status) {
  record_.set_state(final_status.state());
  record_.set_outcome(final_status.outcome());
  record_.set_is_held(final_status.is_held());
  record_.set_cause(final_status.cause());
}

/// Only if the ledger is behind, since a status that was pieced together from the history has none.
void Hearsay::learn_disputes(const wire::JobStatus& final_status) {
  if (final_status.term() < record_.term() || final_status.closing_version() <= record_.version())
    return;
  erase_if(*record_.mutable_disputes(), [](const auto& dispute) { return !dispute.is_settled(); });
  record_.mutable_disputes()->MergeFrom(final_status.disputes());
  for (auto& dispute : *record_.mutable_disputes()) dispute.clear_challenger_id();
}

/// The history would tell of a ledger that went back, but not of what happened while its disk was
/// full. And with no member left to ask, a ledger that looks sound may have gone back too.
bool Hearsay::may_have_forgotten() const {
  if (has_ledger_gone_back_ || highest_term_ > record_.term()) return true;
  return !context_.has_view() && record_.term() > 0 && !wire::is_resumable(record_);
}

wire::Record Hearsay::claim() const {
  wire::Record record = record_;
  // A job that ended, but whose coordinator did not live to say so, is only wound up.
  // Members from before an amendment run another program, should any be left.
  const bool is_amended = record.amendments() < context_.settings().amendments();
  record.set_amendments(context_.settings().amendments());
  // Output that the old program left here would be taken for the new one's.
  if (is_amended) erase_if(*record.mutable_events(), wire::is_for_output);
  if (is_amended) erase_if(*record.mutable_events(), wire::is_progress);
  if (is_amended && !has_ended(record)) note_members_lost(record, context_.world().unix_time());
  // A stop that all members died in has nothing left to write, and this node came to compute.
  const bool is_stopping = record.suspending() || record.has_halt();
  if (is_amended ||
      (is_stopping && !context_.has_view() && record.halt().cause() != wire::IN_DOUBT)) {
    record.clear_suspending();
    record.clear_is_held();
    record.clear_outcome();
    record.clear_cause();
    record.clear_halt();
  }
  if (is_amended || (wire::is_resumable(record) && !context_.has_view())) {
    record.clear_members();
    for (auto& departure : *record.mutable_departures()) {
      if (departure.has_staying()) departure.clear_awaited_until();
      departure.clear_staying();
    }
    record.set_state(wire::STARTING);
    record.clear_outcome();
    record.clear_cause();
    record.clear_is_held();
    // Whoever resumes the job has had the chance to mend its nodes.
    record.clear_retirements();
    for (auto& dispute : *record.mutable_disputes()) dispute.clear_challenger_id();
  }
  // One that claimed a stopped job, and never began its term, joins again as any other node.
  if (context_.config().resumes_term > 0 && !context_.has_view() &&
      record.state() == wire::STARTING && record.members_size() == 1 &&
      record.members(0).joined_at() == 0 && record.term() >= highest_term_)
    record.clear_members();
  drop_disputes_of_other_programs(record);
  record.set_term(std::max(record.term(), highest_term_) + 1);
  record.set_version(record.version() + 1);
  record.set_claims(record.claims() + 1);
  record.set_coordinator(context_.self());
  if (may_have_forgotten()) {
    // By the term, which the history's file names keep even on a full disk.
    const std::uint64_t floor = 10'000 * record.term();
    record.set_last_number(std::max(record.last_number() + tuning::kLeap, floor));
    record.set_era(std::max(record.era() + tuning::kLeap, floor));
    record.set_receipts_since(record.term());
  }
  record.clear_support();
  record.clear_restore();  // The new term opens with a recovery, which chooses afresh.
  if (find_member(record, context_.self()) == nullptr) {
    *record.add_members()->mutable_info() = context_.config().info;
    // The job's time is now by this node's clock.
    for (auto& receipt : *record.mutable_receipts()) receipt.clear_at();
  }
  return record;
}

}  // namespace bellows::protocol
