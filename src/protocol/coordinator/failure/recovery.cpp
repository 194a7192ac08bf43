#include "protocol/coordinator/failure/recovery.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "plan/planner.hpp"
#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/coordinator/state/succession.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::protocol {
namespace {

const char* const kAllReleased = "all its nodes were released";

bool has_working_members(const wire::Record& record) {
  return std::ranges::any_of(record.members(), &wire::Member::working);
}

bool is_working(const wire::Member& member) {
  return member.working();
}

std::set<TileId> tiles_computed_by(const wire::Record& record, NodeId node) {
  std::set<TileId> tiles;
  for (int tile = 0; tile < record.layout().owners_size(); ++tile) {
    if (owner_of(record.layout(), tile) == node) tiles.insert(tile);
  }
  return tiles;
}

/// A host or a rack is one fault, even if it dies node by node. A deadly tile is not the cause,
/// since it went to its copy elsewhere. A node that has joined since may have been given it again.
bool is_part_of(const wire::Setbacks& first, const wire::Member& lost) {
  return lost.joined_at() < first.began_at() &&
         ((first.has_host() && first.host() == lost.info().host()) ||
          (first.has_rack() && first.rack() == lost.info().rack()));
}

}  // namespace

void Recovery::learn_saved_step(bool inherits_order) {
  const auto& history = state_.event_log.inherited();
  const Step logged = history.saved.value_or(0);
  state_.saved_step = inherits_order
                          ? std::max(state_.saved_step, logged)
                          : history.saved.value_or(history.last_step ? 0 : state_.saved_step);
}

void Recovery::stop(const wire::Stop& how) {
  if (has_ended(state_.draft()) || state_.draft().has_halt()) return;
  state_.changes.set_halt(how);
  begin(how.why());
}

void Recovery::stop_for_disk(const std::string& why) {
  auto how = make_stop(wire::SUSPENDED, wire::FAULT, why);
  how.set_is_for_disk(true);
  stop(how);
}

void Recovery::begin(const std::string& why) {
  if (has_ended(state_.draft())) return;
  began_at_ = state_.context.now();
  if (state_.draft().early_cut() != 0 && state_.context.has_view()) {
    for (const auto& member : state_.context.record().members())
      members_before_[member.info().id()] = member.info();
  }
  holders_.recovery_begins();
  // Those who were lost before a save have nothing of it to bring back.
  const auto& order = state_.context.order();
  if (state_.draft().has_restore() && order.era() == state_.draft().era() && order.has_kept() &&
      !is_repair(order.kept()))
    state_.changes.await_nobody();
  state_.changes.begin_era(why);
  BELLOWS_CHECK(state_.stage() == Stage::kTakingStock);
}

