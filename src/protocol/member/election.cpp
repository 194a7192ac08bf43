#include "protocol/member/election.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/member/speed_test.hpp"
#include "protocol/member/tuning.hpp"
#include "wire/promises.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

/// For a coordinator to answer a knock or, if it is dead, for its members to replace it. They may
/// hold a save that neither the ledger nor the history tells of.
Seconds time_for_the_unknown(const Context& context) {
  return tuning::kKnockPatience + 3 * context.failure_timeout();
}

}  // namespace

Election::Election(Context& context, Contacts& contacts, Hooks hooks)
    : context_(context), contacts_(contacts), hooks_(std::move(hooks)), tasks_(context.world()) {
  if (is_joining()) return;
  // Most trouble is not the coordinator's, and is mended before this time is up.
  wait(stagger());
  const auto& record = context_.record();
  const NodeId coordinator = record.coordinator();
  const bool is_out_of_reach = std::ranges::count(context_.post().out_of_reach(), coordinator) > 0;
  if (is_out_of_reach || context_.view().parent(context_.self()) == coordinator) {
    hearsay_.assume_coordinator({record.term(), peer_of(record.members(0))});
    // To hear one that does not hear us is no comfort.
    unanswered_since_ = std::max(
        is_out_of_reach ? contacts_.answered_at(coordinator) : contacts_.heard_at(coordinator),
        context_.now() - context_.failure_timeout());
  }
}

/// Members act in the order of the tree, so that usually only one stands.
Seconds Election::stagger() const {
  const auto position = context_.view().position(context_.self()).value_or(0);
  if (position == 0) return tuning::kElectionRound;  // It has just handed over.
  return tuning::kElectionStagger * static_cast<double>(std::min<std::size_t>(position - 1, 12));
}

void Election::wait(Seconds delay) {
  stage_ = Stage::kWaiting;
  next_round_ = context_.after(delay);
}

void Election::advance() {
  if (stage_ == Stage::kWaiting && context_.due(next_round_)) look_up();
  if (stage_ == Stage::kAsking) judge();
  if (is_joining() && !claiming_) give_up_if_blind();
}

void Election::give_up_if_blind() {
  // It would take its copies along.
  if (context_.config().may_be_missed && hearsay_.record().awaits_holders()) return;
  const Seconds patience = wire::joiners_patience(context_.settings());
  if (!context_.has_passed(std::max(blind_since_, contacts_.running_since()) + patience)) return;
  context_.stop(Outcome::Kind::kFailed,
                fmt::format("this node has not been able to read the job's folder for {:.0f} s "
                            "({}), and so has not joined; check its mount and its memory",
                            patience, read_error_.empty() ? "it hangs" : read_error_));
}

void Election::look_up() {
  stage_ = Stage::kBusy;
  blind_since_ = std::min(blind_since_, context_.now());
  hearsay_.learn_from_view();
  const auto read_files = [disk = context_.config().job_disk] {
    return Files{store::read_head(*disk), store::read_final_status(*disk)};
  };
  tasks_.run(Pool::kHistory, "look up", {}, read_files, [this](Result<Files> files) {
    // Only the history can tell a node that is joining that the ledger is old, or was wiped.
    is_blind_ = is_joining() && !files.value && !files.is_damage;
    if (!is_blind_) blind_since_ = kNever;
    read_error_ = files.error;
    if (files.value) note_history(*files.value);
    spares_ledger_ = files.value && !needs_ledger(*files.value);
    has_asked_ = false;
    if (spares_ledger_) return found(std::nullopt, *files.value);
    ledger_due_at_ = context_.now() + ledger_rest();
    context_.world().read_ledger(tasks_.guard(
        [this, files = files.value.value_or(Files{}), asked = context_.now()](const auto& entry) {
          if (context_.now() > asked + tuning::kProbePatience) ledger_was_slow_at_ = context_.now();
          found(entry, files);
        }));
  });
}

void Election::note_history(const Files& files) {
  const auto last = std::exchange(last_history_, files.head);
  if (last && files.head && files.head->term == hearsay_.head().term &&
      files.head->term == last->term && files.head->bytes > last->bytes)
    history_grew_at_ = context_.now();
}

