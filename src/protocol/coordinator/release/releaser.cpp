#include "protocol/coordinator/release/releaser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/release/tuning.hpp"
#include "protocol/coordinator/save/exposure.hpp"
#include "protocol/coordinator/save/single_faults.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/coordinator/state/drains.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {

void Releaser::review() {
  std::vector<NodeId> leavers;
  for (const auto& member : state_.draft().members()) {
    if (member.has_deadline()) leavers.push_back(member.info().id());
  }
  // One at a time, or two could each count on the other's copies.
  for (const NodeId node : leavers) {
    const auto& member = *state_.member(node);
    if (may_go(member)) release(member);
  }
  prepare_last_resort();
  stop_without_a_boundary();
  go_on_without_the_late();
  say_who_stays();
}

/// Saved work comes before a deadline, and the scheduler should hear why its nodes are late.
void Releaser::say_who_stays() {
  if (state_.is_save_on_disk()) return;
  std::vector<std::string> late;
  for (const auto& member : state_.draft().members()) {
    if ((member.working() || member.has_left_tree()) && is_wanted_back(state_.draft(), member) &&
        is_out_of_time(member))
      late.push_back(member.info().name());
  }
  if (late.empty()) return;
  state_.event_log.remind(
      "leavers stay",
      fmt::format("{} will stay past the deadline, until the save of step {} is on two other "
                  "nodes or on disk; a kill before that puts it at risk",
                  fmt::join(late, ", "), state_.saved_step));
}

void Releaser::release(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (leaver.working() && state_.order().has_kept()) {
    BELLOWS_CHECK(last_copy_.is_safe_without(node));
    BELLOWS_CHECK(state_.is_save_on_disk() || leaves_two_copies(node));
    const auto& kept = state_.order().kept();
    if (!is_on_two_nodes(state_, kept.layout()) || state_.lacks_second_copies() ||
        !leaves_two_copies(node))
      report_exposed(state_, kept.step());
    state_.changes.vouch_for_save(state_.order().kept().step());
  }
  if (!leaves_tree_first(leaver)) dismiss(leaver);
}

void Releaser::dismiss(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  // A sick node that nobody asked for must not exit as if all were well.
  const bool is_released = is_wanted_back(state_.draft(), leaver);
  state_.changes.announce(is_released ? "released" : "lost", leaver);
  state_.changes.remove(node, is_released ? wire::Departure::RELEASED : wire::Departure::REFUSED);
}

/// If a leaver may have to go before the save has two copies elsewhere, the disk takes its place.
void Releaser::prepare_last_resort() {
  saver_.hold_back(std::nullopt);
  const auto& order = state_.order();
  if (state_.stage() != Stage::kRunning || order.cursor().finished()) return;
  provide_for_the_silent();
  provide_for_a_slow_repair();
  const Leavers leavers = working_leavers();
  if (leavers.count == 0) return;
  if (state_.context.record().suspending()) {
    if (!state_.is_save_on_disk()) checkpointer_.write_kept_if_last_waits();
    return;
  }
  const Seconds now = state_.context.job_time();
  const bool may_be_late = now + time_for_last_resort() > leavers.last_deadline;
  if (!state_.are_saves_on()) {
    if (may_be_late || (order.hurry() && leavers.last_deadline != kNever))
      write_tiles(std::max(now, leavers.last_deadline));
    return;
  }
  // Without a ledger, leavers go by their own clocks, once the disk has every save that they hold.
  // So a save replaces only one that is written, and only while there is time to write it too.
  const bool has_time_for_another =
      state_.is_kept_on_disk() &&
      now + state_.last_moments() + 2 * order.checkpoint_s() < leavers.last_deadline;
  if (may_be_late && state_.record_writer.is_ledger_away() && order.has_kept() &&
      !has_time_for_another)
    saver_.hold_back(leavers.last_deadline);
  if (state_.is_kept_on_disk()) return;
  const auto next = next_layout(state_.context.record()).number();
  const bool ends_on_one_node =
      awaits_checkpoint(state_, next) && !awaits_second_node(state_, next);
  // Whatever the estimate says, a few slow copies can keep a leaver until its deadline.
  const bool is_last_call =
      now + 2 * (tuning::kLastCallForNextSave + order.checkpoint_s()) > leavers.deadline;
  const bool is_at_risk = order.hurry() || saver_.is_stuck() || ends_on_one_node || is_last_call;
  const Seconds within = tuning::kTimeInHand * (leavers.deadline - now);
  // The leavers' save cannot wait for a dispute, which may then need this one to be settled.
  const Step disputed = first_step_to_repeat(state_.draft());
  const bool predates_dispute = disputed != kNoStep && order.kept().step() < disputed;
  if (may_be_late || state_.is_a_leaver_due() || predates_dispute ||
      (is_at_risk && !state_.is_save_on_disk()))
    checkpointer_.write_kept(std::max(tuning::kExitMargin, within));
}

