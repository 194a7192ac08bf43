#include "protocol/coordinator/save/saver.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/coordinator/save/endangerment.hpp"
#include "protocol/coordinator/save/exposure.hpp"
#include "protocol/coordinator/save/facts.hpp"
#include "protocol/coordinator/save/single_faults.hpp"
#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

std::optional<wire::Goal> goal_if_any(const wire::Goal& goal) {
  return goal.cut() != 0 ? std::optional(goal) : std::nullopt;
}

/// In all that the reconciler decides.
bool is_same(const std::optional<wire::Goal>& wanted, const wire::Goal& ordered) {
  const auto key = [](const wire::Goal& goal) {
    return std::tuple(goal.cut(), goal.revision(), goal.purpose(), goal.is_open(), goal.is_met());
  };
  return key(wanted ? *wanted : wire::Goal::default_instance()) == key(ordered);
}

const wire::GoalTally* tally_for(const CoordinatorState& state, const wire::Goal& goal) {
  if (state.total == nullptr) return nullptr;
  for (const auto& tally : state.total->goals()) {
    if (tally.cut() == goal.cut() && tally.revision() == goal.revision()) return &tally;
  }
  return nullptr;
}

bool has_lost_a_node(const CoordinatorState& state, std::uint64_t number) {
  const auto layout = state.context.layout(number);
  return !layout || std::ranges::any_of(layout->nodes(), [&](NodeId node) {
    return !state.context.view().is_working(node);
  });
}

}  // namespace

void Saver::new_era() {
  schedule_.new_era();
  final_digest_.reset();
  failed_.clear();
  in_catalog_.clear();
  retry_at_ = 0;
  is_repair_unreported_ = false;
  state_.flaw.clear_cut();
}

void Saver::keep_restored(const wire::Cursor& cursor) {
  const auto& record = state_.context.record();
  wire::Goal& kept = *state_.edit_order().mutable_kept();
  kept.set_cut(record.restore().cut());
  kept.set_step(cursor.step());
  kept.set_layout(record.layout().number());
  kept.set_source_layout(kept.layout());
  kept.set_keepers_too(true);
  kept.set_purpose(wire::REPAIR);
  kept.set_is_open(!record.restore().write_only());
  *kept.mutable_cursor() = cursor;
}

void Saver::inherit() {
  const auto& kept = state_.order().kept();
  is_repair_unreported_ = is_repair(kept) && kept.is_reported() && is_one_fault_from_loss(state_);
  if (state_.order().next().is_reported()) accept_next(true);
}

std::optional<std::uint64_t> Saver::final_digest() const {
  const auto& kept = state_.order().kept();
  return kept.cursor().finished() && kept.has_digest() ? kept.digest() : final_digest_;
}

// ---- Which cuts are wanted.

Facts Saver::gather_facts() {
  const auto& order = state_.order();
  Facts facts = facts_of(state_, survey_.rate_of_a_survivor());
  mover_.describe(facts);
  schedule_.describe(facts);
  facts.unused_ids = {state_.next_id(), state_.next_id()};
  facts.saves.keep_failing = failures_ >= tuning::kSavesToRetire;
  facts.saves.is_next_accepted = is_accepting_ && order.has_next();
  facts.is_held_back = held_back_until_ && !facts.has_stopped &&
                       (facts.now < *held_back_until_ || !facts.saves.is_overdue);
  // A goal that has failed stands for a moment, so that every node has its try, and the first to
  // fail is not taken for the only one.
  facts.is_pausing = !state_.context.due(retry_at_) || (is_accepting_ && !order.has_next());
  for (const auto* goal : goals_of(order)) {
    if (!failed_.contains(goal->cut())) continue;
    if (!goal->has_cursor()) facts.is_pausing = true;
    if (!facts.is_pausing) facts.failed.insert(goal->cut());
  }

  // A checkpoint fails with its save, and may well succeed alone. A later one tries again, since no
  // save may be due for long, but not so often that a node would be retired for it.
  const bool may_risk_keepers = failures_ == 0 || (failures_ + 1 < tuning::kFailuresOfAStreak &&
                                                   order.checkpoint_step() >= failed_step_);
  const bool is_ending = order.cursor().finished() || state_.context.record().suspending();
  facts.checkpoint = {
      .is_wanted = checkpointer_.is_wanted(),
      .cut = order.checkpoint().cut(),
      .is_worth_keepers =
          order.checkpoint_was_lost() || (may_risk_keepers && checkpointer_.is_at_rest() &&
                                          !schedule_.are_saves_too_slow_to_spare()),
      // Without a halt, an era with no live tiles is about to give way to one that repairs.
      .has_failed = facts.has_live_tiles
                        ? checkpointer_.has_last_failed()
                        : state_.draft().has_halt() && (checkpointer_.has_last_failed() ||
                                                        order.checkpoint().is_carried_over()),
      // If no node can be blamed for the failures, the last one must do without the shelves.
      .must_be_in_place = is_ending && facts.saves.keep_failing};
  return facts;
}