/// A kernel that gets its process killed leaves no evidence but that the job loses a node each time
/// that it comes to one superstep. That can be bad luck too, so at first the job only gets its save
/// onto the disk. This goes by the order that this node has heard, since the coordinator may be the
/// one that was lost.
void Recovery::count_setback(NodeId lost) {
  const auto& order = state_.context.order();
  const auto& draft = state_.draft();
  const bool was_stepping = order.has_cursor() && order.era() == draft.era() &&
                            !order.cursor().finished() && !order.checkpoint().is_last();
  if (!was_stepping || has_ended(draft) || draft.restore().write_only() || draft.has_halt()) return;
  // Nodes may have run ahead, or have heard an order of the last coordinator's that this one has
  // not.
  wire::Setbacks now;
  now.set_first_step(order.cursor().step() + 1);
  now.set_last_step(horizon_of(order) + (order.term() < draft.term() ? 1 : 0));
  now.set_count(1);
  const auto& before = draft.setbacks();
  const wire::Member* victim = find_member(draft, lost);
  const auto tiles = tiles_computed_by(draft, lost);
  // Such machines are taken all the time. A deadly tile would have gone on to this one.
  const bool may_be_preempted =
      victim != nullptr && victim->info().preemptible() &&
      std::ranges::none_of(before.tiles(), [&](TileId tile) { return tiles.contains(tile); });
  now.mutable_tiles()->Assign(tiles.begin(), tiles.end());
  if (now.first_step() <= before.last_step() && now.last_step() >= before.first_step()) {
    // By the published record, since a new term's draft has no restore.
    const bool went_to_copies = state_.context.has_view() &&
                                state_.context.record().restore().source() == wire::Restore::MEMORY;
    // A resize since then may have moved a deadly tile back.
    const auto& kept = order.kept();
    const bool lies_as_restored = is_repair(kept) && kept.layout() == draft.layout().number();
    if (victim != nullptr && went_to_copies && lies_as_restored && is_part_of(before, *victim))
      return;
    now.set_first_step(std::max(now.first_step(), before.first_step()));
    now.set_last_step(std::min(now.last_step(), before.last_step()));
    now.set_count(before.count() + (may_be_preempted ? 0 : 1));
  } else if (victim != nullptr) {
    if (draft.layout().separation() >= wire::SAME_RACK) now.set_host(victim->info().host());
    if (draft.layout().separation() == wire::RACKS_APART) now.set_rack(victim->info().rack());
    now.set_began_at(state_.context.job_time());
  }
  const auto why = fmt::format(
      "the job has been set back {} times in or soon after superstep {}; a kernel may be getting "
      "its process "
      "killed, for want of memory say",
      now.count(), now.first_step());
  if (now.count() >= tuning::kSetbacksToStop) {
    state_.changes.set_halt(make_stop(wire::FAILED, wire::FAULT, why));
    now.Clear();
  } else if (now.count() >= tuning::kSetbacksToWarn) {
    state_.event_log.warn(why);
  }
  state_.changes.set_setbacks(now);
}

/// No leaver is kept waiting for the disk on so little evidence.
bool Recovery::should_write_first(const wire::Restore& restore) const {
  const auto& record = state_.draft();
  if (restore.source() != wire::Restore::MEMORY || can_be_read_back(restore.cursor())) return false;
  if (writes_first_in_ == record.era()) return true;
  return record.setbacks().count() >= tuning::kSetbacksToWarn && !salvage_.has_long_failed() &&
         std::ranges::none_of(record.members(), &wire::Member::has_deadline);
}

/// The save comes before a resize and a deadline. But a link that crawls is not found without
/// supersteps.
bool Recovery::is_wary() const {
  const auto& order = state_.order();
  return is_repairing(order) && state_.lacks_second_copies() &&
         (!state_.is_save_on_disk() ||
          (state_.draft().resizes().empty() && order.release_by() == 0)) &&
         !state_.context.has_passed(began_at_ + tuning::kLongestWaitForRepair);
}

bool Recovery::holds_the_job() const {
  const Step next = state_.next_cursor->step() + 1;
  const auto& setbacks = state_.draft().setbacks();
  return is_wary() && next >= setbacks.first_step() && next <= setbacks.last_step();
}

bool Recovery::can_do_without(const wire::Member& member) const {
  const NodeId node = member.info().id();
  if (!member.working()) return true;
  if (!state_.has_cursor() || takes_part(state_.draft().layout(), node)) return false;
  const auto& order = state_.order();
  const auto in_force = order.cursor().layout();
  const auto& kept = order.kept();
  const bool is_whole = !order.has_kept() || kept.is_met();
  if (!is_whole && is_repair(kept)) return false;
  const auto may_have_a_part = [&](const wire::Writing& snapshot) {
    return !snapshot.has_manifest() &&
           (state_.may_be_in(snapshot.layout(), node) ||
            std::ranges::count(snapshot.extras(), node, &wire::Writing::Extra::node) > 0);
  };
  if (std::ranges::any_of(order.snapshots(), may_have_a_part)) return false;
  const auto is_needed_for = [&](const wire::Goal& goal) {
    return goal.is_moving() && !has_moved_from(state_, goal, node);
  };
  // A save that has not been promised can be begun again, which costs less than a rollback.
  const bool may_give_up_next = kept.is_moving() && !order.next().is_reported();
  if (is_needed_for(kept) || (!may_give_up_next && is_needed_for(order.next()))) return false;
  const auto unless_moving = [](const wire::Goal& goal, std::uint64_t layout) {
    return goal.is_moving() ? 0 : layout;
  };
  const std::uint64_t layouts[] = {
      state_.context.record().layout().number(),
      in_force,
      order.handing_over(),
      unless_moving(kept, kept.layout()),
      unless_moving(kept, is_whole ? 0 : kept.source_layout()),
      unless_moving(order.next(), order.next().source_layout()),
      unless_moving(order.next(), order.next().layout() <= in_force ? order.next().layout() : 0)};
  return std::ranges::none_of(layouts, [&](auto layout) { return state_.may_be_in(layout, node); });
}

