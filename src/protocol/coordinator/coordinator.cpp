#include "protocol/coordinator/coordinator.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/state/succession.hpp"
#include "protocol/coordinator/status.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

/// What holds from one era to the next.
wire::Order carried_over(const wire::Order& order) {
  wire::Order next;
  next.set_term(order.term());
  next.set_serial(order.serial());
  next.set_step_s(order.step_s());
  next.set_link_bytes_per_s(order.link_bytes_per_s());
  next.set_is_never_open(order.is_never_open());
  next.set_checkpoint_due(order.checkpoint_due());
  next.set_checkpointed_at(order.checkpointed_at());
  next.set_checkpoint_s(order.checkpoint_s());
  if (order.has_snapshot_step()) next.set_snapshot_step(order.snapshot_step());
  next.set_snapshot_amendments(order.snapshot_amendments());
  *next.mutable_owed_snapshots() = order.owed_snapshots();
  next.mutable_owed_snapshots()->MergeFrom(order.snapshots());
  next.set_saved_step(order.saved_step());
  if (order.has_exposed_after()) next.set_exposed_after(order.exposed_after());
  *next.mutable_first_run() = first_run_of(order);
  next.set_checkpoint_step(order.checkpoint_step());
  next.set_checkpoint_was_lost(order.checkpoint_was_lost());
  if (order.has_checkpoint()) {
    *next.mutable_checkpoint() = order.checkpoint();
    next.mutable_checkpoint()->set_is_carried_over(true);
    if (goal_for(order, cut_of(order.checkpoint())) != nullptr)
      next.mutable_checkpoint()->set_keepers_stay(true);
  }
  return next;
}

/// A node that does no work is sent none, so any that it has are out of date. And a predecessor
/// that hands over puts all its events in the record.
const wire::Arrears& arrears_to_begin_with(const Context& context, const wire::Record& record,
                                           bool is_handed_over) {
  const bool are_of_use = !is_handed_over && find_member(record, context.self())->working();
  return are_of_use ? context.arrears() : wire::Arrears::default_instance();
}

}  // namespace

Coordinator::Coordinator(Context& context, Tree tree, wire::Record record,
                         const wire::Succession* succession)
    : context_(context),
      tree_(tree),
      inherits_order_(succession != nullptr),
      state_(context, record,
             succession != nullptr ? inherited_order(*succession) : carried_over(context.order()),
             arrears_to_begin_with(context, record, inherits_order_),
             {[this](const auto& written) { committed(written); },
              [this](auto written) { publish(std::move(written)); }}),
      survey_(state_),
      stepper_(state_),
      saver_(state_, survey_, checkpointer_),
      ending_(state_, checkpointer_, saver_, disputes_),
      resizer_(state_, survey_),
      deadline_(state_, survey_),
      demands_(state_, survey_, resizer_, deadline_),
      recovery_(state_, survey_, holders_, checkpointer_),
      last_copy_(state_, survey_, tree.contacts, recovery_),
      releaser_(state_, tree.contacts, saver_, checkpointer_, recovery_, last_copy_),
      detector_(state_, tree.contacts, recovery_, last_copy_),
      client_requests_({state_, tree.contacts, survey_, detector_, recovery_, resizer_.planning(),
                        demands_, checkpointer_}) {
  state_.answers = [this](NodeId node) {
    // The ping that it answered in order to join does not count.
    const Seconds age = context_.job_time() - state_.member(node)->joined_at();
    if (context_.now() - tree_.contacts.answered_at(node) <=
        std::min(tuning::kLinkTrial, age - tuning::kProbeInterval))
      return true;
    tree_.contacts.ping(peer_of(*state_.member(node)));
    return false;
  };
  if (succession != nullptr) {
    inherit(state_, *succession);
    saver_.schedule().inherit(succession->timers());
    lateness_.inherit(succession->timers());
    trials_.inherit(succession->timers());
  }
  if (!inherits_order_) state_.broken_off_at = context.order().open_until();
  checkpointer_.inherit();
  snapshotter_.inherit();
  auto event = state_.event_log.event("coordinator");
  event.set_node(context.config().info.name());
  state_.event_log.log(std::move(event));
  saver_.inherit();
  if (!inherits_order_) return;
  // A member's claim is made from this record, so it may have no more than the ledger takes.
  record.clear_events();
  state_.event_log.entrust(record, tuning::kOutputInLedgerBytes);
  publish(std::move(record));  // Supersteps do not wait for the history.
}