void Saver::reconcile_goals(bool may_wait) {
  const auto& order = state_.order();
  move_copies();
  Facts facts = gather_facts();
  facts.should_wait_for_room = facts.should_wait_for_room && may_wait;
  const Reconciled result = reconcile(
      facts, {goal_if_any(order.kept()), goal_if_any(order.next()), goal_if_any(order.for_disk())});
  schedule_.note(facts, result);
  set_goals(result.goals);
  if (facts.layouts.at(facts.in_force).has_leavers && !facts.drain.is_shallow) tell_link_rate();
  if (result.wants_room != order.save_is_near())
    state_.edit_order().set_save_is_near(result.wants_room);
  for (const auto* goal : goals_of(order)) {
    if (goal->cut() == result.checkpoints_cut) checkpointer_.begin(*goal);
  }
  follow();
  use_disk_as_second_place();
  const bool is_endangered = is_kept_save_endangered(state_, survey_.rate_of_a_survivor());
  if (is_endangered != order.kept().is_endangered())
    edit(order.kept()).set_is_endangered(is_endangered);
}

/// If this node is lost in a deep drain, its successor has to judge how long the tiles will take to
/// leave the leavers, before it has seen any cross.
void Saver::tell_link_rate() {
  const double rate = survey_.rate_of_a_survivor();
  if (std::abs(state_.order().link_bytes_per_s() - rate) > tuning::kRateWorthTelling * rate)
    state_.edit_order().set_link_bytes_per_s(static_cast<float>(rate));
}

void Saver::move_copies() {
  const auto& order = state_.order();
  mover_.review();
  for (const auto* goal : {&order.kept(), &order.next()}) {
    if (!goal->is_moving() && mover_.has_moves_for(*goal)) edit(*goal).set_is_moving(true);
  }
}

void Saver::withdraw_next() {
  const auto& order = state_.order();
  if (is_accepting_) return;
  schedule_.gave_up_for_a_leaver();
  set_goals({.kept = goal_if_any(order.kept()), .for_disk = goal_if_any(order.for_disk())});
}

void Saver::set_goals(const Goals& goals) {
  const auto& order = state_.order();
  if (is_same(goals.kept, order.kept()) && is_same(goals.next, order.next()) &&
      is_same(goals.for_disk, order.for_disk()))
    return;
  if (goals.kept) *state_.edit_order().mutable_kept() = *goals.kept;
  state_.edit_order().clear_next();
  state_.edit_order().clear_for_disk();
  if (goals.next) *state_.edit_order().mutable_next() = *goals.next;
  if (goals.for_disk) *state_.edit_order().mutable_for_disk() = *goals.for_disk;
  const auto is_closed = [&](std::uint64_t cut) {
    return std::ranges::none_of(goals_of(order), [&](const wire::Goal* goal) {
      return goal->cut() == cut && goal->is_open();
    });
  };
  std::erase_if(failed_, is_closed);
  std::erase_if(in_catalog_, [&](const auto& heard) { return is_closed(heard.first); });
  checkpointer_.goals_changed();
  state_.needs_review = true;
  state_.context.again();
}