/// A coordinator can hand over now, or else only once every tile has been restored.
bool Recovery::is_about_to_hand_over() const {
  const auto& self = *state_.member(state_.context.self());
  const bool must_go = (self.has_deadline() && !self.working()) || must_yield(state_);
  return must_go && choose_successor(state_) != nullptr;
}

/// A repair needs no superstep either, and does without the disk, if the node can still copy. But
/// it may never end, and the job may be waiting for that node's kernel meanwhile.
void Recovery::write_save_first(NodeId node) {
  const auto& record = state_.draft();
  const auto& name = state_.name_of(node);
  const bool awaits_repair = state_.has_cursor() && is_repairing(state_.order()) &&
                             !state_.report_of(node).cannot_be_drained() &&
                             !state_.context.has_passed(began_at_ + tuning::kWaitForLastCopy);
  if (record.has_restore() && !record.restore().write_only() && !awaits_repair) {
    const auto why = fmt::format(
        "node {} has to go, but may have the last copy of a saved tile, so "
        "the job stops to write its save",
        name);
    state_.changes.announce("last_copy", name, why);
    begin(why);
  }
  if (!record.has_restore()) writes_first_in_ = record.era();
}

void Recovery::review(const std::function<bool(Seconds)>& may_halt) {
  const auto& record = state_.draft();
  holders_.review();
  if (const auto step = holders_.take_rescued()) checkpointer_.report(*step, std::nullopt);
  if (state_.stage() == Stage::kWritingSave) {
    if (!salvage_.review()) return;
    has_read_failed_ = has_read_failed_ && salvage_.is_failing();
    if (record.halt().is_for_disk() && salvage_.has_seen_mending()) state_.changes.clear_halt();
    return begin("the save has been written");
  }
  if (state_.stage() == Stage::kRunning) return go_back_for_a_damaged_frame();
  if (record.has_restore()) return check_restore();
  if (busy_ || !state_.record_writer.is_settled()) return;
  // With their copies, the job may be able to do without one that it is waiting for.
  if (!state_.silent.empty()) holders_.enlist_those_who_are_back();
  if (!state_.record_writer.is_settled() || is_about_to_hand_over()) return;
  if (!has_working_members(record) && !record.has_halt()) return start_when_enough_have_joined();
  if (!has_stock(state_) || !state_.safekeeping.collect() || !knows_the_last_save()) return;
  // Holders that have joined again no longer know which of their cuts was kept.
  state_.saved_step = std::max(state_.saved_step, state_.safekeeping.take_inherited_save());
  auto situation = survey_.situation(is_working);
  auto save = find_save(state_, situation);
  state_.stock = {record.era(), save ? save->cursor.step() : 0};
  const bool lacks_save = !save || save->cursor.step() < state_.saved_step;
  if (lacks_save && holders_.call_back()) return rescue_if_of_use();
  holders_.set_given_up(lacks_save);
  state_.safekeeping.take_over();
  if (record.has_halt()) {
    // The nodes have the only copies of the save, so the tries to write it have no time limit.
    if (save && !can_be_read_back(save->cursor)) return restore_from_memory(std::move(*save));
    if (may_halt(began_at_ + tuning::kHaltAwaitsAudit)) halt();
    return;
  }
  // It would only begin a superstep, and then have a second checkpoint to write.
  if (save && !record.suspending() &&
      std::ranges::all_of(record.members(), &wire::Member::has_deadline)) {
    if (!state_.context.due(began_at_ + tuning::kWaitForReplacements)) return;
    return state_.suspend(wire::suspension("it does not fit on the nodes that remain"));
  }
  const bool overflows =
      save && overflowed_at_ == save->cursor.step() && can_be_read_back(save->cursor);
  if (!first_choice_at_) first_choice_at_ = state_.context.now();
  reads_until_ =
      save && !overflows ? *first_choice_at_ + worth_of_disk(save->cursor.step()) : kNever;
  if (state_.context.has_passed(reads_until_)) {
    restore_from_memory(early_cut_or(std::move(save.value()), state_, situation, lost_nodes()));
  } else if (!enlist_everyone()) {
    passed_over_ = save ? save->cut : Cut{};
    restore_from_disk(passed_over_.step);
  }
}