void Coordinator::take_chapters(ChapterStore inherited,
                                std::function<grid::Chapters(std::uint64_t)> own) {
  state_.chapters = std::move(inherited);
  state_.own_chapters = std::move(own);
}

bool Coordinator::is_over() const {
  return role_ == Role::kOver || state_.record_writer.is_deposed() || state_.event_log.is_deposed();
}

bool Coordinator::may_change_record() const {
  return role_ <= Role::kActive && !has_ended(state_.draft());
}

bool Coordinator::awaits_handover() const {
  return role_ == Role::kHandingOver && state_.record_writer.is_ledger_away() &&
         state_.has_cursor();
}

bool Coordinator::cannot_resume() const {
  return role_ == Role::kOpening && state_.event_log.has_tried_to_open() &&
         !state_.event_log.is_open() && context_.config().resumes_term > 0 &&
         !context_.has_view() && state_.draft().state() == wire::STARTING;
}

bool Coordinator::blocks_resume() const {
  return cannot_resume() && state_.draft().members_size() > 1 &&
         context_.has_passed(opened_at_ + context_.failure_timeout());
}

void Coordinator::begin_term() {
  role_ = Role::kActive;
  const auto& history = state_.event_log.inherited();
  if (!inherits_order_ && !context_.has_heard_job_time()) state_.changes.await_by_own_clock();
  state_.record_writer.reconcile(history);
  demands_.recall(state_.event_log.loose_ends().receipts);
  recovery_.learn_saved_step(inherits_order_);
  if (inherits_order_) return;
  auto& order = state_.edit_order();
  order.set_checkpoint_step(std::max(order.checkpoint_step(), history.checkpoint));
  state_.changes.touch();  // A job that has ended is wound up by this version.
  if (state_.member(context_.self())->joined_at() == 0)
    state_.changes.admit(context_.config().info, 0);
  if (context_.has_view()) state_.changes.bypass(context_.record().coordinator());
  recovery_.count_setback(context_.has_view() ? context_.record().coordinator() : 0);
  recovery_.begin("the coordinator was lost");
  for (const auto& member : state_.draft().members()) {
    if (tree_.contacts.is_gone(member.info().id())) detector_.probe(member.info().id());
  }
}

// ---- The record's way from the ledger to the nodes.

void Coordinator::committed(const wire::Record& record) {
  state_.needs_review = true;  // A commit may be waiting for its turn.
  if (record.coordinator() != context_.self()) role_ = Role::kHandedOver;
  if (!has_ended(record)) return;
  auto status = describe_job(state_, survey_, View(record), true);
  for (const auto& event : record.events()) {
    status.set_closing_version(std::max(status.closing_version(), event.version()));
  }
  state_.event_log.also([status](auto& writer) { writer.write_final_status(status); });
}

void Coordinator::hand_over(wire::Record record) {
  BELLOWS_CHECK(role_ == Role::kHandedOver && record.term() > term());
  const auto successor = peer_of(*find_member(record, record.coordinator()));
  wire::Message message;
  *message.mutable_succession() = bequeath(state_, std::move(record));
  // One that takes stock fetches those that it needs.
  if (message.succession().record().has_restore())
    *message.mutable_succession()->mutable_chapters() = briefing_.rest_for(successor.id);
  auto& timers = *message.mutable_succession()->mutable_timers();
  saver_.schedule().bequeath(timers);
  lateness_.bequeath(timers);
  trials_.bequeath(timers);
  context_.send(successor, wire::Lane::kControl, std::move(message));
  role_ = Role::kOver;
}