/// Hundreds may join at once, and their reads would hold up the write that admits them. The history
/// names the coordinator, and is usually right.
bool Election::needs_ledger(const Files& files) const {
  if (!is_joining() || !files.head || files.final_status) return true;
  if (hearsay_.highest_term() == 0) return false;
  if (!has_asked_ || knocked_at_ != kNever || context_.has_passed(ledger_due_at_)) return true;
  const store::Head& head = hearsay_.head();
  if (files.head->term > head.term) return files.head->coordinator.address.empty();
  const NodeId coordinator = head.coordinator.id;
  if (contacts_.is_gone(coordinator)) return true;
  // It does not coordinate, or it wants to hear which members are dead.
  if (contacts_.put_off_at(coordinator) >= asked_at_)
    return contacts_.coordinated_at(coordinator) < asked_at_ || hearsay_.record().members().empty();
  // A crowd fills its link with handshakes, so its answers may be long in coming.
  const Seconds lived_at = std::max({std::min(unanswered_since_, asked_at_), history_grew_at_,
                                     contacts_.coordinated_at(coordinator)});
  return context_.has_passed(lived_at + context_.failure_timeout());
}

/// Ids are random, so those who came together do not read together.
Seconds Election::ledger_rest() const {
  const double share = static_cast<double>(context_.self() % 997) / 997;
  return (1 + share) * tuning::kLedgerRest * context_.failure_timeout();
}

/// The longer a newcomer has asked, the less often it asks.
Seconds Election::lengthened(Seconds pause) const {
  return std::max(pause, std::min(tuning::kPauseForTimeWaited * (context_.now() - asking_since_),
                                  tuning::kLongestPause * context_.failure_timeout()));
}

void Election::found(const std::optional<LedgerEntry>& entry, const Files& files) {
  if (!entry) knocked_at_ = kNever;  // The coordinator may not have been able to answer.
  const bool is_news = hearsay_.learn_from_ledger(entry);
  // The answer may have come down the tree first, and is then no news.
  const bool is_knock_gone = entry && !is_knock(entry->stamp) && !hearsay_.is_ledger_behind();
  const bool was_knock_answered = knocked_at_ != kNever && (is_news || is_knock_gone);
  if (hearsay_.learn_coordinator(files.head) || was_knock_answered)
    unanswered_since_ = knocked_at_ = could_claim_since_ = asking_since_ = kNever;
  if (was_knock_answered) note_coordinator_lives();
  decide(files);
}

/// Its refusals then say nothing more than a silence would.
void Election::note_coordinator_lives() {
  const wire::Peer& coordinator = hearsay_.head().coordinator;
  if (std::exchange(known_to_live_, coordinator.id) == coordinator.id) return;
  const bool is_refused = contacts_.is_gone(coordinator.id);
  if (!is_refused && !is_joining()) return;
  context_.world().log(
      fmt::format("the job is running, but connections from here to its coordinator at {} {}; "
                  "check the firewall, and the --listen of the job's nodes",
                  coordinator.address, is_refused ? "are refused" : "bring no answer"));
}

void Election::decide(const Files& files) {
  const auto& record = hearsay_.record();
  const auto& head = hearsay_.head();
  // A restored ledger may not know that the job was suspended, and its members let go.
  if (files.final_status && files.final_status->term() == record.term() &&
      wire::is_resumable(*files.final_status)) {
    hearsay_.learn_end(*files.final_status);
  }
  if (files.final_status) hearsay_.learn_disputes(*files.final_status);
  if (record.amendments() > context_.settings().amendments())
    return context_.stop(Outcome::Kind::kFailed, wire::kAmendedSince);
  const bool is_member = find_member(record, context_.self()) != nullptr;
  if (is_over(files)) {
    hearsay_.learn_end(*files.final_status);
    hooks_.leave(record);
  } else if (why_departed(record, context_.self()) || (!is_joining() && !is_member) ||
             has_outlived_the_job()) {
    hooks_.leave(record);
  } else if (is_joining() && is_member && !has_ended(record) &&
             head.coordinator.id != context_.self()) {
    hooks_.admitted(record);
  } else if (head.coordinator.id == context_.self() && !has_claimed_ &&
             ++awaited_rounds_ < tuning::kSuccessionRounds) {
    wait(tuning::kElectionRound);  // It has been named as successor, and the order is on its way.
  } else if (is_joining() && hearsay_.highest_term() <= context_.settings().bygone_term()) {
    claim();  // No coordinator so far was one of this job as it is now.
  } else if (head.term == 0 && hearsay_.highest_term() > 0 &&
             context_.now() < knocked_at_ + time_for_the_unknown(context_)) {
    knocked_at_ == kNever ? knock()
                          : wait(tuning::kElectionRound);  // There was one, and nothing names it.
  } else if (head.term == 0 || head.coordinator.id == context_.self() ||
             (files.final_status && files.final_status->term() == head.term)) {
    claim();  // A new job, a claim of ours whose answer was lost, or a suspended job.
  } else if (!is_joining() && head.term == record.term() && does_coordinator_crawl(record)) {
    claim();
  } else {
    ask();
  }
}

