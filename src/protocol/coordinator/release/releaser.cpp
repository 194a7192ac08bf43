#include "protocol/coordinator/release/releaser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "protocol/coordinator/office/cover.hpp"
#include "protocol/coordinator/office/roster.hpp"
#include "protocol/coordinator/save/exposure.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

void Releaser::review() {
  std::vector<NodeId> leavers;
  for (const auto& member : office_.draft().members()) {
    if (member.has_deadline()) leavers.push_back(member.info().id());
  }
  // One at a time, or two could each count on the other's copies.
  for (const NodeId node : leavers) {
    const auto& member = *find_member(office_.draft(), node);
    if (may_go(member)) release(member);
  }
  prepare_last_resort();
  stop_without_a_boundary();
  go_on_without_the_late();
  say_who_stays();
}

/// Saved work comes before a deadline, and the scheduler should hear why its nodes are late.
void Releaser::say_who_stays() {
  if (office_.is_save_on_disk()) return;
  std::vector<std::string> late;
  for (const auto& member : office_.draft().members()) {
    if ((member.working() || member.has_left_tree()) && is_wanted_back(office_.draft(), member) &&
        is_out_of_time(member))
      late.push_back(member.info().name());
  }
  if (late.empty()) return;
  office_.chronicle.remind(
      "leavers stay",
      fmt::format("{} will stay past the deadline, until the save of step {} is on two other "
                  "nodes or on disk; a kill before that puts it at risk",
                  fmt::join(late, ", "), office_.saved_step));
}

void Releaser::release(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (leaver.working() && office_.order().has_kept()) {
    BELLOWS_CHECK(last_copy_.is_safe_without(node));
    BELLOWS_CHECK(office_.is_save_on_disk() || leaves_two_copies(node));
    const auto& kept = office_.order().kept();
    if (!is_on_two_nodes(office_, kept.layout()) || office_.lacks_second_copies() ||
        !leaves_two_copies(node))
      report_exposed(office_, kept.step());
    office_.changes.vouch_for_save(office_.order().kept().step());
  }
  if (!leaves_tree_first(leaver)) dismiss(leaver);
}

void Releaser::dismiss(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  // A sick node that nobody asked for must not exit as if all were well.
  const bool is_released = is_wanted_back(office_.draft(), leaver);
  office_.changes.announce(is_released ? "released" : "lost", leaver);
  office_.changes.remove(node, is_released ? wire::Departure::RELEASED : wire::Departure::REFUSED);
}

/// If a leaver may have to go before the save has two copies elsewhere, the disk takes its place.
void Releaser::prepare_last_resort() {
  saver_.hold_back(std::nullopt);
  const auto& order = office_.order();
  if (!office_.is_running() || order.cursor().finished() || office_.draft().restore().packed())
    return;
  provide_for_the_silent();
  provide_for_a_slow_repair();
  const Leavers leavers = working_leavers();
  if (leavers.count == 0 || office_.context.record().suspending()) return;
  const Seconds now = office_.context.job_time();
  const bool may_be_late = now + time_for_last_resort() > leavers.last_deadline;
  if (!office_.are_saves_on()) {
    if (may_be_late || (order.hurry() && leavers.last_deadline != kNever))
      write_tiles(std::max(now, leavers.last_deadline));
    return;
  }
  // Without a ledger, leavers go by their own clocks, once the disk has every save that they hold.
  // So a save replaces only one that is written, and only while there is time to write it too.
  const bool has_time_for_another =
      office_.is_kept_on_disk() &&
      now + office_.last_moments() + 2 * order.checkpoint_s() < leavers.last_deadline;
  if (may_be_late && office_.scribe.is_ledger_away() && order.has_kept() && !has_time_for_another)
    saver_.hold_back(leavers.last_deadline);
  if (office_.is_kept_on_disk()) return;
  const auto next = next_layout(office_.context.record()).number();
  const bool ends_on_one_node =
      awaits_checkpoint(office_, next) && !awaits_second_node(office_, next);
  const bool is_at_risk = order.hurry() || saver_.is_stuck() || ends_on_one_node;
  const Seconds within = tuning::kTimeInHand * (leavers.deadline - now);
  // The leavers' save cannot wait for a dispute, which may then need this one to be settled.
  const Step disputed = first_step_to_repeat(office_.draft());
  const bool predates_dispute = disputed != kNoStep && order.kept().step() < disputed;
  if (may_be_late || office_.is_a_leaver_due() || predates_dispute ||
      (is_at_risk && !office_.is_save_on_disk()))
    checkpointer_.write_kept(std::max(tuning::kExitMargin, within));
}