void Coordinator::publish(wire::Record record) {
  if (record.coordinator() != context_.self()) return hand_over(std::move(record));
  if (record.era() != state_.order().era()) {
    state_.broken_off_at = std::max(state_.broken_off_at, state_.order().open_until());
    checkpointer_.new_era();
    snapshotter_.new_era();
    saver_.new_era();
    stepper_.new_era();
    state_.edit_order() = carried_over(state_.order());
    state_.edit_order().set_era(record.era());
  }
  has_published_ = true;
  state_.needs_review = true;
  tree_.broadcast.adopt(std::move(record));
  state_.forget_old_reports();
}

// ---- What comes in.

void Coordinator::receive(const wire::Peer& from, const wire::Message& message) {
  // First, since a node that was restarted needs the name of its old self.
  for (const NodeId node : message.join().dead()) {
    if (role_ == Role::kActive && may_change_record()) detector_.hear_of_death(node);
  }
  if (message.has_join() && may_change_record()) client_requests_.receive(from, message.join());
  if (message.has_suspicion()) suspect(from.id, message.suspicion());
  if (message.has_briefing() && message.briefing().term() == term()) briefing_.hear_answer(from.id);
  if (message.has_ledger_call()) state_.record_writer.hear_answer(from.id, message.ledger_call());
  if (message.has_chapters()) state_.chapters.add(grid::chapters_in(message.chapters()));
  if (message.has_briefing() || message.has_chapters()) look_again();
  if (!message.has_request()) return;
  // After a pause it takes a moment to learn whether another has taken over.
  const Seconds woke_at = tree_.contacts.running_since();
  const bool has_just_woken = message.request().has_status() && woke_at > opened_at_ &&
                              context_.now() < woke_at + tuning::kProbePatience;
  if (!has_published_ || role_ >= Role::kHandedOver || has_just_woken) {
    ask_to_retry(context_, from, message.request());
  } else {
    client_requests_.receive(from, message.request(), may_change_record());
  }
}

void Coordinator::hear_answer(const wire::Peer& from) {
  if (may_change_record()) client_requests_.hear_answer(from);
  look_again();
}

void Coordinator::suspect(NodeId accuser, const wire::Suspicion& suspicion) {
  detector_.receive(accuser, suspicion);
  state_.needs_review = true;
  context_.again();
}

void Coordinator::read_reports() {
  for (auto& [node, report] : tree_.relay.take_reports()) {
    if (context_.view().member(node) == nullptr) continue;
    if (report.has_costs()) survey_.observe(node, report.costs());
    report.clear_costs();
    const bool is_current = report.era() == state_.draft().era() && may_change_record();
    if (is_current && !report.crawl().empty()) detector_.retire_crawler(node, report.crawl());
    if (report.has_difference() && may_change_record()) disputes_.note(node, report.difference());
    // Too late to abort: the tile is about to be, or is already, the real one.
    const auto& seeding =
        report.seedings().empty() ? wire::Seeding::default_instance() : report.seedings(0);
    if (is_current && !seeding.mismatch().empty() && seeding.committed()) {
      state_.event_log.warn("rolling back, because " + seeding.mismatch());
      recovery_.begin(seeding.mismatch());
    }
    state_.file(std::move(report));
    review_soon();
  }
  for (const auto& [node, inventory] : tree_.relay.take_inventories()) {
    if (context_.view().member(node) == nullptr) continue;
    state_.catalog.hear(inventory);
    if (state_.order().release_by() > 0) review_soon();
  }
}

void Coordinator::review_soon() {
  next_review_ = std::min(next_review_,
                          reviewed_at_ + tuning::kReportGapForEach * state_.draft().members_size());
}

// ---- Acting.

