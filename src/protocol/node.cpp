#include "protocol/node.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/coordinator/coordinator.hpp"
#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/phase_times.hpp"
#include "protocol/member/arrears.hpp"
#include "protocol/member/beacon.hpp"
#include "protocol/member/broadcast.hpp"
#include "protocol/member/election.hpp"
#include "protocol/member/exit.hpp"
#include "protocol/member/findings.hpp"
#include "protocol/member/gather.hpp"
#include "protocol/member/ledger_errands.hpp"
#include "protocol/member/relay.hpp"
#include "protocol/member/speed_test.hpp"
#include "protocol/member/watch.hpp"
#include "protocol/work/save/chapter_fetcher.hpp"
#include "protocol/work/save/inventory_reporter.hpp"
#include "protocol/work/save/requested_writer.hpp"
#include "protocol/work/save/unasked_writer.hpp"
#include "protocol/work/work.hpp"

namespace bellows::protocol {

class Node::Parts {
 public:
  Parts(World& world, NodeConfig config, Legacy earlier)
      : context_(world, std::move(config)),
        copies_(std::move(earlier.copies)),
        brought_edition_(earlier.arrears.edition()) {
    if (brought_edition_ != 0) context_.set_arrears(std::move(earlier.arrears));
    copies_.keep_for_return();
  }

  void receive(const wire::Peer& from, wire::Message message);
  void link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign);
  void chunks_lost(NodeId node) {
    if (work_) work_->chunks_lost(node);
  }
  void demand_release(Seconds within) { exit_.demand_release(within); }
  Seconds advance();
  void report_memory(std::uint64_t bytes) { context_.edit_report().set_memory_bytes(bytes); }
  NodeGauges gauges();
  auto phases() const {
    return describe_phases(context_,
                           coordinator_ ? coordinator_->phase_times() : wire::PhaseTimes());
  }
  wire::Speeds speeds() const {
    return coordinator_ ? coordinator_->speeds().describe() : wire::Speeds();
  }
  std::function<wire::JobSummary()> summary() const {
    return coordinator_ ? coordinator_->summary() : nullptr;
  }
  const Copies& copies() const { return copies_; }
  Legacy legacy() const { return {copies_, context_.arrears()}; }
  const Catalog* catalog() const { return coordinator_ ? &coordinator_->catalog() : nullptr; }

 private:
  void dispatch(const wire::Peer& from, wire::Message message);
  void advance_parts();
  void follow_view();
  void hold_copies();
  void drop_brought_arrears();
  bool is_out_of_touch() const;
  void accuse(const wire::Suspicion& suspicion);
  void seek_coordinator();
  void begin_term(wire::Record record, const wire::Succession* succession);
  bool turn_away_if_departed(const wire::Peer& from);
  bool has_namesake(const wire::Join& join) const;

  Context context_;
  Contacts contacts_{context_};
  Broadcast broadcast_{context_};
  Arrears arrears_{context_};
  Gather gather_{context_};
  Relay relay_{context_};
  Watch watch_{context_, contacts_, [this](const auto& suspicion) { accuse(suspicion); }};
  SpeedTest speed_test_{context_, contacts_};
  Findings findings_{context_};
  Copies copies_;
  std::uint64_t brought_edition_;  ///< Of the arrears that came with them.
  ChapterFetcher chapter_fetcher_{
      context_, copies_, [this](std::uint64_t last) {
        const auto chain = coordinator_ ? coordinator_->chapters().find(last) : nullptr;
        return chain ? chain : copies_.chapters(last);
      }};
  Briefed briefed_{context_};
  LedgerErrands ledger_errands_{context_};
  InventoryReporter inventory_reporter_{context_, copies_};
  AuditSamples::Kept audit_sample_;
  Fingerprints::Kept fingerprints_;
  DiskWork::Checkpoint checkpoint_;
  Exit exit_{context_, [this] { return copies_.inventory(); }};
  Beacon beacon_{context_, [this] { return copies_.inventory(); }};
  RequestedWriter requested_writer_{context_, copies_};
  UnaskedWriter unasked_writer_{context_, copies_};
  std::optional<Work> work_;
  std::optional<Election> election_;
  std::optional<Coordinator> coordinator_;
  std::shared_ptr<const View> followed_;
  bool has_given_way_ = false;  ///< As a coordinator that could not resume the job.
};