/// A job that could not go on without the holders' memory had better wait for them.
void Recovery::rescue_if_of_use() {
  const auto& record = state_.draft();
  if (holders_.needs_rescue() &&
      (record.suspending() || record.has_halt() || holders_.is_rescue_urgent() ||
       plan::fits(survey_.situation().problem)))
    holders_.rescue();
}

/// A tile shares its frames with its saved copies, so saving again mends none. The tile's next
/// kernel would fail and bring the keeper's copy in, but a job that is ending has no next, and a
/// checkpoint should not wait for it.
void Recovery::go_back_for_a_damaged_frame() {
  if (!(state_.order().cursor().finished() || checkpointer_.awaits_sound_frames()) ||
      !state_.has_flawed_save() || state_.context.engine().frame_bytes(0) == 0 ||
      std::exchange(went_back_for_, state_.flaw.cut()) == state_.flaw.cut())
    return;
  state_.event_log.warn("rolling back, because of a bad copy on " + state_.flaw.what());
  begin(state_.flaw.what());
}

/// How long it is worth trying to read a checkpoint that is further on than the save: as long as
/// the work between them took. Zero if reading, which is taken to last as long as writing, gains
/// little. A save that the job had long stopped keeping is only the last resort.
Seconds Recovery::worth_of_disk(Step save) const {
  const auto& order = state_.order();
  const auto& record = state_.draft();
  if (order.checkpoint_step() <= save || has_read_failed_ || has_open_dispute(record)) return 0;
  const auto keeps_it = [&](const wire::Member& member) {
    const Step kept = state_.report_of(member.info().id()).inventory().kept_step();
    // One that was at work may only not have heard yet that the save was kept.
    return (kept > 0 && kept <= save) || takes_part(record.layout(), member.info().id());
  };
  if (std::ranges::none_of(record.members(), keeps_it)) return kNever;
  const Seconds work = static_cast<double>(order.checkpoint_step() - save) * order.step_s();
  return work > std::min(order.checkpoint_s() + tuning::kLeastGainFromDisk, tuning::kMostAtRisk)
             ? work
             : 0;
}

/// What an earlier coordinator reported may have been found damaged since, or be gone.
bool Recovery::can_be_read_back(const wire::Cursor& cursor) const {
  return state_.is_on_disk(cursor.step()) && checkpointer_.last_published() >= cursor.step() &&
         !has_read_failed_;
}

void Recovery::halt() {
  auto halt = state_.draft().halt();
  const bool was_wanted = state_.draft().suspending() && halt.state() == wire::SUSPENDED;
  if (was_wanted && needs_mending(halt)) halt.set_cause(wire::ORDINARY);
  state_.end_job(halt);
}