void Saver::withdraw_new_cuts() {
  const auto& order = state_.order();
  set_goals({.kept = goal_if_any(order.kept()),
             .next = is_accepting_ ? goal_if_any(order.next()) : std::nullopt});
}

void Saver::withdraw_beyond_horizon() {
  const auto& order = state_.order();
  const auto if_in_reach = [&](const wire::Goal& goal) {
    return goal.step() <= horizon_of(order) ? goal_if_any(goal) : std::nullopt;
  };
  set_goals({goal_if_any(order.kept()), if_in_reach(order.next()), if_in_reach(order.for_disk())});
}

wire::Goal& Saver::edit(const wire::Goal& goal) {
  auto& order = state_.edit_order();
  if (&goal == &order.kept()) return *order.mutable_kept();
  return &goal == &order.next() ? *order.mutable_next() : *order.mutable_for_disk();
}

// ---- How they are getting on.

void Saver::follow() {
  const auto& order = state_.order();
  schedule_.watch();
  if (state_.total != nullptr && state_.total->has_flaw()) note_flaw(state_.total->flaw());
  // Its copies of shadows will never be checked, so it may not wait for a review.
  if (order.has_next() && is_aborted_plan(state_, order.next().layout()))
    set_goals({.kept = goal_if_any(order.kept()), .for_disk = goal_if_any(order.for_disk())});
  if (!failed_.empty() && state_.context.due(retry_at_)) state_.needs_review = true;
  if (order.for_disk().is_open()) follow(order.for_disk());
  if (order.kept().is_open()) follow(order.kept());
  if (order.has_next()) follow(order.next());
  if (order.next().is_early()) offer_early_cut();
}

/// The next save mends it, since the node builds on none of its copies any more.
void Saver::note_flaw(const wire::Flaw& flaw) {
  if (flaw.cut() != state_.order().kept().cut() || flaw.cut() == state_.flaw.cut()) return;
  if (flaw.what() != state_.flaw.what())
    state_.event_log.warn("saving again, because of a bad copy on " + flaw.what());
  state_.flaw = flaw;
  state_.needs_review = true;
}

void Saver::follow(const wire::Goal& goal) {
  const auto& order = state_.order();
  const auto& latest = state_.next_cursor ? *state_.next_cursor : order.cursor();
  if (!goal.has_cursor() && latest.step() == goal.step()) *edit(goal).mutable_cursor() = latest;
  const auto* tally = tally_for(state_, goal);
  if (tally == nullptr) return;
  if (!tally->error().empty() && failed_.insert(goal.cut()).second) failed(goal, tally->error());
  // Until the switch, some holders may be outside the tally, and the plan may yet be aborted. And
  // the tally says nothing of what went with a leaver.
  if (!goal.has_cursor() || goal.layout() > order.cursor().layout() ||
      (has_lost_a_node(state_, goal.layout()) && !(goal.is_moving() && goal.has_digest())))
    return;
  limit_waiting(goal, *tally);
  if (!tally->owners_hold()) return;
  owners_hold(goal, *tally);
  if (failed_.contains(goal.cut())) return;
  if (&goal == &order.next()) {
    if (!is_accepting_) review_next(*tally);
    return;
  }
  // In a stream some copy is always on the move, and the next save would wait for ever.
  const bool is_fetched = tally->all_hold() || (goal.is_moving() && !mover_.has_slow_keeper(goal));
  if (&goal == &order.kept() && is_fetched && has_its_copies(goal, *tally)) {
    report_saved(goal);
    edit(goal).set_is_open(false);
    edit(goal).set_is_met(true);
    state_.needs_review = true;
    state_.context.again();
  }
}

