#include "protocol/coordinator/writing/checkpointer.hpp"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "base/hash.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/coordinator/writing/tuning.hpp"
#include "protocol/core/deposits.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/snapshot/snapshots.hpp"
#include "wire/trail.pb.h"

namespace bellows::protocol {
namespace {

enum class AuditSamples : std::uint8_t { kNotInTheWay, kDropped, kToBeJudged };

/// A job that has had only one node could finish with no second opinion, so that node's audit
/// samples are not worth its work. They go once no older checkpoint can. So does a host's.
AuditSamples drop_audit_samples(const std::shared_ptr<store::Disk>& disk, std::uint32_t amendments,
                                bool has_been_alone) {
  if (store::Checkpoints(disk).list().manifests.size() > 1) return AuditSamples::kNotInTheWay;
  auto result = AuditSamples::kNotInTheWay;
  for (const auto& audit_sample : list_deposits(*disk, amendments).audit_samples) {
    const bool goes = has_been_alone || audit_sample.is_of_host();
    if (goes) disk->remove(audit_sample.path);
    result = std::max(result, goes ? AuditSamples::kDropped : AuditSamples::kToBeJudged);
  }
  return result;
}

bool works(const CoordinatorState& state, NodeId node) {
  const auto* member = state.member(node);
  return member != nullptr && member->working() && !state.silent.contains(node);
}

/// They may be waiting for this very checkpoint, which matters more than what can be exported.
bool have_leavers_time_to_spare(const CoordinatorState& state) {
  const Seconds needed = tuning::kTimeLeftForAudits * release_within(state.context.settings()) +
                         state.order().checkpoint_s() + state.order().step_s();
  return std::ranges::none_of(state.draft().members(), [&](const wire::Member& member) {
    return member.working() && member.has_deadline() &&
           member.deadline() < state.context.job_time() + needed;
  });
}

/// Who is to write each tile of the kept save: its owner, or else another holder.
std::optional<wire::Layout> writers_of_kept(const CoordinatorState& state,
                                            const wire::Layout& owners) {
  wire::Layout writers;
  std::map<NodeId, std::uint32_t> places;
  const auto all_holders = state.catalog.holders(kept_cut(state));
  for (TileId tile = 0; tile < state.context.tile_count(); ++tile) {
    NodeId writer = owner_of(owners, tile);
    const auto& holders = all_holders[tile];
    if (!works(state, writer) || std::ranges::count(holders, writer) == 0) {
      const auto other = std::ranges::find_if(holders, [&](NodeId it) { return works(state, it); });
      if (other == holders.end()) return std::nullopt;
      writer = *other;
    }
    // Where one copy is damaged more may be, and each attempt would find only the next.
    if (state.has_flawed_save() && writer == state.flaw.node()) {
      const auto other = std::ranges::find_if(
          holders, [&](NodeId it) { return it != writer && works(state, it); });
      if (other != holders.end()) writer = *other;
    }
    const auto [place, is_new] = places.try_emplace(writer, writers.nodes_size());
    if (is_new) writers.add_nodes(writer);
    writers.add_owners(place->second);
  }
  return writers;
}

/// If all nodes are lost, those who resume the job then have a second opinion on them all the same.
/// But the globals may be a wrong newcomer's, which a rollback has undone or is about to.
void note_first_run(const CoordinatorState& state, wire::Manifest& manifest) {
  if (!state.draft().disputes().empty()) return;
  const auto& cursor = state.order().cursor();
  // The job may be stopping half-way through a replay.
  wire::FirstRun run = state.order().first_run();
  if (cursor.step() >= run.step()) {
    run.set_from(manifest.cursor().step());
    run.set_step(cursor.step());
    run.set_globals_hash(hash_bytes(cursor.globals()));
  }
  if (run.step() > manifest.cursor().step()) *manifest.mutable_first_run() = run;
}

/// No resume makes them again, and a backup may have missed both their parts and their events.
void note_unfinished_snapshots(const CoordinatorState& state, Step step, wire::Manifest& manifest) {
  const store::Snapshots snapshots(state.context.config().job_disk);
  for (const auto& making : state.order().snapshots()) {
    const std::string file = snapshots.path(making.snapshot(), making.step());
    const auto is_it = [&](const auto& noted) { return noted.file() == file; };
    if (making.step() >= step || std::ranges::any_of(manifest.unfinished_snapshots(), is_it))
      continue;
    auto& noted = *manifest.add_unfinished_snapshots();
    noted.set_step(making.step());
    noted.set_file(file);
  }
}

/// Whether any so far has had several supersteps. A new coordinator has seen none of them.
bool has_had_long_iterations(const wire::Cursor& cursor) {
  wire::Trail trail;
  return cursor.inside_iteration() ||
         (trail.ParseFromString(cursor.trail()) && trail.iteration() < cursor.step());
}

}  // namespace

Checkpointer::Attempt::Attempt(CoordinatorState& state, const wire::Writing& order)
    : manifest(manifest_of(state.context, order)),
      parts(state, order.name()),
      began_at(order.began_at()) {
  note_unfinished_snapshots(state, order.step(), manifest);
}

// ---- Beginning one.

void Checkpointer::request(Done done, bool between_iterations) {
  (between_iterations ? exports_ : waiting_).push_back(std::move(done));
  state_.needs_review = true;
  state_.context.again();
}

void Checkpointer::request_last(Step least, Done done) {
  const auto& order = state_.order().checkpoint();
  last_requested_at_ = state_.context.now();
  if (std::exchange(reported_last_in_, std::nullopt) == state_.draft().era() &&
      last_published() >= least) {
    state_.event_log.after_writing(true, [step = last_published(), done] { done(step, ""); });
  } else if (attempt_ && order.is_last() && order.is_carried_over() && order.step() >= least &&
             !is_left_behind()) {
    attempt_->waiting.push_back(std::move(done));
  } else {
    attempt_&& is_left_behind() ? lose() : abandon();
    request(std::move(done));
  }
}

bool Checkpointer::is_due() const {
  if (attempt_) return false;
  const Seconds due = state_.order().checkpoint_due();
  return !waiting_.empty() || (due > 0 && state_.context.job_time() >= due);
}

bool Checkpointer::is_between_iterations() const {
  if (state_.next_cursor) return !state_.next_cursor->inside_iteration();
  const auto& cursor = state_.order().cursor();
  return cursor.finished() || !has_had_long_iterations(cursor);
}

bool Checkpointer::awaits_end_of_iteration() const {
  const Seconds patience = std::clamp(10 * state_.order().step_s(), 10.0, 30.0);
  // A suspension should not end behind its output for the sake of a damaged frame.
  const Step step = (state_.next_cursor ? *state_.next_cursor : state_.order().cursor()).step();
  const bool replays = spoilt_since_ != kNever && step < state_.event_log.synced_step();
  return is_due() && (!is_between_iterations() || replays) && !state_.is_write_only() &&
         state_.context.now() < due_since_ + patience && have_leavers_time_to_spare(state_);
}

bool Checkpointer::is_wanted() const {
  if (attempt_ || awaits_room() || !state_.context.has_passed(next_attempt_at_)) return false;
  return is_due() ? !awaits_end_of_iteration() : !exports_.empty() && is_between_iterations();
}

bool Checkpointer::is_at_rest() const {
  const auto& record = state_.draft();
  return !is_stopping() && record.resizes().empty() && state_.has_switched() &&
         std::ranges::none_of(record.members(), &wire::Member::has_deadline);
}

bool Checkpointer::needs_every_boundary() const {
  return is_wanted() || awaits_end_of_iteration() || (!attempt_ && !exports_.empty());
}

bool Checkpointer::is_wanted_at_boundary() const {
  return is_between_iterations() && is_wanted() && has_had_long_iterations(*state_.next_cursor);
}

/// How long its parts may give way to other traffic: half the interval, and five minutes at most.
/// Time that earlier attempts have lost comes off that, so that crashes cannot keep it off for
/// ever.
Seconds Checkpointer::time_allowed() const {
  const Seconds every = state_.context.settings().checkpoint_every_s();
  if (every <= 0) return tuning::kLongestWriting;
  const Seconds usual = std::min(tuning::kLongestWriting, every / 2);
  const Seconds late = state_.context.job_time() - state_.order().checkpointed_at() - every;
  return std::clamp(usual - late, tuning::kLeastWritingTime * usual, usual);
}

wire::Writing Checkpointer::writing_of(const wire::Goal& goal, Seconds within) {
  auto& context = state_.context;
  wire::Writing order;
  order.set_name(
      store::checkpoint_name(goal.step(), state_.order().term(), context.unique_number()));
  order.set_cut(goal.cut());
  order.set_step(goal.step());
  order.set_layout(goal.layout());
  order.set_began_at(context.job_time());
  order.set_within_s(within);
  return order;
}

/// It waits for a node that is silent, or for a superstep that may never end.
bool Checkpointer::is_stuck(Seconds patience) const {
  if (!attempt_->manifest.has_cursor())
    return state_.context.job_time() > attempt_->began_at + patience;
  return std::ranges::any_of(state_.silent, [&](NodeId node) { return is_written_by(node); });
}

void Checkpointer::write_kept(Seconds within) {
  const auto& [kept, under_way] = std::tie(state_.order().kept(), state_.order().checkpoint());
  kept_wanted_at_ = state_.context.now();
  if (under_way.is_of_kept_save() && under_way.step() < state_.saved_step) abandon();
  const auto layout = state_.context.layout(kept.layout());
  if ((attempt_ && !is_stuck(within)) || room_ == Room::kBeingMade ||
      kept.step() < state_.saved_step || !layout ||
      !state_.context.every(tuning::kProbeInterval, next_kept_at_))
    return;
  auto order = writing_of(kept, within);
  if (!kept.is_met() || state_.catalog.cover(cut_of(kept)) < Cover::kTwo ||
      !std::ranges::all_of(layout->nodes(), [&](NodeId node) { return works(state_, node); })) {
    auto writers = writers_of_kept(state_, *layout);
    if (!writers) return;
    *order.mutable_owners() = std::move(*writers);
  }
  abandon();
  *order.mutable_cursor() = kept.cursor();
  order.set_is_of_kept_save(true);
  *state_.edit_order().mutable_checkpoint() = order;
  attempt_.emplace(state_, order);
}

void Checkpointer::write_kept_in_turn(bool is_urgent) {
  kept_wanted_at_ = state_.context.now();
  if (attempt_ || is_due() || awaits_room()) return;
  // An export can begin only at an iteration's end, and only if no other is under way just then.
  const auto& order = state_.order();
  const Seconds rest =
      std::min(tuning::kRestsForAnExport * order.checkpoint_s(), tuning::kGivesWay);
  if (!exports_.empty() && !is_urgent &&
      state_.context.job_time() < order.checkpointed_at() + order.checkpoint_s() + rest)
    return;
  write_kept(is_urgent ? state_.last_moments() : tuning::kLeastWritingTime * time_allowed());
  if (!attempt_) return;
  attempt_->is_extra = true;
  is_exportables_turn_ = state_.saved_step > 0 && state_.is_save_on_disk();
}

bool Checkpointer::request_between_iterations() {
  if (are_iterations_too_long_ || !state_.order().kept().cursor().inside_iteration()) return false;
  if (attempt_ || is_due() || has_just_failed() || !std::exchange(is_exportables_turn_, false))
    return false;
  request([](Step, const std::string&) {});
  return true;
}

void Checkpointer::write_kept_if_last_waits() {
  const bool waits = attempt_ ? !attempt_->manifest.has_cursor() : awaits_end_of_iteration();
  if (waits && state_.context.has_passed(last_requested_at_ + tuning::kLongestWaitToStop))
    write_kept(tuning::kExitMargin);
}

void Checkpointer::begin(const wire::Goal& goal) {
  BELLOWS_CHECK(!attempt_ && goal.layout() == state_.order().cursor().layout());
  auto order = writing_of(goal, time_allowed());
  order.set_keepers_stay(state_.order().checkpoint_was_lost());
  order.set_is_last(is_stopping());
  if (order.keepers_stay()) enclose_layout(state_.context, order);
  *state_.edit_order().mutable_checkpoint() = order;
  auto& waiting = attempt_.emplace(state_, order).waiting = std::exchange(waiting_, {});
  if (is_between_iterations()) {
    for (auto& done : std::exchange(exports_, {})) waiting.push_back(std::move(done));
  }
  goals_changed();
}

void Checkpointer::goals_changed() {
  if (!attempt_ || attempt_->manifest.has_cursor()) return;
  const auto& order = state_.order();
  const auto* goal = goal_for(order, cut_of(order.checkpoint()));
  if (goal == nullptr) return abandon();
  if (!goal->has_digest() && goal != &order.kept()) return;
  *attempt_->manifest.mutable_cursor() = goal->cursor();
  *state_.edit_order().mutable_checkpoint()->mutable_cursor() = goal->cursor();
  state_.needs_review = true;
  if (room_ != Room::kMade) return;
  // A node may have finished its part of the last attempt after the room was made. By now all have
  // heard of this one.
  const auto work = [checkpoints = store::Checkpoints(state_.context.config().job_disk,
                                                      state_.context.settings()),
                     name = order.checkpoint().name()] { checkpoints.make_room(name); };
  tasks_.run(Pool::kCleanUp, "make room", {}, work, [](auto) {});
}

void Checkpointer::inherit() {
  const auto& order = state_.order().checkpoint();
  if (order.is_carried_over())
    enclose_layout(state_.context, *state_.edit_order().mutable_checkpoint());
  const bool can_go_on = order.has_cursor() || goal_for(state_.order(), cut_of(order)) != nullptr;
  if (can_go_on && layout_of(state_.context, order) != nullptr) {
    attempt_.emplace(state_, order);
  } else {
    if (order.is_carried_over()) state_.edit_order().set_checkpoint_was_lost(true);
    state_.edit_order().clear_checkpoint();
  }
}

// ---- Giving one up.

void Checkpointer::new_era() {
  if (!attempt_) return;
  auto& checkpoint = *state_.edit_order().mutable_checkpoint();
  enclose_layout(state_.context, checkpoint);
  if (!attempt_->manifest.has_cursor()) lose();
}

/// What lies beyond the save that the job has gone back to may be the very reason for that. And a
/// packed era has that very save to write.
bool Checkpointer::is_left_behind() const {
  const auto& restore = state_.draft().restore();
  const auto& order = state_.order().checkpoint();
  return order.is_carried_over() &&
         (!order.has_owners() || restore.source() != wire::Restore::MEMORY ||
          restore.cursor().step() < order.step() ||
          (restore.write_only() && (!order.is_last() || restore.cursor().step() != order.step())));
}

void Checkpointer::lose() {
  state_.edit_order().set_checkpoint_was_lost(true);
  abandon();
}

bool Checkpointer::is_written_by(NodeId node) const {
  return attempt_ && !is_publishing() && attempt_->parts.depend_on(node);
}

void Checkpointer::clear_attempt() {
  attempt_.reset();
  state_.edit_order().clear_checkpoint();
  state_.needs_review = true;
}

void Checkpointer::abandon() {
  if (!attempt_ || is_publishing()) return;
  for (auto& done : std::exchange(attempt_->waiting, {})) waiting_.push_back(std::move(done));
  const auto work = [disk = state_.context.config().job_disk, name = attempt_->manifest.name()] {
    store::Checkpoints(disk).abandon(name);
  };
  // What this fails to delete, the next checkpoint to be published will.
  tasks_.run(Pool::kCleanUp, "abandon checkpoint", {}, work, [](auto) {});
  clear_attempt();
}

void Checkpointer::fail(const std::string& error) {
  if (!attempt_ || is_publishing()) return;
  const auto waiting = std::exchange(attempt_->waiting, {});
  failed_at_ = state_.context.now();
  has_last_failed_ = true;
  spoilt_since_ = kNever;
  // One that has failed with its save says nothing about the disk.
  if (attempt_->manifest.has_cursor()) next_kept_at_ = failed_at_ + tuning::kLongestRetry;
  abandon();
  room_ = Room::kAsItIs;
  state_.event_log.warn("a checkpoint failed: " + error);
  const Seconds every = state_.context.settings().checkpoint_every_s();
  if (every > 0) state_.edit_order().set_checkpoint_due(state_.context.job_time() + every / 4);
  for (const auto& done : waiting) done(0, error);
}

void Checkpointer::run_out_of_room(const std::string& error) {
  if (room_ == Room::kMade) return fail(error);
  if (!std::exchange(was_short_of_room_, true)) {
    state_.event_log.warn(
        "the disk is short of room, so while that lasts the older checkpoint goes before a new one "
        "is written, once the newer has been read back: " +
        error);
  }
  abandon();
  room_ = Room::kBeingMade;
  room_awaited_until_ = state_.context.now() + tuning::kDiskPatience;
  const auto next =
      store::checkpoint_name(0, state_.order().term(), state_.context.unique_number());
  const auto work = [disk = state_.context.config().job_disk, next,
                     has_been_alone = state_.draft().workers_size() == 1,
                     amendments = state_.draft().amendments(),
                     settings = state_.context.settings()] {
    const AuditSamples audit_samples = drop_audit_samples(disk, amendments, has_been_alone);
    return std::pair(audit_samples, store::Checkpoints(disk, settings).make_room(next));
  };
  tasks_.run(Pool::kCleanUp, "make room", {}, work, [this](auto made) {
    const auto [audit_samples, troubles] =
        made.value.value_or(std::pair(AuditSamples::kNotInTheWay, std::vector<std::string>()));
    if (audit_samples == AuditSamples::kDropped) {
      state_.event_log.warn(
          "the samples in the job's audits folder were deleted to make room, so no other machine "
          "may check the work that its one machine has done so far");
    }
    for (const auto& trouble : troubles)
      state_.event_log.remind(
          trouble, "an older checkpoint stays, in spite of the lack of room: " + trouble);
    room_ = Room::kMade;
    state_.needs_review = true;
    if (audit_samples != AuditSamples::kToBeJudged || state_.is_write_only()) return;
    state_.rooms_wanted = state_.rooms_given + 1;
    room_ = Room::kBeingJudged;
    room_awaited_until_ = state_.context.after(tuning::kSuspensionAwaitsAudit);
  });
}

// ---- Following one.

void Checkpointer::review() {
  const Seconds every = state_.context.settings().checkpoint_every_s();
  if (state_.order().checkpointed_at() == 0) {
    state_.edit_order().set_checkpointed_at(state_.context.job_time());
    if (every > 0) state_.edit_order().set_checkpoint_due(state_.context.job_time() + every);
  }
  // The call that is to make room may hang, while the disk gets room in some other way.
  if (room_ == Room::kBeingMade && state_.context.due(room_awaited_until_)) room_ = Room::kMade;
  if (room_ == Room::kBeingJudged &&
      (!state_.needs_room_of_deposits() || !state_.has_time_for_audits() ||
       state_.is_write_only() || state_.context.due(room_awaited_until_)))
    room_ = Room::kMade;
  state_.context.due(next_attempt_at_);
  due_since_ = is_due() ? std::min(due_since_, state_.context.now()) : kNever;
  if (is_publishing()) {
    attempt_->trouble =
        state_.context.shared_disk().hangs() ? state_.context.shared_disk().trouble() : "";
  } else if (attempt_ && is_left_behind()) {
    lose();
  } else if (attempt_ && (holds_leavers_for_nothing() || has_outlived_its_purpose())) {
    abandon();
  } else if (attempt_ && !attempt_->error.empty()) {
    // If the fault is this node's, its successor publishes the checkpoint. There may be none.
    if (!triage_.doubts_own_disk()) return fail(std::string(attempt_->error));
    if (state_.context.due(attempt_->retry_at)) attempt_->error.clear();
  } else if (attempt_ && attempt_->manifest.has_cursor()) {
    follow_parts();
  }
}

/// A last resort that a later save has overtaken. A dispute may still need it.
bool Checkpointer::holds_leavers_for_nothing() const {
  const auto& order = state_.order().checkpoint();
  const auto is_held = [&](const wire::Member& member) {
    return member.has_deadline() && is_written_by(member.info().id());
  };
  return order.is_of_kept_save() && order.step() < state_.saved_step &&
         state_.draft().disputes().empty() &&
         std::ranges::any_of(state_.draft().members(), is_held);
}

/// A last resort whose leavers have gone, and have left the save with two copies. On a crowded file
/// server it could go on for many minutes.
bool Checkpointer::has_outlived_its_purpose() const {
  const auto& record = state_.draft();
  return state_.order().checkpoint().is_of_kept_save() && state_.stage() == Stage::kRunning &&
         !state_.is_ending() && record.disputes().empty() &&
         std::ranges::none_of(record.members(), &wire::Member::has_deadline) &&
         state_.context.has_passed(kept_wanted_at_ + state_.context.failure_timeout()) &&
         !state_.is_exposed();
}

/// One loss is made good from the save. So that is kept first, if it does not take long, and does
/// not put the next checkpoint off.
bool Checkpointer::awaits_its_save() {
  const auto* goal = goal_for(state_.order(), cut_of(state_.order().checkpoint()));
  if (goal == nullptr || goal == &state_.order().kept() || !is_at_rest()) return false;
  const Seconds every = state_.context.settings().checkpoint_every_s();
  if (every > 0 && state_.context.job_time() >= attempt_->began_at + every) return false;
  const Seconds patience = std::min(tuning::kLongestWaitForCopies,
                                    every > 0 ? tuning::kLongestWaitForSave * every : kNever);
  attempt_->written_at = std::min(attempt_->written_at, state_.context.now());
  return !state_.context.due(attempt_->written_at + patience);
}

bool Checkpointer::awaits_sound_frames() const {
  return spoilt_since_ != kNever &&
         !state_.context.has_passed(spoilt_since_ + state_.context.failure_timeout());
}

void Checkpointer::follow_parts() {
  const auto [kind, trouble] = attempt_->parts.review();
  attempt_->trouble = trouble;
  if (kind == Headway::kLost) return lose();
  if (kind == Headway::kSpoilt && state_.context.engine().frame_bytes(0) > 0) {
    spoilt_since_ = std::min(spoilt_since_, state_.context.now());
    // This node's own part would be found spoilt again in the same instant, without end.
    next_attempt_at_ = state_.context.after(tuning::kProbeInterval);
    if (awaits_sound_frames()) return abandon();
  }
  if (kind == Headway::kFailed || kind == Headway::kSpoilt) return fail(trouble);
  if (kind == Headway::kOutOfRoom) return run_out_of_room(trouble);
  if (kind == Headway::kUnderWay) return;
  // A job that goes on from here will not come by the earlier snapshots again.
  if (attempt_->manifest.cursor().step() > state_.first_unsafe_snapshot) return;
  if (is_stopping() && state_.has_snapshots_to_finish) return;
  if (awaits_its_save()) return;
  attempt_->is_publishing = true;
  name_parts(state_.context, state_.order().checkpoint(), attempt_->manifest);
  // A job that resumes from it will not emit the output up to its step again. The ledger will not
  // do for that, as a checkpoint is to outlast it.
  state_.event_log.after_writing(true, [this] {
    if (!state_.event_log.is_output_at_risk()) return publish();
    could_not_publish("the program's output up to it cannot be written to the history");
  });
}

void Checkpointer::publish() {
  BELLOWS_CHECK(is_publishing() && attempt_->manifest.has_cursor());
  // Those of a checkpoint that was carried over may have gone with the last coordinator.
  if (!state_.chapters.enclose_in(*attempt_->manifest.mutable_cursor())) return lose();
  const auto lists = attempt_->parts.list_units();
  attempt_->manifest.mutable_list_units()->Assign(lists.begin(), lists.end());
  attempt_->manifest.set_told_step(
      std::min(attempt_->manifest.cursor().step(), state_.event_log.synced_step()));
  *attempt_->manifest.mutable_phase_times() = state_.phase_times;
  note_first_run(state_, attempt_->manifest);
  note_unfinished_snapshots(state_, attempt_->manifest.cursor().step(), attempt_->manifest);
  // Publishing deletes a checkpoint that is damaged, and no recovery would then ever name it.
  const auto work = [checkpoints = store::Checkpoints(state_.context.config().job_disk,
                                                      state_.context.settings()),
                     manifest = attempt_->manifest, self = state_.context.self()] {
    auto damage = checkpoints.list().damage;
    return std::pair(std::move(damage), checkpoints.publish(manifest, self));
  };
  state_.context.shared_disk().use(tasks_, "publish checkpoint", work, [this](auto published) {
    if (!published.value) return could_not_publish(published.error);
    for (const auto& what : published.value->first) state_.event_log.warn(what);
    finish(published.value->second);
  });
}

void Checkpointer::could_not_publish(const std::string& error) {
  attempt_->is_publishing = false;
  attempt_->error = error;
  attempt_->retry_at = state_.context.now() + tuning::kLongestRetry;
}

void Checkpointer::report(Step step, std::optional<Seconds> took) {
  auto event = state_.event_log.event("checkpoint");
  event.set_step(step);
  if (took) event.set_took_s(*took);
  state_.event_log.log(std::move(event));
  state_.edit_order().set_checkpoint_step(step);
  reported_ = step;
}

void Checkpointer::finish(const std::vector<Step>& others_kept) {
  const Step step = attempt_->manifest.cursor().step();
  const Seconds began = attempt_->began_at;
  const Seconds now = state_.context.job_time();
  const auto waiting = std::move(attempt_->waiting);
  const auto& written = state_.order().checkpoint();
  const bool is_extra = attempt_->is_extra;
  if (!written.is_of_kept_save())
    are_iterations_too_long_ = attempt_->manifest.cursor().inside_iteration();
  reported_last_in_.reset();
  if (written.is_last() && written.is_carried_over() && state_.has_cursor() && !is_left_behind())
    reported_last_in_ = state_.draft().era();
  state_.edit_order().clear_checkpoint_was_lost();
  has_last_failed_ = false;
  spoilt_since_ = kNever;
  clear_attempt();
  const Step last_reported = reported_.value_or(state_.event_log.inherited().checkpoint);
  // One whose coordinator did not live to report it has now displaced one that was reported.
  for (const Step other : others_kept) {
    if (other > last_reported && other < step) report(other, std::nullopt);
  }
  const Step newest = state_.order().checkpoint_step();
  report(step, now - began);
  auto& order = state_.edit_order();
  // A rollback to a save can go behind a checkpoint, which is then still the one to resume from.
  if (newest > step && std::ranges::count(others_kept, newest) > 0)
    order.set_checkpoint_step(newest);
  order.set_checkpointed_at(began);
  order.set_checkpoint_s(now - began);
  // The interval runs from one beginning to the next.
  const Seconds every = state_.context.settings().checkpoint_every_s();
  if (every > 0 && !is_extra) order.set_checkpoint_due(began + every);
  room_ = Room::kAsItIs;
  // If the disk refuses the event, this is how the ledger comes to carry it.
  state_.event_log.after_writing(true, [step, waiting] {
    for (const auto& done : waiting) done(step, "");
  });
}

}  // namespace bellows::protocol