/// A node may have been asked for as it fell silent. Without a ledger it cannot be put out, and
/// only a checkpoint can then show it that it may go.
void Releaser::provide_for_the_silent() {
  auto& context = office_.context;
  const Seconds since = std::min(silent_since_, context.now() - context.failure_timeout());
  const auto has_copies = [&](const wire::Member& member) {
    return member.working() && office_.silent.contains(member.info().id());
  };
  silent_since_ = std::ranges::any_of(office_.draft().members(), has_copies) ? since : kNever;
  const Seconds by = silent_since_ + release_within(context.settings());
  if (office_.scribe.is_ledger_away() && context.has_passed(by - time_for_last_resort()) &&
      !office_.is_kept_on_disk())
    checkpointer_.write_kept(tuning::kExitMargin);
}

/// Leavers that are out of the tree, or cut off, stay until the save has its second copies again.
/// If those are slow, or there is no second node, the disk lets them go in time.
void Releaser::provide_for_a_slow_repair() {
  const auto& record = office_.draft();
  const auto& order = office_.order();
  const Seconds now = office_.context.job_time();
  // On one node, a later cut takes the repair's place, and has no second copies either.
  const bool is_needed = (is_repair(order.kept()) || !office_.is_save_on_disk()) &&
                         !office_.is_kept_on_disk() && office_.is_exposed();
  exposed_since_ = is_needed ? std::min(exposed_since_, now) : kNever;
  if (!is_needed) return;
  Seconds due_at = kNever;
  for (const auto& member : record.members()) {
    if (member.has_left_tree()) due_at = std::min(due_at, member.deadline());
  }
  // It may have been asked for as it fell silent.
  const Seconds notice =
      release_within(office_.context.settings()) - 2 * office_.context.failure_timeout();
  for (const auto& holder : record.departures()) {
    if (holder.awaited_until() != 0)
      due_at =
          std::min(due_at, holder.deadline() != 0 ? holder.deadline() : exposed_since_ + notice);
  }
  if (now + time_for_last_resort() > due_at) checkpointer_.write_kept(tuning::kExitMargin);
}