/// One that has its copies may wait for other reasons, which have limits of their own.
void Saver::limit_waiting(const wire::Goal& goal, const wire::GoalTally& tally) {
  if (!goal.keepers_too() || is_accepting_ || failed_.contains(goal.cut()) ||
      !is_on_two_nodes(state_, goal.layout()) ||
      (tally.all_hold() && (!is_itemised(goal) || has_its_copies(goal, tally))))
    return;
  if (const auto error = standstill_.review(goal, tally)) {
    failed_.insert(goal.cut());
    failed(goal, *error);
  }
}

/// A checkpoint of that cut waits for the next, for as long as there is hope: the node at fault may
/// yet mend, or be retired.
void Saver::failed(const wire::Goal& goal, const std::string& error) {
  state_.event_log.warn("a save failed on " + error);
  const auto& record = state_.draft();
  const bool is_retiring = std::ranges::any_of(record.members(), [&](const wire::Member& member) {
    return retirement_of(record, member.info().id()) != nullptr;
  });
  const bool is_hopeless = ++failures_ > tuning::kSavesToRetire && !is_retiring;
  const auto& checkpoint = state_.order().checkpoint();
  if (is_hopeless && checkpoint.cut() == goal.cut() && !checkpoint.has_cursor())
    checkpointer_.fail(error);
  retry_at_ = state_.context.after(tuning::kRetry);
  failed_step_ = goal.step();
}

void Saver::owners_hold(const wire::Goal& goal, const wire::GoalTally& tally) {
  const bool keepers_too = goal.keepers_too() && tally.all_hold();
  // While the tree changes, a tally by one shape can be older than the last by the other.
  if (!is_itemised(goal) && !in_catalog_.contains({goal.cut(), true}) &&
      in_catalog_.emplace(goal.cut(), keepers_too).second)
    state_.catalog.hear_tally(cut_of(goal), *state_.context.layout(goal.layout()), keepers_too);
  if (goal.has_digest()) return;
  edit(goal).set_digest(tally.digest());
  if (goal.cursor().finished()) final_digest_ = tally.digest();
  if (!state_.are_saves_on() && tally.error().empty()) failures_ = 0;
  checkpointer_.goals_changed();
  state_.needs_review = true;
  state_.context.again();
}

bool Saver::is_in_catalog(const wire::Goal& goal, Cover needed) const {
  return state_.catalog.cover(cut_of(goal)) >= needed &&
         state_.catalog.cover(cut_of(goal), working_members(state_.draft())) >= needed;
}

/// Two of every tile, as far apart as the layout's. In a job of one node, one. In a drain, the old
/// owners' copies count until the keepers have theirs.
bool Saver::has_its_copies(const wire::Goal& goal, const wire::GoalTally& tally) const {
  if (!is_on_two_nodes(state_, goal.layout()))
    return tally.all_hold() && is_in_catalog(goal, Cover::kOne);
  if (!is_in_catalog(goal, Cover::kTwo)) return false;
  return (tally.all_hold() && !goal.is_moving()) ||
         are_copies_apart(state_, cut_of(goal),
                          apartness_of(*state_.context.layout(goal.layout())));
}

// ---- From the next cut to the kept one.

bool Saver::is_held_up() const {
  return state_.order().has_next() && state_.order().next().cut() == held_up_;
}

void Saver::review_next(const wire::GoalTally& tally) {
  const auto& next = state_.order().next();
  if (would_expose_needlessly(state_, next.layout())) return;
  const bool is_disputed = next.step() >= first_step_to_repeat(state_.draft());
  const bool must_wait =
      must_wait_for_snapshots(next) || (is_disputed && state_.has_time_for_audits());
  held_up_ = must_wait ? next.cut() : 0;
  if (must_wait) return;
  pinned_ = next.cut();
  const bool has_copies = has_its_copies(next, tally);
  // A save that was reported gives way to one that is less safe only once the disk has it.
  const bool awaits_disk = !state_.is_save_on_disk() && needs_disk(state_, next.layout());
  if (has_copies && !awaits_disk && !awaits_checkpoint(state_, next.layout()))
    return accept_next(true);
  if (one_copy_will_do_ == next.cut() && !awaits_disk && is_in_catalog(next, Cover::kOne))
    return accept_next(has_copies);
  if (state_.order().hurry()) vouch_for(next);
}