/// A node may have been asked for as it fell silent. Without a ledger it cannot be put out, and
/// only a checkpoint can then show it that it may go.
void Releaser::provide_for_the_silent() {
  auto& context = state_.context;
  const Seconds since = std::min(silent_since_, context.now() - context.failure_timeout());
  const auto has_copies = [&](const wire::Member& member) {
    return member.working() && state_.silent.contains(member.info().id());
  };
  silent_since_ = std::ranges::any_of(state_.draft().members(), has_copies) ? since : kNever;
  const Seconds by = silent_since_ + release_within(context.settings());
  if (state_.record_writer.is_ledger_away() && context.has_passed(by - time_for_last_resort()) &&
      !state_.is_kept_on_disk())
    checkpointer_.write_kept(tuning::kExitMargin);
}

/// Leavers that are out of the tree, or cut off, stay until the save has its second copies again.
/// If those are slow, or there is no second node, the disk lets them go in time.
void Releaser::provide_for_a_slow_repair() {
  const auto& record = state_.draft();
  const auto& order = state_.order();
  const Seconds now = state_.context.job_time();
  // On one node, a later cut takes the repair's place, and has no second copies either.
  const bool is_needed = (is_repair(order.kept()) || !state_.is_save_on_disk()) &&
                         !state_.is_kept_on_disk() && state_.is_exposed();
  exposed_since_ = is_needed ? std::min(exposed_since_, now) : kNever;
  if (!is_needed) return;
  Seconds due_at = kNever;
  for (const auto& member : record.members()) {
    if (member.has_left_tree()) due_at = std::min(due_at, member.deadline());
  }
  // It may have been asked for as it fell silent.
  const Seconds notice =
      release_within(state_.context.settings()) - 2 * state_.context.failure_timeout();
  for (const auto& holder : record.departures()) {
    if (holder.awaited_until() != 0)
      due_at =
          std::min(due_at, holder.deadline() != 0 ? holder.deadline() : exposed_since_ + notice);
  }
  if (now + time_for_last_resort() > due_at) checkpointer_.write_kept(tuning::kExitMargin);
}

Releaser::Leavers Releaser::working_leavers() const {
  Leavers leavers;
  for (const auto& member : state_.draft().members()) {
    if (!member.working() || !member.has_deadline()) continue;
    ++leavers.count;
    leavers.deadline = std::min(leavers.deadline, member.deadline());
    if (may_own_tiles(member))
      leavers.last_deadline = std::min(leavers.last_deadline, member.last_deadline());
  }
  return leavers;
}

/// Without saves, a boundary must come first. Without a ledger there is no other way to hope for,
/// so a slow disk is given the time that it needs.
Seconds Releaser::time_for_last_resort() const {
  const auto& order = state_.order();
  return tuning::kTimeInHand * release_within(state_.context.settings()) +
         (state_.are_saves_on() ? 0 : tuning::kStepsToLeave * order.step_s()) +
         (state_.record_writer.is_ledger_away() ? order.checkpoint_s() : 0);
}