Releaser::Leavers Releaser::working_leavers() const {
  Leavers leavers;
  for (const auto& member : office_.draft().members()) {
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
  const auto& order = office_.order();
  return tuning::kTimeInHand * release_within(office_.context.settings()) +
         (office_.are_saves_on() ? 0 : tuning::kStepsToLeave * order.step_s()) +
         (office_.scribe.is_ledger_away() ? order.checkpoint_s() : 0);
}

/// For a job without saves, which has nothing else to go back to.
void Releaser::write_tiles(Seconds deadline) {
  if (has_fresh_checkpoint(office_.order(), deadline) || !office_.context.due(next_try_)) return;
  next_try_ = kNever;
  checkpointer_.request([this](Step /*step*/, const std::string& /*error*/) {
    next_try_ = office_.context.after(tuning::kRetry);
  });
}

bool Releaser::may_own_tiles(const wire::Member& member) const {
  return !office_.is_running() || office_.draft().restore().packed() ||
         office_.may_be_in(office_.order().cursor().layout(), member.info().id());
}

/// A suspension waits for the superstep to end, and its leavers would be killed with the save. So
/// in time for that to be written, the superstep is given up.
void Releaser::stop_without_a_boundary() {
  const auto& order = office_.order();
  if (!office_.is_running() || !office_.context.record().suspending() || office_.next_cursor ||
      order.cursor().finished() || !office_.are_saves_on() || office_.draft().has_halt())
    return;
  const bool is_on_disk = office_.is_kept_on_disk();
  const Seconds needed_s =
      is_on_disk ? office_.last_moments() : time_for_last_resort() + order.checkpoint_s();
  const Seconds now = office_.context.job_time();
  if (now + needed_s < working_leavers().last_deadline) return;
  // A suspension that the disk has refused is tried again, and then finds a superstep just begun.
  const Seconds usual_end = order.cursor().issued_at() + 2 * order.step_s();
  if (now < usual_end && usual_end < now + office_.last_moments() / 2) return;
  if (!is_on_disk && checkpointer_.has_just_failed()) return;
  office_.changes.announce("warning").set_why(
      "a deadline is near and the superstep has not ended, so the job is suspended as of its last "
      "save");
  recovery_.stop(suspension_of(office_.draft()));
}

/// The last resort, which needs no superstep. A leaver that is about to be killed with its tiles is
/// released instead, and the job goes on from its last save. All who are due go or none does, since
/// a new era would not help those that had to stay.
void Releaser::go_on_without_the_late() {
  if (office_.scribe.is_ledger_away()) return;
  const auto& order = office_.order();
  // A short notice is not to be spent on margins.
  const Seconds margin = std::min(2 * tuning::kExitMargin,
                                  tuning::kScantTime * release_within(office_.context.settings()));
  const Seconds soon = office_.context.job_time() + margin;
  std::vector<NodeId> due;
  bool is_anyone_late = false;
  for (const auto& member : office_.draft().members()) {
    if (!member.working() || !is_wanted_back(office_.draft(), member)) continue;
    if (member.last_deadline() > soon + margin / 2) continue;
    // One that has died, or left by its own clock, was not released. It is a loss like any other.
    if (contacts_.is_gone(member.info().id())) continue;
    due.push_back(member.info().id());
    is_anyone_late = is_anyone_late || (member.last_deadline() <= soon && may_own_tiles(member));
  }
  // With an old checkpoint, or a save that only its owners have, far more than minutes could be
  // lost.
  const bool is_bounded =
      office_.are_saves_on()
          ? order.kept().step() <= std::max(office_.saved_step, order.checkpoint_step())
          : office_.is_on_disk(order.cursor().step()) ||
                has_fresh_checkpoint(order, office_.context.job_time());
  if (!is_anyone_late || !is_bounded) return;
  const auto stays = [&, works = working_members(office_.draft())](NodeId node) {
    return works(node) && std::ranges::count(due, node) == 0;
  };
  const bool is_covered = office_.catalog.cover(kept_cut(office_), stays) == Cover::kTwo;
  if (!is_covered && !office_.is_save_on_disk()) return;
  if (last_copy_.judge(due) != LastCopy::Verdict::kMayGo) return;
  if (office_.saved_step > 0 && !is_covered) report_exposed(office_, office_.saved_step);
  if (office_.draft().has_restore()) recovery_.begin("a leaver's deadline has come");
  office_.changes.announce("warning").set_why(
      "a deadline has come before the leavers' tiles could be moved, so the job lets them go, and "
      "goes back to its last save");
  for (const NodeId node : due) {
    // A coordinator goes once it has handed over.
    node == office_.context.self() ? office_.changes.set_working(node, false)
                                   : dismiss(*find_member(office_.draft(), node));
  }
}

/// A machine may be switched off the moment that it is reported released, and its parent would wait
/// for its tally until the news had come. So it first stops being a working member, and is reported
/// only when tallies have come by a shape of the tree that has no need of it.
bool Releaser::leaves_tree_first(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  const bool has_time = office_.context.job_time() < leaver.deadline() - office_.last_moments();
  if (has_time && office_.is_running() && !office_.is_exposed()) {
    if (leaver.working()) {
      office_.changes.take_out_of_tree(node);
      awaited_shapes_[node] = office_.draft().shape() + 1;
    }
    const auto awaited = awaited_shapes_.find(node);
    if (awaited != awaited_shapes_.end() && office_.order().shape() < awaited->second) return true;
  }
  awaited_shapes_.erase(node);
  return false;
}

/// A loss may come between a leaver's going from the tree and its report. That is to find the save
/// on two nodes or on disk, whatever the deadline. One that only may have come back with
/// copies waits while that allows.
bool Releaser::waits_for_repair(const wire::Member& leaver) const {
  if (office_.is_save_on_disk() || (office_.is_running() && !office_.is_exposed())) return false;
  if (leaver.has_left_tree()) return true;
  if (office_.is_running() && !office_.lacks_second_copies()) return false;
  return office_.context.job_time() < leaver.deadline() - office_.last_moments() &&
         may_have_copies(office_.draft(), leaver);
}

bool Releaser::may_go(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (node == office_.context.self()) return false;
  if (!leaver.working()) {
    if (waits_for_repair(leaver)) return false;
    return !recovery_.holders().may_need_copies_of(leaver) &&
           (!leaver.queued() || !receives_in_drain(office_.draft(), node));
  }
  // The job is writing its last save to disk, and then lets every node go.
  if (office_.draft().has_halt()) return false;
  // A second node may be about to fail as the first did, and the job then needs every copy.
  const auto is_open = [](const auto& one) { return one.has_on_trial() && one.was_working(); };
  const bool has_time = office_.context.job_time() < leaver.deadline() - office_.last_moments();
  if (has_time && std::ranges::any_of(office_.draft().retirements(), is_open)) return false;
  if (has_no_tiles(node) && can_saves_spare(node) && last_copy_.is_safe_without(node)) return true;
  if (is_out_of_time(leaver) && !may_own_tiles(leaver) && can_saves_spare(node)) stop_writing(node);
  const bool is_overdue = office_.context.job_time() >= leaver.deadline() - tuning::kExitMargin;
  return is_overdue && office_.is_save_on_disk() && release_exposed(leaver);
}

bool Releaser::is_out_of_time(const wire::Member& leaver) const {
  return office_.context.job_time() >= leaver.last_deadline() - tuning::kExitMargin;
}

bool Releaser::has_no_tiles(NodeId node) const {
  if (!office_.is_running() || !office_.report_of(node).idle()) return false;
  return !takes_part(office_.draft().layout(), node) &&
         !office_.may_be_in(office_.order().cursor().layout(), node);
}

/// The kept save rests on it, or the next one will.
bool Releaser::is_needed_for_saves(NodeId node) const {
  const auto& order = office_.order();
  if (!order.has_kept() || office_.may_be_in(order.kept().layout(), node)) return true;
  return is_in_next_save(node);
}

bool Releaser::is_in_next_save(NodeId node) const {
  const auto& save = office_.order().next();
  return office_.may_be_in(save.layout(), node) || office_.may_be_in(save.source_layout(), node);
}

bool Releaser::can_saves_spare(NodeId node) const {
  if (!office_.are_saves_on()) return true;
  const auto& kept = office_.order().kept();
  // After a recovery onto one node, leavers may have the only other copies.
  if (is_needed_for_saves(node) || awaits_second_node(office_, kept.layout()) ||
      awaits_checkpoint(office_, kept.layout()))
    return false;
  // A job that ends on one node has only the disk for its second copies.
  if (kept.is_met() && !is_on_two_nodes(office_, kept.layout()) && office_.is_save_on_disk())
    return true;
  return leaves_two_copies(node) && !office_.lacks_second_copies();
}

/// Hundreds may be waiting for their tiles to reach the keepers, so the quick answer comes first.
bool Releaser::leaves_two_copies(NodeId node) const {
  const Cut kept = kept_cut(office_);
  // A cut that has moved has more holders than its layout names, and those may share a host.
  const auto layout = office_.context.layout(office_.order().kept().layout());
  const auto& goal = office_.order().kept();
  const bool is_moving = (goal.is_moving() || is_repair(goal)) && !goal.is_met() && layout;
  return office_.catalog.cover_without(node, kept) == Cover::kTwo &&
         office_.catalog.cover_without(node, kept, working_members(office_.draft())) ==
             Cover::kTwo &&
         (!is_moving || are_copies_apart_without(office_, kept, apartness_of(*layout), node));
}

/// At the deadline, the disk takes the place of second copies.
bool Releaser::release_exposed(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (!office_.is_running()) return false;
  if (office_.may_be_in(office_.order().cursor().layout(), node)) return false;
  if (!office_.are_saves_on()) {
    stop_writing(node);
    return false;
  }
  // The era has no save yet, and the first does without it.
  const bool is_spared_by_first_save =
      !office_.order().has_kept() && office_.order().has_next() && !is_in_next_save(node);
  if (is_needed_for_saves(node) && !is_spared_by_first_save) {
    const bool may_yet_be_freed = !saver_.is_stuck() && !is_out_of_time(leaver);
    if (saver_.accept_one_copy() || may_yet_be_freed || !office_.order().has_kept()) return false;
  }
  if (last_copy_.judge(node) != LastCopy::Verdict::kMayGo) return false;
  stop_writing(node);
  return has_no_tiles(node);
}

/// For a leaver that has nothing else to stay for.
void Releaser::stop_writing(NodeId leaver) {
  if (checkpointer_.is_written_by(leaver) && !office_.draft().suspending()) checkpointer_.abandon();
}

}  // namespace bellows::protocol