void Node::Parts::receive(const wire::Peer& from, wire::Message message) {
  if (context_.has_stopped() || from.id == context_.self()) return;
  contacts_.note_running();
  if (!from.address.empty()) contacts_.heard(from.id);
  const bool asks_to_join = message.has_join() && !message.join().offers_copies();
  const bool expects_answer = message.has_order() || message.has_tally() || asks_to_join ||
                              message.has_suspicion() || message.has_ack();
  // Its probes are answered even so: a ledger that went back may have made it the coordinator.
  const bool is_turned_away = expects_answer && turn_away_if_departed(from);
  if (!context_.post().admit(from, message) || is_turned_away) return;
  if (!message.has_fragment()) return dispatch(from, std::move(message));
  if (auto whole = context_.post().assemble(from, message.fragment()))
    receive(from, std::move(*whole));
}

void Node::Parts::dispatch(const wire::Peer& from, wire::Message message) {
  using Kind = wire::Message;
  const bool is_bulk = message.lane() == static_cast<std::uint32_t>(wire::Lane::kBulk);
  const wire::Lane lane = is_bulk ? wire::Lane::kBulk : wire::Lane::kControl;
  switch (message.kind_case()) {
    case Kind::kNews:
      broadcast_.receive(from, message.news());
      return follow_view();
    case Kind::kOrder:
      return broadcast_.receive(std::move(*message.mutable_order()));
    case Kind::kArrears:
      arrears_.receive(std::move(*message.mutable_arrears()));
      if (coordinator_) coordinator_->look_again();
      return;
    case Kind::kArrearsWanted:
      if (context_.has_view() && context_.view().member(from.id) != nullptr) arrears_.send_to(from);
      return;
    case Kind::kChaptersWanted:
      return chapter_fetcher_.answer(from.id, lane, message.chapters_wanted());
    case Kind::kChapters:
      if (is_bulk) return chapter_fetcher_.receive(from.id, message.chapters());
      if (coordinator_) coordinator_->receive(from, message);
      return;
    case Kind::kBriefing:
      if (!message.briefing().is_answer()) return briefed_.receive(from, message.briefing());
      if (coordinator_) coordinator_->receive(from, message);
      return;
    case Kind::kLedgerCall:
      if (!message.ledger_call().is_answer())
        return ledger_errands_.receive(from, message.ledger_call());
      if (coordinator_) coordinator_->receive(from, message);
      return;
    case Kind::kSignature:
      return broadcast_.signed_by(from.id);
    case Kind::kBehind:
      return broadcast_.tell(from);
    case Kind::kDismissal:
      return exit_.receive(message.dismissal());
    case Kind::kTally:
      return gather_.receive(from.id, std::move(*message.mutable_tally()));
    case Kind::kReports:
      return relay_.receive(std::move(*message.mutable_reports()));
    case Kind::kPing:
      return contacts_.pong(from, coordinator_.has_value(), &message.ping());
    case Kind::kPong:
      contacts_.heard_pong(from.id, message.pong());
      if (coordinator_) coordinator_->hear_answer(from);
      return;
    case Kind::kEcho:
      return speed_test_.receive(from, std::move(*message.mutable_echo()));
    case Kind::kTiming:
      return speed_test_.receive(from.id, message.timing());
    case Kind::kRefusal:
      if (!context_.has_view()) context_.stop(Outcome::Kind::kFailed, message.refusal().why());
      return;
    case Kind::kSuccession:
      return begin_term(message.succession().record(), &message.succession());
    case Kind::kJoin:
      if (!coordinator_ || has_namesake(message.join()))
        contacts_.pong(from, coordinator_.has_value());
      [[fallthrough]];
    case Kind::kSuspicion:
    case Kind::kRequest:
      if (coordinator_) return coordinator_->receive(from, message);
      if (message.has_request()) ask_to_retry(context_, from, message.request());
      return;
    default:
      if (work_ && message.era() == work_->era()) work_->receive(from, std::move(message));
  }
}