/// For a job without saves, which has nothing else to go back to.
void Releaser::write_tiles(Seconds deadline) {
  if (has_fresh_checkpoint(state_.order(), deadline) || !state_.context.due(next_try_)) return;
  next_try_ = kNever;
  checkpointer_.request([this](Step /*step*/, const std::string& /*error*/) {
    next_try_ = state_.context.after(tuning::kRetry);
  });
}

bool Releaser::may_own_tiles(const wire::Member& member) const {
  return state_.stage() != Stage::kRunning ||
         state_.may_be_in(state_.order().cursor().layout(), member.info().id());
}

/// A suspension waits for the superstep to end, and its leavers would be killed with the save. So
/// in time for that to be written, the superstep is given up.
void Releaser::stop_without_a_boundary() {
  const auto& order = state_.order();
  if (!state_.has_cursor() || !state_.context.record().suspending() || state_.next_cursor ||
      order.cursor().finished() || !state_.are_saves_on() || state_.draft().has_halt())
    return;
  const bool is_on_disk = state_.is_kept_on_disk();
  const Seconds needed_s =
      is_on_disk ? state_.last_moments() : time_for_last_resort() + order.checkpoint_s();
  const Seconds now = state_.context.job_time();
  if (now + needed_s < working_leavers().last_deadline) return;
  // A suspension that the disk has refused is tried again, and then finds a superstep just begun.
  const Seconds usual_end = order.cursor().issued_at() + 2 * order.step_s();
  if (now < usual_end && usual_end < now + state_.last_moments() / 2) return;
  if (!is_on_disk && checkpointer_.has_just_failed()) return;
  state_.changes.announce("warning").set_why(
      "a deadline is near and the superstep has not ended, so the job is suspended as of its last "
      "save");
  recovery_.stop(suspension_of(state_.draft()));
}

/// The last resort, which needs no superstep. A leaver that is about to be killed with its tiles is
/// released instead, and the job goes on from its last save. All who are due go or none does, since
/// a new era would not help those that had to stay.
void Releaser::go_on_without_the_late() {
  if (state_.record_writer.is_ledger_away()) return;
  const auto& order = state_.order();
  // A short notice is not to be spent on margins.
  const Seconds margin = std::min(2 * tuning::kExitMargin,
                                  tuning::kScantTime * release_within(state_.context.settings()));
  const Seconds soon = state_.context.job_time() + margin;
  std::vector<NodeId> due;
  bool is_anyone_late = false;
  for (const auto& member : state_.draft().members()) {
    if (!member.working() || !is_wanted_back(state_.draft(), member)) continue;
    if (member.last_deadline() > soon + margin / 2) continue;
    // One that has died, or left by its own clock, was not released. It is a loss like any other.
    if (contacts_.is_gone(member.info().id())) continue;
    due.push_back(member.info().id());
    is_anyone_late = is_anyone_late || (member.last_deadline() <= soon && may_own_tiles(member));
  }
  // With an old checkpoint, or a save that only its owners have, far more than minutes could be
  // lost.
  const bool is_bounded =
      state_.are_saves_on()
          ? order.kept().step() <= std::max(state_.saved_step, order.checkpoint_step()) ||
                (order.kept().is_reported() && needs_disk(state_, order.kept().layout()))
          : state_.is_on_disk(order.cursor().step()) ||
                has_fresh_checkpoint(order, state_.context.job_time());
  if (!is_anyone_late || !is_bounded) return;
  const auto stays = [&, works = working_members(state_.draft())](NodeId node) {
    return works(node) && std::ranges::count(due, node) == 0;
  };
  const bool is_covered = state_.catalog.cover(kept_cut(state_), stays) == Cover::kTwo;
  if (!state_.is_save_on_disk() &&
      !are_copies_apart(state_, kept_cut(state_), apartness_needed(state_), stays))
    return;
  if (last_copy_.judge(due) != LastCopy::Verdict::kMayGo) return;
  if (state_.saved_step > 0 && !is_covered) report_exposed(state_, state_.saved_step);
  if (state_.draft().has_restore()) recovery_.begin("a leaver's deadline has come");
  state_.changes.announce("warning").set_why(
      "a deadline has come before the leavers' tiles could be moved, so the job lets them go, and "
      "goes back to its last save");
  for (const NodeId node : due) {
    // A coordinator goes once it has handed over.
    node == state_.context.self() ? state_.changes.set_working(node, false)
                                  : dismiss(*state_.member(node));
  }
}