void Coordinator::advance() {
  if (role_ == Role::kOpening && state_.event_log.has_tried_to_open() && !cannot_resume())
    begin_term();
  if (is_over()) return;
  if (has_published_ && role_ < Role::kHandedOver) {
    const auto& record = context_.record();
    state_.total = tree_.gather.total();
    state_.note_commit();
    if (state_.total != nullptr && state_.total->shape() != state_.order().shape()) {
      state_.edit_order().set_shape(state_.total->shape());
      state_.needs_review = true;
    }
    read_reports();
    if (state_.draft().era() == record.era() && !has_ended(state_.draft())) step();
    if (role_ == Role::kActive && may_change_record()) review();
    if (awaits_handover()) review_while_handing_over();
    state_.safekeeping.advance();
    if (auto order = state_.take_edited_order()) tree_.broadcast.adopt(std::move(*order));
    state_.total = nullptr;
  }
  if (role_ != Role::kOpening) state_.record_writer.advance();
  state_.event_log.advance();
}

/// All that is on the path from one superstep to the next.
void Coordinator::step() {
  const bool is_restoring = !state_.order().has_cursor();
  const auto needs_every_boundary = [this] {
    return checkpointer_.needs_every_boundary() || recovery_.is_wary();
  };
  if (stepper_.have_owners_diverged() && may_change_record()) {
    const std::string why = "its loop decided differently on two nodes";
    state_.event_log.warn("rolling back, because " + why);
    return recovery_.begin(why);
  }
  if (stepper_.cut_short(needs_every_boundary())) {
    saver_.withdraw_beyond_horizon();
    state_.needs_review = true;
  }
  if (stepper_.pass_barrier(resizer_.pace().boundary_not_before()) && stepper_.has_decided()) {
    if (is_restoring && may_change_record()) {
      BELLOWS_CHECK(state_.stage() == Stage::kRestoring);
      recovery_.restored();
      stepper_.end_restoring();
      resizer_.planning().recovered();
      if (context_.record().restore().source() == wire::Restore::MEMORY) {
        saver_.keep_restored(*state_.next_cursor);
      }
    } else if (!is_restoring) {
      stepper_.end_step();
      survey_.step_ended(state_.total->step());
    }
    state_.needs_review = true;
  }
  if (state_.next_cursor) {
    if (!is_restoring && (may_change_record() || awaits_handover()) &&
        checkpointer_.is_wanted_at_boundary())
      saver_.review_at_boundary();
    const bool suspends =
        context_.record().suspending() && !checkpointer_.awaits_end_of_iteration();
    const bool is_held = !is_restoring && !state_.next_cursor->finished() &&
                         (suspends || resizer_.pace().holds_the_job() ||
                          recovery_.holds_the_job() || state_.event_log.holds_the_job() ||
                          snapshotter_.holds_the_job() || saver_.holds_the_job());
    if (!is_held) {
      // Nodes repair only once they have a cursor, so an era's first is issued all the same.
      if (!state_.next_cursor->finished() && recovery_.holds_the_job()) stepper_.hold();
      stepper_.start_step(needs_every_boundary() || resizer_.pace().is_drain_busy());
      snapshotter_.begin();
      if (may_change_record()) disputes_.compare_with_first_run();
    }
  }
  if (!recovery_.is_wary()) stepper_.let_go();
  if (!state_.has_cursor()) return;
  saver_.follow();
  survey_.advance();
}

/// The rest looks at every member, so it is done only when something has changed, or time passed.
void Coordinator::review() {
  if (!std::exchange(state_.needs_review, false) && !context_.due(next_review_)) return;
  reviewed_at_ = context_.now();
  trials_.review();
  detector_.review();
  recovery_.review([this](Seconds by) { return disputes_.ask_leave_to_halt(by); });
  if (may_change_record()) triage_.review();
  if (may_change_record() && state_.has_cursor()) review_disk_work();
  if (may_change_record() && state_.is_stranded()) write_save_while_stranded();
  if (may_change_record()) {
    demands_.review();
    releaser_.review();
    deadline_.review(!resizer_.planning().has_settled());
    hand_over_if_due();
  }
  if (may_change_record() && state_.has_cursor()) disputes_.review();
  if (may_change_record()) review_stage();
  next_review_ =
      context_.after(has_business() ? tuning::kBusyReview : context_.heartbeat_interval());
}