/// A node that comes back after it was counted as lost learns so from the first that it talks to.
bool Node::Parts::turn_away_if_departed(const wire::Peer& from) {
  if (!context_.has_view() || context_.view().member(from.id) != nullptr) return false;
  const bool has_departed = why_departed(context_.record(), from.id).has_value();
  if (has_departed) broadcast_.dismiss(from);
  return has_departed;
}

/// That may be its old self, whose death it can vouch for once it has read the record.
bool Node::Parts::has_namesake(const wire::Join& join) const {
  if (join.offers_copies() || !context_.has_view()) return false;
  const auto* member = member_named(context_.record(), join.info().name());
  return member != nullptr && member->info().id() != join.info().id();
}

void Node::Parts::link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign) {
  context_.post().link_failed(node, lane, sign);
  if (sign != wire::Suspicion::GONE) return;
  contacts_.found_gone(node);
  watch_.found_gone(node);
  if (coordinator_) coordinator_->look_again();
}

void Node::Parts::accuse(const wire::Suspicion& suspicion) {
  if (coordinator_) return coordinator_->suspect(context_.self(), suspicion);
  const NodeId coordinator = context_.record().coordinator();
  if (coordinator == context_.self()) return;
  wire::Message message;
  *message.mutable_suspicion() = suspicion;
  context_.send_once(peer_of(*context_.view().member(coordinator)), message);
}

void Node::Parts::follow_view() {
  if (followed_ == context_.shared_view()) return;
  const auto previous = std::exchange(followed_, context_.shared_view());
  const auto& record = context_.record();
  if (has_ended(record) || context_.view().member(context_.self()) == nullptr) {
    const auto* self = previous ? previous->member(context_.self()) : nullptr;
    if (self != nullptr && is_wanted_back(previous->record(), *self))
      demand_release(self->deadline() - context_.job_time());
    return exit_.leave(record);
  }
  if (!exit_.is_taken_back()) return;
  if (!previous || previous->record().term() != record.term()) election_.reset();
  if (!work_ || work_->era() != record.era())
    work_.emplace(context_, copies_, checkpoint_, audit_sample_, fingerprints_);
  contacts_.forget_strangers();
  briefed_.view_changed();
  gather_.view_changed();
  watch_.view_changed();
}

void Node::Parts::begin_term(wire::Record record, const wire::Succession* succession) {
  if (coordinator_ || (context_.has_view() && !is_newer(record, context_.record()))) return;
  // Without its predecessor's chapters it could not go on, and so it recovers.
  const auto chapters = succession != nullptr ? briefed_.inheritance(*succession) : std::nullopt;
  coordinator_.emplace(context_, Coordinator::Tree{contacts_, broadcast_, gather_, relay_},
                       std::move(record), chapters ? succession : nullptr);
  coordinator_->take_chapters(chapters.value_or(ChapterStore()),
                              [this](std::uint64_t last) { return copies_.chapters(last); });
  context_.again();
}

void Node::Parts::seek_coordinator() {
  const bool is_in_doubt = !context_.has_view() || watch_.sees_trouble() ||
                           watch_.misses_coordinator() || speed_test_.has_coordinator_confessed() ||
                           context_.record().coordinator() == context_.self();
  // One that is claiming the role must hear whether it has it.
  if (coordinator_ || (!is_in_doubt && !(election_ && election_->is_claiming()))) {
    return election_.reset();
  }
  if (!election_) {
    election_.emplace(context_, contacts_,
                      Election::Hooks{[this](const auto& record) { exit_.leave(record); },
                                      [this](auto record) { broadcast_.adopt(std::move(record)); },
                                      [this](auto record) { begin_term(std::move(record), {}); }});
    if (has_given_way_) election_->let_others_go_first();
  }
  election_->advance();
}

void Node::Parts::hold_copies() {
  coordinator_.reset();
  election_.reset();
  if (work_) {
    work_.reset();
    speed_test_.end();
    copies_.keep_for_return();
  }
  exit_.hold_copies([this](auto record) { broadcast_.adopt(std::move(record)); });
}

/// A recovery hears only of the copies of working members that it can reach.
bool Node::Parts::is_out_of_touch() const {
  if (election_ || exit_.is_holding() || !context_.has_view() || broadcast_.is_adrift() ||
      watch_.misses_parent())
    return true;
  return is_taking_stock(context_.record()) && !context_.view().is_working(context_.self());
}