/// For a node that is joining, a job that is suspended or has failed is one to resume. But if a
/// user or a fault stopped it, only for a node that was started afterwards.
bool Election::is_over(const Files& files) const {
  if (!files.final_status || files.final_status->term() < hearsay_.record().term()) return false;
  const auto& last = *files.final_status;
  if (!is_joining() || wire::is_over(last)) return true;
  const NodeConfig& config = context_.config();
  return wire::awaits_user(last) && std::pair(last.term(), last.holds()) >
                                        std::pair(config.resumes_term, config.resumes_holds);
}

/// The final status may never be written, as on a full disk. A node that was lost needs none to
/// know that the job has been stopped since its process began.
bool Election::has_outlived_the_job() const {
  const auto& record = hearsay_.record();
  const bool is_current = !is_blind_ && record.term() >= hearsay_.highest_term();
  return context_.config().is_rejoining && is_joining() && is_current &&
         wire::is_resumable(record) && wire::awaits_user(record);
}

void Election::ask() {
  stage_ = Stage::kAsking;
  asked_at_ = context_.now();
  unanswered_since_ = std::min(unanswered_since_, asked_at_);
  asking_since_ = std::min(asking_since_, asked_at_);
  has_asked_ = true;
  sample_.reset();
  // The news answers a join. A pong would need a second connection, and hundreds may join at once.
  const bool pings = asked_to_join_ || !is_joining();
  if (is_joining()) {
    wire::Message message;
    *message.mutable_join()->mutable_info() = context_.config().info;
    message.mutable_join()->set_amendments(context_.settings().amendments());
    message.mutable_join()->set_age_s(context_.config().age_s + context_.now() - began_at_);
    for (const auto& member : hearsay_.record().members()) {
      if (contacts_.is_dead(member)) message.mutable_join()->add_dead(member.info().id());
    }
    context_.send(hearsay_.head().coordinator, wire::Lane::kControl, std::move(message));
    asked_to_join_ = true;
  }
  if (pings) contacts_.ping(hearsay_.head().coordinator);
  if (!spares_ledger_ && context_.now() >= unanswered_since_ + context_.failure_timeout()) {
    sample_ = contacts_.ping_sample(hearsay_.record(), hearsay_.head().coordinator.id);
  }
  context_.again();
}

void Election::judge() {
  const NodeId coordinator = hearsay_.head().coordinator.id;
  if (contacts_.coordinated_at(coordinator) >= asked_at_) {
    unanswered_since_ = knocked_at_ = kNever;
    wait(is_joining() ? lengthened(2 * tuning::kElectionRound) : 4 * tuning::kElectionRound);
  } else if (is_joining() && contacts_.answered_at(coordinator) >= asked_at_ && !sample_) {
    // It is about to begin its term.
    wait(std::min(lengthened(tuning::kElectionRound / 10), tuning::kElectionRound));
  } else if (!may_depose()) {
    if (context_.due(asked_at_ + tuning::kProbePatience) &&
        context_.due(asked_at_ + tuning::kProbePatience + 0.01)) {
      const Seconds pause = is_joining() ? tuning::kElectionRound : stagger() / 4;
      wait(spares_ledger_ && !sample_ ? lengthened(pause) : pause);
    }
  } else if (is_sure() || asked_at_ > knocked_at_ + tuning::kKnockPatience) {
    claim();
  } else if (knocked_at_ == kNever) {
    knock();
  } else {
    wait(tuning::kElectionRound);
  }
}