void Coordinator::review_stage() {
  switch (state_.stage()) {
    case Stage::kRunning:
      resizer_.review();
      if (!disputes_.holds_the_end()) ending_.review();
      return saver_.review();
    case Stage::kWritingSave:
      return saver_.review();
    case Stage::kTakingStock:  // These two are the recovery's.
    case Stage::kRestoring:
    case Stage::kEnded:
      return;
  }
}

/// The successor may be a long time in coming, and saves and checkpoints need no ledger.
void Coordinator::review_while_handing_over() {
  if (!std::exchange(state_.needs_review, false) && !context_.due(next_review_)) return;
  review_disk_work();
  releaser_.prepare_last_resort();
  deadline_.review(false);
  saver_.review();
  next_review_ = context_.after(tuning::kBusyReview);
}

void Coordinator::review_disk_work() {
  const auto [replay, suspension] = snapshotter_.review();
  checkpointer_.review();
  if (resizer_.needs_save_on_disk()) checkpointer_.write_kept(state_.last_moments());
  lateness_.review();
  if (state_.is_write_only() || !may_change_record()) return;
  if (!suspension.empty()) return recovery_.stop_for_disk(suspension);
  if (const std::string& refusal = state_.event_log.files().refusal(); !refusal.empty())
    return recovery_.stop(make_stop(wire::FAILED, wire::FAULT, refusal));
  if (replay.empty()) return;
  state_.event_log.warn(replay);
  recovery_.begin(replay);
}

/// The wait may be long, with one copy of some tiles. And leavers go by their own clocks meanwhile,
/// which they can do only if the disk has every save that they hold.
void Coordinator::write_save_while_stranded() {
  saver_.withdraw_new_cuts();
  checkpointer_.review();
  if (!state_.is_kept_on_disk()) checkpointer_.write_kept(tuning::kExitMargin);
}

bool Coordinator::has_business() const {
  const auto is_in_transit = [](const auto& member) {
    return !member.working() || member.has_deadline();
  };
  return state_.stage() != Stage::kRunning || !detector_.is_idle() ||
         !state_.draft().resizes().empty() || state_.is_ending() ||
         !overdue_retirements(state_).empty() || has_open_dispute(state_.draft()) ||
         std::ranges::any_of(state_.draft().members(), is_in_transit);
}

/// A successor that holds nothing can join a recovery's barrier only while it takes stock.
bool Coordinator::is_time_to_hand_over() const {
  const auto& record = state_.draft();
  const auto& self = *find_member(record, context_.self());
  if (must_yield(state_) && is_at_a_standstill(state_))
    return !record.has_restore() || state_.has_cursor();
  if (!self.has_deadline() && !must_yield(state_)) return false;
  // Snapshots that this node cannot finish would hold the job at their boundary for good.
  const bool can_leave_boundary =
      !state_.next_cursor || (must_yield(state_) && snapshotter_.holds_the_job());
  const bool is_steady =
      state_.has_cursor() && !state_.is_ending() && can_leave_boundary && state_.has_switched();
  if (!self.working()) return is_steady || !record.has_restore();
  return is_steady && context_.has_passed(demands_.last_made_at() + tuning::kDemandsSettle);
}

/// This node goes on stepping the job until the ledger has the successor's name.
void Coordinator::hand_over_if_due() {
  if (!state_.record_writer.has_published_all() || !detector_.is_idle_but_for_newcomers() ||
      !is_time_to_hand_over())
    return;
  const auto* successor = choose_successor(state_);
  if (successor == nullptr) return;
  // It may have died unnoticed, and the job would then have to elect another.
  const NodeId id = successor->info().id();
  if (context_.now() > tree_.contacts.answered_at(id) + tuning::kProbePatience)
    return detector_.probe(id);
  if (state_.draft().has_restore() && !briefing_.prepare(id)) return;
  state_.changes.name_successor(id);
  role_ = Role::kHandingOver;
}

}  // namespace bellows::protocol