/// A machine may be switched off the moment that it is reported released, and its parent would wait
/// for its tally until the news had come. So it first stops being a working member, and is reported
/// only when tallies have come by a shape of the tree that has no need of it.
bool Releaser::leaves_tree_first(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  const bool has_time = state_.context.job_time() < leaver.deadline() - state_.last_moments();
  if (has_time && state_.has_cursor() && !state_.is_exposed()) {
    if (leaver.working()) {
      state_.changes.take_out_of_tree(node);
      awaited_shapes_[node] = state_.draft().shape() + 1;
    }
    const auto awaited = awaited_shapes_.find(node);
    if (awaited != awaited_shapes_.end() && state_.order().shape() < awaited->second) return true;
  }
  awaited_shapes_.erase(node);
  return false;
}

/// A loss may come between a leaver's going from the tree and its report. That is to find the save
/// on two nodes or on disk, whatever the deadline. One that only may have come back with
/// copies waits while that allows.
bool Releaser::waits_for_repair(const wire::Member& leaver) const {
  if (state_.is_save_on_disk() || (state_.has_cursor() && !state_.is_exposed())) return false;
  if (leaver.has_left_tree()) return true;
  if (state_.has_cursor() && !state_.lacks_second_copies()) return false;
  return state_.context.job_time() < leaver.deadline() - state_.last_moments() &&
         may_have_copies(state_.draft(), leaver);
}

bool Releaser::may_go(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (node == state_.context.self()) return false;
  if (!leaver.working()) {
    if (waits_for_repair(leaver)) return false;
    const auto& view = state_.context.view();
    if (state_.has_cursor() &&
        state_.context.job_time() < leaver.deadline() - tuning::kExitMargin &&
        receives_for_earlier_leavers(view, state_.draft(), node))
      return false;
    return !recovery_.holders().may_need_copies_of(leaver) &&
           (!leaver.queued() || !receives_in_drain(state_.draft(), node));
  }
  // The job is writing its last save to disk, and then lets every node go.
  if (state_.draft().has_halt()) return false;
  // A second node may be about to fail as the first did, and the job then needs every copy.
  const auto is_open = [](const auto& one) { return one.has_on_trial() && one.was_working(); };
  const bool has_time = state_.context.job_time() < leaver.deadline() - state_.last_moments();
  if (has_time && std::ranges::any_of(state_.draft().retirements(), is_open)) return false;
  give_up_next_save_for(leaver);
  if (has_no_tiles(node) && can_saves_spare(node) && last_copy_.is_safe_without(node)) return true;
  if (is_out_of_time(leaver) && !may_own_tiles(leaver) && can_saves_spare(node)) stop_writing(node);
  const bool is_overdue = state_.context.job_time() >= leaver.deadline() - tuning::kExitMargin;
  return is_overdue && state_.is_save_on_disk() && release_exposed(leaver);
}

/// A stream of short notices must not keep the job from ever saving.
bool Releaser::stays_for_next_save(const wire::Member& leaver) const {
  return saver_.schedule().is_starved() && is_in_next_save(leaver.info().id()) &&
         state_.context.job_time() < leaver.last_deadline() - tuning::kLastCallForNextSave;
}

/// A deadline comes before a save that has yet to be promised.
void Releaser::give_up_next_save_for(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (state_.context.job_time() > leaver.deadline() - tuning::kLastCallForNextSave &&
      has_no_tiles(node) && is_in_next_save(node) && !stays_for_next_save(leaver) &&
      has_moved_from(state_, state_.order().kept(), node))
    saver_.withdraw_next();
}