/// Once the job has chosen its save without them.
void Node::Parts::drop_brought_arrears() {
  if (brought_edition_ == 0 || !context_.has_view() || !context_.record().has_restore()) return;
  if (std::exchange(brought_edition_, 0) == context_.arrears().edition() &&
      !context_.view().is_working(context_.self()))
    context_.clear_arrears();
}

void Node::Parts::advance_parts() {
  follow_view();
  drop_brought_arrears();
  if (coordinator_ && coordinator_->is_in_touch()) broadcast_.anchor();
  beacon_.advance(is_out_of_touch());
  requested_writer_.advance(beacon_.is_in_folder() ||
                            (context_.has_view() && context_.record().awaits_holders()));
  unasked_writer_.advance(exit_.is_told_to_end() && context_.has_view() && !coordinator_ &&
                          !exit_.is_holding() && is_out_of_touch());
  if (exit_.is_holding()) return hold_copies();
  exit_.advance(coordinator_ && !coordinator_->cannot_resume(),
                election_ && election_->is_awaited());
  exit_.hold_deadline();
  if (context_.has_stopped()) return;
  context_.watch_calls();
  if (context_.has_view()) {
    if (auto tally = work_->advance()) gather_.set_own(std::move(*tally));
    chapter_fetcher_.advance();
    gather_.advance();
    const auto awaits = [this](Cut cut) { return work_->awaits_copies(cut); };
    if (auto inventory = inventory_reporter_.advance(awaits)) relay_.queue(std::move(*inventory));
    relay_.advance();
    findings_.advance();
    watch_.advance();
    speed_test_.advance();
    broadcast_.advance();
    arrears_.advance();
  }
  if (coordinator_) {
    const auto is_deposed = [&] {
      return coordinator_->is_over() ||
             (context_.has_view() && context_.record().term() > coordinator_->term());
    };
    if (!is_deposed()) coordinator_->advance();
    has_given_way_ = has_given_way_ || coordinator_->blocks_resume();
    if (is_deposed() || coordinator_->blocks_resume()) coordinator_.reset();
  }
  seek_coordinator();
  context_.due(context_.post().advance());
}

Seconds Node::Parts::advance() {
  contacts_.note_running();
  Seconds alarm = kNever;
  do {
    context_.take_alarm();
    if (!context_.has_stopped()) advance_parts();
    alarm = context_.take_alarm();
  } while (alarm == -kNever);
  return std::min(alarm, context_.now() + context_.heartbeat_interval());
}

NodeGauges Node::Parts::gauges() {
  NodeGauges gauges;
  if (work_) work_->fill(gauges);
  gauges.coordinating = coordinator_.has_value();
  gauges.save_age_s = save_age(context_, context_.order());
  gauges.sent = context_.sent();
  return gauges;
}

Node::Node(World& world, NodeConfig config, Legacy earlier)
    : parts_(std::make_unique<Parts>(world, std::move(config), std::move(earlier))) {}

Node::~Node() = default;

void Node::receive(const wire::Peer& from, wire::Message message) {
  parts_->receive(from, std::move(message));
}

void Node::link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign) {
  parts_->link_failed(node, lane, sign);
}

void Node::chunks_lost(NodeId node) {
  parts_->chunks_lost(node);
}

void Node::demand_release(Seconds within) {
  parts_->demand_release(within);
}

Seconds Node::advance() {
  return parts_->advance();
}

void Node::report_memory(std::uint64_t resident_bytes) {
  parts_->report_memory(resident_bytes);
}

std::vector<wire::PhaseStatus> Node::phases() const {
  return parts_->phases();
}

wire::Speeds Node::speeds() const {
  return parts_->speeds();
}

std::function<wire::JobSummary()> Node::summary() const {
  return parts_->summary();
}

NodeGauges Node::gauges() const {
  return parts_->gauges();
}

const Catalog* Node::catalog() const {
  return parts_->catalog();
}

Node::Legacy Node::legacy() const {
  return parts_->legacy();
}

const Copies& Node::copies() const {
  return parts_->copies();
}

}  // namespace bellows::protocol