bool Saver::must_wait_for_snapshots(const wire::Goal& goal) const {
  return goal.step() > std::min(state_.first_unsafe_snapshot, state_.first_unpublished_snapshot);
}

/// Nothing rests on it yet. Whether it is whole is for a recovery to see.
void Saver::offer_early_cut() {
  const auto& next = state_.order().next();
  if (offered_ == next.cut() || !next.has_cursor() || must_wait_for_snapshots(next)) return;
  offered_ = next.cut();
  state_.safekeeping.when_safe([this, cut = next.cut()] {
    if (state_.order().next().cut() == cut && state_.has_cursor())
      state_.changes.offer_early_cut(cut);
  });
}

/// A leaver that is late may be killed, with the kept cut. This one would then do, though it has
/// one copy so far.
void Saver::vouch_for(const wire::Goal& goal) {
  if (vouched_for_ == goal.cut() || !is_in_catalog(goal, Cover::kOne)) return;
  vouched_for_ = goal.cut();
  state_.safekeeping.when_safe([this, cut = cut_of(goal)] {
    if (cut_of(state_.order().next()) == cut && state_.has_cursor())
      state_.changes.vouch_for_save(cut.step);
  });
}

bool Saver::accept_one_copy() {
  const auto& next = state_.order().next();
  one_copy_will_do_ = next.cut();
  return is_accepting_ || (next.cut() != 0 && pinned_ == next.cut() && !failed_.contains(pinned_));
}

/// Nodes drop the old cut when they hear of this, so a successor must be able to find it out, and
/// the output up to it must outlive this node, as no replay will give it again.
void Saver::accept_next(bool has_its_copies) {
  const auto& next = state_.order().next();
  BELLOWS_CHECK(!is_accepting_ && next.has_cursor() && next.keepers_too());
  if (has_its_copies) report_saved(next);
  failures_ = 0;
  is_accepting_ = true;
  const auto replace_kept = [this, cut = cut_of(next)] {
    is_accepting_ = false;
    state_.needs_review = true;
    if (cut_of(state_.order().next()) != cut) return;
    *state_.edit_order().mutable_kept() = state_.order().next();
    state_.edit_order().clear_next();
    state_.edit_order().set_saved_step(state_.saved_step);
  };
  const auto secure_output = [this, replace_kept] { state_.safekeeping.when_safe(replace_kept); };
  const bool has_two = has_its_copies && is_on_two_nodes(state_, next.layout());
  const bool exposes = state_.saved_step > 0 && !has_two && report_exposed(state_, next.step());
  exposes ? state_.record_writer.when_published(secure_output) : secure_output();
}

void Saver::report_saved(const wire::Goal& goal) {
  if (goal.is_reported()) return;
  is_repair(goal) ? schedule_.repaired() : schedule_.succeeded();
  edit(goal).set_is_reported(true);
  if (!is_on_two_nodes(state_, goal.layout())) return;
  const bool awaits_disk = !state_.is_on_disk(goal.step()) && needs_disk(state_, goal.layout());
  if (goal.step() <= state_.saved_step) {
    if (!is_repair(goal)) return;
    is_repair_unreported_ = true;
    if (!awaits_disk) report_repaired();
    return;
  }
  // One that was kept with one copy may get its second only after a grow. The next is due at once.
  if (awaits_disk || (&goal == &state_.order().kept() && state_.has_outgrown_save())) return;
  BELLOWS_CHECK(goal.has_cursor() && goal.layout() <= state_.order().cursor().layout());
  BELLOWS_CHECK(is_in_catalog(goal, Cover::kTwo));
  promise(goal, goal.step());
}