bool Releaser::is_out_of_time(const wire::Member& leaver) const {
  return state_.context.job_time() >= leaver.last_deadline() - tuning::kExitMargin;
}

bool Releaser::has_no_tiles(NodeId node) const {
  if (!state_.has_cursor() || !state_.report_of(node).idle()) return false;
  return !takes_part(state_.draft().layout(), node) &&
         !state_.may_be_in(state_.order().cursor().layout(), node);
}

/// The kept save rests on it, or the next one will.
bool Releaser::is_needed_for_saves(NodeId node) const {
  const auto& order = state_.order();
  if (!order.has_kept()) return true;
  const bool is_in_kept = order.kept().is_moving() ? !has_moved_from(state_, order.kept(), node)
                                                   : state_.may_be_in(order.kept().layout(), node);
  return is_in_kept || is_in_next_save(node);
}

bool Releaser::is_in_next_save(NodeId node) const {
  const auto& save = state_.order().next();
  if (save.is_moving()) return !has_moved_from(state_, save, node);
  return state_.may_be_in(save.layout(), node) || state_.may_be_in(save.source_layout(), node);
}

bool Releaser::can_saves_spare(NodeId node) const {
  if (!state_.are_saves_on()) return true;
  const auto& kept = state_.order().kept();
  // After a recovery onto one node, leavers may have the only other copies.
  if (is_needed_for_saves(node) || awaits_second_node(state_, kept.layout()) ||
      awaits_checkpoint(state_, kept.layout()))
    return false;
  // A job that ends on one node has only the disk for its second copies.
  if (kept.is_met() && !is_on_two_nodes(state_, kept.layout()) && state_.is_save_on_disk())
    return true;
  return leaves_two_copies(node) && !state_.lacks_second_copies();
}

/// Hundreds may be waiting for their tiles to reach the keepers, so the quick answer comes first.
bool Releaser::leaves_two_copies(NodeId node) const {
  const Cut kept = kept_cut(state_);
  // A cut in repair has more holders than its layout names, and those may share a host.
  const auto layout = state_.context.layout(state_.order().kept().layout());
  const auto& goal = state_.order().kept();
  const bool is_in_repair = is_repair(goal) && !goal.is_met() && layout;
  return state_.catalog.cover_without(node, kept) == Cover::kTwo &&
         state_.catalog.cover_without(node, kept, working_members(state_.draft())) == Cover::kTwo &&
         (!is_in_repair || are_copies_apart_without(state_, kept, apartness_of(*layout), node));
}

/// At the deadline, the disk takes the place of second copies.
bool Releaser::release_exposed(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (!state_.has_cursor()) return false;
  if (state_.may_be_in(state_.order().cursor().layout(), node)) return false;
  if (!state_.are_saves_on()) {
    stop_writing(node);
    return false;
  }
  // The era has no save yet, and the first does without it.
  const bool is_spared_by_first_save =
      !state_.order().has_kept() && state_.order().has_next() && !is_in_next_save(node);
  if (state_.order().kept().is_moving()) {
    // The moves go on without it, and end the exposure sooner than a new save would.
    if (saver_.is_accepting() || stays_for_next_save(leaver)) return false;
  } else if (is_needed_for_saves(node) && !is_spared_by_first_save) {
    const bool may_yet_be_freed = !saver_.is_stuck() && !is_out_of_time(leaver);
    // An era's first save is given up only at the last deadline.
    const bool awaits_first_save = !state_.order().has_kept() && !is_out_of_time(leaver);
    if (saver_.accept_one_copy() || may_yet_be_freed || awaits_first_save) return false;
  }
  if (last_copy_.judge(node) != LastCopy::Verdict::kMayGo) return false;
  stop_writing(node);
  return has_no_tiles(node);
}

/// For a leaver that has nothing else to stay for.
void Releaser::stop_writing(NodeId leaver) {
  if (checkpointer_.is_written_by(leaver) && !state_.draft().suspending()) checkpointer_.abandon();
}

}  // namespace bellows::protocol