bool Election::may_depose() {
  const NodeId coordinator = hearsay_.head().coordinator.id;
  if (is_coordinator_dead() && !is_joining()) return true;
  const bool is_gone =
      contacts_.has_refused_since(coordinator, asked_at_) && coordinator != known_to_live_;
  if (is_gone && !sample_) sample_ = contacts_.ping_sample(hearsay_.record(), coordinator);
  if (!sample_) return false;

  const bool have_all_had_time = context_.has_passed(asked_at_ + tuning::kProbePatience);
  const auto has_replied = [&](NodeId node) {
    return contacts_.has_refused_since(node, asked_at_) || contacts_.has_answered(node, asked_at_);
  };
  if (is_gone && !is_joining())
    return is_sure() || have_all_had_time || std::ranges::all_of(sample_->nodes, has_replied);
  const auto refuses = [&](NodeId node) { return contacts_.is_gone(node); };
  // A ledger that has gone back may not list the members that there are.
  const bool knows_members = hearsay_.record().term() >= hearsay_.highest_term();
  if (is_gone && knows_members && std::ranges::all_of(sample_->nodes, refuses)) return true;
  if (!have_all_had_time) return false;

  const Seconds silence = context_.now() - std::max(unanswered_since_, contacts_.running_since());
  const Seconds timeout = context_.failure_timeout();
  if (is_joining()) {
    // A newcomer knows nothing that a member does not, so any live member goes first.
    const auto alive = [&](NodeId node) { return contacts_.answered_at(node) >= asked_at_; };
    return silence >= 2 * timeout && std::ranges::none_of(sample_->nodes, alive);
  }
  return silence >= (is_sure() ? timeout : 2 * timeout);
}

bool Election::is_coordinator_dead() const {
  const NodeId coordinator = hearsay_.head().coordinator.id;
  const auto* member = find_member(hearsay_.record(), coordinator);
  return contacts_.is_gone(coordinator) && member != nullptr && contacts_.is_dead(*member);
}

/// Otherwise this node may be the one that is cut off. One that holds nothing can never tell.
bool Election::is_sure() const {
  if (is_coordinator_dead()) return true;
  // By the ledger: the news that it has been put to work may be what was cut off.
  const auto* self = find_member(hearsay_.record(), context_.self());
  if (is_joining() || self == nullptr || !self->working()) return false;
  // With no third node to ask, only the ledger can show that this node's own link is sound.
  if (sample_->nodes.empty() && context_.now() < ledger_was_slow_at_ + context_.failure_timeout())
    return false;
  // A coordinator that lacks a majority says how many it has, and keeps the role in a tie.
  const auto& record = hearsay_.record();
  if (!record.has_support()) return contacts_.is_in_touch(*sample_, asked_at_);
  return contacts_.lead(*sample_, asked_at_) > 0 ||
         contacts_.support(*sample_, asked_at_) > record.support();
}

/// Changes the ledger's stamp and nothing else. A live coordinator answers with a new version.
void Election::knock() {
  if (!hearsay_.ledger_stamp() || is_blind_) return wait(tuning::kElectionRound);
  // One knock serves all who are waiting, unless it comes from one who knows nothing of them.
  if (is_knock(*hearsay_.ledger_stamp()) && !hearsay_.is_ledger_behind()) {
    knocked_at_ = context_.now();
    return wait(tuning::kElectionRound);
  }
  stage_ = Stage::kBusy;
  const LedgerEntry entry{fmt::format("knock.{:x}.{}", context_.self(), context_.unique_number()),
                          wire::pack_record(hearsay_.record())};
  const auto swapped = [this](std::optional<LedgerEntry> now) {
    if (now && is_knock(now->stamp)) knocked_at_ = context_.now();
    wait(tuning::kElectionRound);
  };
  context_.world().swap_ledger(*hearsay_.ledger_stamp(), entry, tasks_.guard(swapped));
}

void Election::claim() {
  could_claim_since_ = std::min(could_claim_since_, context_.now());
  if (goes_last_ && is_joining() &&
      !context_.has_passed(could_claim_since_ + 2 * time_for_the_unknown(context_)))
    return wait(tuning::kElectionRound);
  // The coordinator may have left its final status since we looked.
  const bool is_suspended = wire::is_resumable(hearsay_.record()) &&
                            hearsay_.record().term() > context_.config().resumes_term;
  if (is_suspended &&
      std::exchange(rechecked_term_, hearsay_.record().term()) != hearsay_.record().term())
    return wait(0);
  if (!hearsay_.ledger_stamp() || is_blind_) return wait(tuning::kElectionRound);
  stage_ = Stage::kBusy;
  claiming_ = true;
  has_claimed_ = true;
  const wire::Record record = hearsay_.claim();
  BELLOWS_CHECK(record.term() > hearsay_.highest_term());
  const LedgerEntry entry{stamp_of(record), wire::pack_record(record)};
  const auto swapped = [this, record](std::optional<LedgerEntry> now) {
    claiming_ = false;
    if (now && now->stamp == stamp_of(record)) {
      hooks_.won(record);
    }
    wait(now ? 0.02 : tuning::kElectionRound);
  };
  context_.world().swap_ledger(*hearsay_.ledger_stamp(), entry, tasks_.guard(swapped));
}

}  // namespace bellows::protocol