void Recovery::start_when_enough_have_joined() {
  const auto& record = state_.draft();
  state_.stock = {record.era(), 0};
  std::uint32_t staying = 0;
  Seconds last_arrival = 0;
  for (const auto& member : record.members()) {
    if (!member.has_deadline() && !is_challenger(record, member)) ++staying;
    last_arrival = std::max(last_arrival, member.joined_at());
  }
  // The job is about to stop, and a node that is back may have the save.
  if (staying == 0) holders_.enlist_those_who_are_back();
  const bool would_end = staying == 0 || record.suspending();
  if (would_end) holders_.put_back();
  if (has_working_members(record)) return;
  if (would_end && holders_.call_back()) return record.suspending() ? rescue_if_of_use() : void();
  if (staying == 0) return state_.end_job(wire::suspension(kAllReleased));
  if (record.suspending()) return state_.end_job(suspension_of(record));
  const auto may_work = [&](const wire::Member& member) {
    return !member.has_deadline() && !is_distrusted(record, member);
  };
  if (std::ranges::none_of(record.members(), may_work)) {
    if (state_.context.job_time() < last_arrival + state_.context.failure_timeout()) return;
    // Other nodes would only come to the same end.
    if (is_answer_in_doubt(record))
      return state_.end_job(doubt_for(summary(*first_dispute(record))));
    return state_.end_job(
        wire::suspension("its only nodes have computed differently from others; resume it on "
                         "another machine, or once they are mended, under other names"));
  }
  // A job that has run before resumes on any number of nodes that can hold it. So does one for
  // which all have come, if some of them were refused.
  const bool have_all_come = staying + state_.unfit.size() >= state_.context.settings().nodes();
  const bool has_run = record.has_layout() || state_.event_log.inherited().layout > 0;
  const bool may_resume = (has_run || have_all_come) &&
                          state_.context.job_time() > last_arrival + tuning::kArrivalsSettle &&
                          plan::fits(survey_.situation().problem);
  if (staying < state_.context.settings().nodes() && !may_resume) {
    if (state_.context.job_time() > last_arrival + tuning::kGivesWay)
      say_that_it_waits(staying, has_run);
    return;
  }
  state_.late.clear();
  holders_.set_given_up(!holders_.are_awaited());
  begin("the job is starting");
  enlist_everyone();
}

void Recovery::say_that_it_waits(std::uint32_t nodes, bool has_run) {
  state_.late = {
      fmt::format("the job waits for nodes: it has {} of {}{}; start more, or suspend it", nodes,
                  state_.context.settings().nodes(), has_run ? ", and does not fit on those" : "")};
  state_.event_log.remind("waits for nodes", state_.late.front());
}

/// Returns whether there was anyone to enlist.
bool Recovery::enlist_everyone() {
  // One that has worked before may have copies.
  const auto can_wait = [&](const auto& member) {
    return awaits_verdict(state_.draft(), member) &&
           std::ranges::count(state_.draft().workers(), member.info().name()) == 0 &&
           plan::fits(survey_.situation(&wire::Member::working).problem);
  };
  const auto is_wanted = [&](const auto& member) {
    return !member.has_deadline() && may_enlist(state_.draft(), member) && !can_wait(member);
  };
  if (std::ranges::none_of(state_.draft().members(), is_wanted) ||
      enlisted_in_ == state_.draft().era()) {
    return false;
  }
  enlisted_in_ = state_.draft().era();
  for (const auto& member : state_.draft().members()) {
    if (is_wanted(member)) state_.changes.set_working(member.info().id(), true);
  }
  return true;
}

/// A predecessor may have reported a save, and died before any node heard of it. Only the history
/// can tell, so while a node has a save that nobody knows to be kept, the disk is worth a wait.
bool Recovery::knows_the_last_save() {
  if (has_restored_) return true;
  if (state_.event_log.has_been_read()) {
    state_.saved_step = std::max(state_.saved_step, state_.event_log.inherited().saved.value_or(0));
    return true;
  }
  Step kept = state_.saved_step;
  Step newest = 0;
  for (const auto& member : state_.draft().members()) {
    const auto& inventory = state_.report_of(member.info().id()).inventory();
    kept = std::max(kept, inventory.kept_step());
    for (const auto& save : inventory.saves()) newest = std::max(newest, save.step());
  }
  return newest <= kept || state_.context.has_passed(began_at_ + tuning::kDiskPatience);
}