/// `goal` is that save, or a later one that is kept in its place.
void Saver::promise(const wire::Goal& goal, Step step) {
  BELLOWS_CHECK(state_.is_on_disk(step) || !needs_disk(state_, goal.layout()));
  is_repair_unreported_ = false;
  state_.saved_step = step;
  auto event = state_.event_log.event("saved");
  event.set_step(step);
  state_.event_log.log(std::move(event));
  if (&goal != &state_.order().kept()) return;
  state_.safekeeping.when_safe([this, step] {
    if (state_.saved_step == step && state_.order().kept().step() >= step)
      state_.edit_order().set_saved_step(step);
  });
}

/// A leaver that is cut off has no other way to learn that its copies can be spared.
void Saver::report_repaired() {
  if (!std::exchange(is_repair_unreported_, false)) return;
  auto event = state_.event_log.event("repaired");
  event.set_step(state_.saved_step);
  state_.event_log.log(std::move(event));
}

// ---- The disk as the second place.

/// Saves that lie too near go on in memory at their own pace, since most faults spare them. The
/// disk takes one after another, and only those are reported.
void Saver::use_disk_as_second_place() {
  const auto& order = state_.order();
  const auto& kept = order.kept();
  if (!order.has_kept() || state_.stage() != Stage::kRunning) return;
  const bool awaits_disk = kept.is_reported() && needs_disk(state_, kept.layout());
  if (state_.is_save_on_disk()) report_repaired();
  const Step written = std::min(kept.step(), order.checkpoint_step());
  // A better save is due at once, if this one is outgrown.
  if (awaits_disk && written > state_.saved_step && !state_.is_exposed() &&
      !state_.has_outgrown_save())
    promise(kept, written);
  if (state_.is_kept_on_disk()) return;
  if (ends_without_ledger(state_)) return checkpointer_.write_kept(tuning::kExitMargin);
  if (state_.is_ending()) return;
  if (!state_.is_save_on_disk() && (is_repair_unreported_ || is_about_to_lie_too_near())) {
    checkpointer_.write_kept_in_turn(true);
    return;
  }
  const bool is_unreported = awaits_disk && kept.step() > state_.saved_step;
  const bool keeps_orders_closed = kept.is_met() && state_.are_saves_on() &&
                                   is_on_two_nodes(state_, kept.layout()) &&
                                   !state_.context.has_passed(state_.opening.wanted_until);
  const bool is_owed = is_unreported && (lies_too_near(state_, kept.layout()) ||
                                         state_.context.settings().has_save_every());
  if (!is_owed && !((is_unreported || keeps_orders_closed) && has_disk_rested())) return;
  // These displace all other checkpoints, so they should be fit for an export too.
  const bool may_wait = state_.is_save_on_disk() && !state_.context.settings().has_save_every();
  if (!may_wait || !checkpointer_.request_between_iterations())
    checkpointer_.write_kept_in_turn(false);
}

/// Jobs with short supersteps save twice a second, which no shared disk should have to bear.
bool Saver::has_disk_rested() const {
  const auto& order = state_.order();
  const Seconds rest = std::clamp(tuning::kRestsInAWriting * order.checkpoint_s(),
                                  tuning::kLeastRestFromWriting, tuning::kMostRestFromWriting);
  return order.checkpoint_s() == 0 || state_.context.job_time() > order.checkpointed_at() + rest ||
         order.checkpoint().is_of_kept_save();
}

/// The save under way does, or the one that the leavers will wait for.
bool Saver::is_about_to_lie_too_near() const {
  const auto& order = state_.order();
  return lies_too_near(state_, order.next().layout()) ||
         (order.release_by() > 0 && lies_too_near(state_, next_layout(state_.context.record())));
}

}  // namespace bellows::protocol