template <class Work>
void Recovery::commit_when_planned(wire::Restore restore, Work work) {
  BELLOWS_CHECK(!busy_ && !state_.draft().has_restore());
  busy_ = true;
  const auto done = [this, restore, era = state_.draft().era()](auto planned) mutable {
    busy_ = false;
    state_.needs_review = true;
    if (era != state_.draft().era() || has_ended(state_.draft())) return;
    RestorePlan& plan = planned.value.value();
    if (!plan.layout) return cannot_fit();
    // A leaver may have been let go meanwhile.
    const auto works = [&](NodeId node) {
      const auto* member = state_.member(node);
      return member != nullptr && member->working();
    };
    if (!std::ranges::all_of(plan.layout->nodes(), works) ||
        !std::ranges::all_of(plan.holders, works, &wire::Restore::Holder::node))
      return;
    const Step step = restore.cursor().step();
    if (!plan.fits && std::exchange(overflowed_at_, step) != step) {
      state_.event_log.warn(
          fmt::format("the save of step {} does not fit in the memory of the nodes that hold it, "
                      "so it goes by way of a checkpoint",
                      step));
    }
    restore.set_write_only(!plan.fits || state_.draft().has_halt() || should_write_first(restore));
    if (!plan.fits && can_be_read_back(restore.cursor())) return;
    if (!plan.holders.empty()) {
      if (restore.write_only()) return;
      restore.mutable_holders()->Assign(plan.holders.begin(), plan.holders.end());
      restore.set_fetch_by(state_.context.job_time() + 2 * plan.fetching_s +
                           state_.context.failure_timeout());
    }
    state_.changes.commit_restore(restore, std::move(*plan.layout));
    if (restore.source() == wire::Restore::MEMORY) discharge_the_empty_handed();
  };
  tasks_.run(Pool::kPlan, "plan", {}, std::move(work), done);
}

/// Those who came after the save have no tiles now. As newcomers they get some in the next wave; as
/// working members they would have to wait until no more arrive.
void Recovery::discharge_the_empty_handed() {
  const auto& record = state_.draft();
  const auto is_of_save = [&](const wire::Holding& save) {
    return cut_of(save) == cut_of(record.restore()) && !save.runs().empty();
  };
  for (const auto& member : record.members()) {
    const NodeId node = member.info().id();
    if (node == state_.context.self() || takes_part(record.layout(), node)) continue;
    if (std::ranges::none_of(state_.report_of(node).inventory().saves(), is_of_save))
      state_.changes.set_working(node, false);
  }
}

std::optional<Notice> Recovery::notice_left() const {
  const Seconds now = state_.context.job_time();
  const Seconds in_hand = tuning::kTimeInHand * release_within(state_.context.settings());
  Notice notice{.pulse = survey_.pulse()};
  notice.pulse.can_repair = false;
  notice.pulse.step_left_s = notice.pulse.step_s;
  for (const auto& member : state_.draft().members()) {
    if (!member.working() || !is_wanted_back(state_.draft(), member)) continue;
    notice.to_drain_s = std::min(notice.to_drain_s, member.deadline() - now - in_hand);
    notice.at_most_s = std::min(notice.at_most_s, member.last_deadline() - now);
  }
  return notice.at_most_s < kNever ? std::optional(notice) : std::nullopt;
}

/// Since the job last ran. None at all, if it is not known where one of the layout's was.
std::vector<wire::NodeInfo> Recovery::lost_nodes() const {
  const auto works = working_members(state_.draft());
  for (const NodeId node : state_.draft().layout().nodes()) {
    if (!works(node) && !members_before_.contains(node)) return {};
  }
  std::vector<wire::NodeInfo> lost;
  for (const auto& [node, info] : members_before_) {
    if (state_.member(node) == nullptr ||
        (!works(node) && takes_part(state_.draft().layout(), node)))
      lost.push_back(info);
  }
  return lost;
}

void Recovery::restore_from_memory(Save save) {
  if (!chapter_search_.fetch(save.cursor.chapters().last())) return;
  survey_.assume_lists(save.list_units);
  wire::Restore restore;
  restore.set_source(wire::Restore::MEMORY);
  restore.set_cut(save.cut.id);
  *restore.mutable_cursor() = save.cursor;
  std::vector<std::uint64_t> room;
  for (const auto& member : state_.draft().members()) {
    if (member.working()) room.push_back(capacity_at_a_pinch(member.info().memory_bytes()));
  }
  const bool may_fetch =
      !has_fetching_failed_ && !state_.draft().has_halt() && !should_write_first(restore);
  commit_when_planned(
      restore, [situation = survey_.situation(is_working), holders = std::move(save.holders), room,
                notice = may_fetch ? notice_left() : std::nullopt] {
        return plan_from_memory(situation, holders, room, notice);
      });
}

/// A save that is still in memory is given up only for a checkpoint that has come as far. The one
/// that the history names may have been found damaged since, and holders that it had made needless
/// are then called back after all.
void Recovery::restore_from_disk(Step in_memory) {
  const auto choice = fallback_.choose();
  if (!choice) return;
  const auto restore = choice->restore.value_or(wire::Restore());
  const Step relied_on = state_.is_save_on_disk() ? state_.saved_step : 0;
  if (restore.cursor().step() < std::max(in_memory, relied_on)) {
    state_.edit_order().set_checkpoint_step(restore.cursor().step());
    state_.needs_review = true;
  } else if (!choice->objection) {
    survey_.assume_lists(choice->list_units);
    lay_out_afresh(restore);
  } else {
    state_.edit_order().set_checkpoint_step(fallback_.expected_step());
    state_.end_job(*choice->objection);
  }
}

void Recovery::lay_out_afresh(wire::Restore restore) {
  commit_when_planned(std::move(restore), [situation = survey_.situation(is_working)] {
    return plan_afresh(situation);
  });
}

void Recovery::cannot_fit() {
  if (std::ranges::all_of(state_.draft().members(), &wire::Member::has_deadline))
    return state_.end_job(wire::suspension(kAllReleased));
  state_.end_job(wire::suspension(
      "it does not fit in the memory of its nodes; start it on more, or raise --memory"));
}

void Recovery::check_restore() {
  const auto& record = state_.draft();
  if (record.restore().source() == wire::Restore::CHECKPOINT) {
    if (state_.context.has_passed(reads_until_)) {
      reads_until_ = kNever;
      if (state_.catalog.cover(passed_over_, working_members(record)) >= Cover::kOne)
        return begin("the checkpoint is too slow to read");
    }
    const auto why = fallback_.review_reading();
    if (why) begin(*why);
    has_read_failed_ = has_read_failed_ || why;
    return;
  }
  for (const NodeId node : record.layout().nodes()) {
    const auto why = state_.report_of(node).cannot_restore();
    if (why.empty()) continue;
    state_.event_log.warn("cannot restore from a damaged copy: " + why);
    has_fetching_failed_ = has_fetching_failed_ || !record.restore().holders().empty();
    return begin(why);
  }
  if (record.restore().holders().empty() || state_.context.job_time() < record.restore().fetch_by())
    return;
  has_fetching_failed_ = true;
  begin("the saved tiles are too slow in leaving the leavers");
}

void Recovery::restored() {
  has_restored_ = true;
  members_before_.clear();
  first_choice_at_.reset();
  has_fetching_failed_ = false;
  fallback_.reset();
  const auto& record = state_.context.record();
  const auto& restore = record.restore();
  if (restore.write_only()) return;
  overflowed_at_.reset();
  has_read_failed_ = false;
  const Step step = restore.cursor().step();
  const auto& history = state_.event_log.inherited();
  const bool has_run = state_.order().step_s() > 0 || history.last_step || step > 0 ||
                       record.state() != wire::STARTING;
  auto event = state_.event_log.event(has_run ? "rollback" : "started");
  event.set_step(step);
  event.set_layout(record.layout().number());
  event.set_source(restore.source() == wire::Restore::MEMORY       ? "memory"
                   : restore.source() == wire::Restore::CHECKPOINT ? "checkpoint"
                                                                   : "start");
  state_.event_log.log(std::move(event));

  const auto spares = record.members_size() - static_cast<int>(state_.context.tile_count());
  if (record.state() == wire::STARTING && spares > 0) {
    state_.event_log.warn(fmt::format("{} nodes are spares: the job has only {} tiles", spares,
                                      state_.context.tile_count()));
  }
  const bool is_saved = restore.source() == wire::Restore::MEMORY;
  state_.saved_step = is_saved ? std::min(state_.saved_step, step) : 0;
  state_.edit_order().set_saved_step(state_.saved_step);
  if (!is_saved) state_.edit_order().set_checkpoint_step(step);
  if (restore.first_run().step() > state_.order().first_run().step())
    *state_.edit_order().mutable_first_run() = restore.first_run();
  state_.changes.set_running();
}

}  // namespace bellows::protocol
