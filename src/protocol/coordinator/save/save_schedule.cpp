#include "protocol/coordinator/save/save_schedule.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {
namespace {

/// The job has doubled since its save, most members are at work, and all the rest are seeding.
bool is_regrow_nearly_over(const CoordinatorState& state) {
  const auto& record = state.context.record();
  const auto saved = state.context.layout(state.order().kept().layout());
  const int nodes = record.layout().nodes_size();
  if (!saved || nodes < tuning::kGrowthThatOutrunsASave * saved->nodes_size() ||
      record.has_target())
    return false;
  int seeding = 0;
  for (const auto& wave : record.resizes()) seeding += wave.nodes_size();
  return seeding < nodes && nodes + seeding >= record.members_size();
}

/// Of some leaver. Those are then nearly across, but would trickle behind a new save.
bool waits_only_for_copies(const CoordinatorState& state) {
  const auto& record = state.context.record();
  const auto& kept = state.order().kept();
  return kept.is_moving() && std::ranges::any_of(record.members(), [&](const wire::Member& member) {
           const NodeId node = member.info().id();
           return member.working() && is_draining(member) && !takes_part(record.layout(), node) &&
                  !has_moved_from(state, kept, node);
         });
}

}  // namespace

void SaveSchedule::watch() {
  budget_.watch();
  frame_room_.watch();
  if (!state_.context.record().resizes().empty())
    resizing_since_ = std::min(resizing_since_, state_.context.now());
  const bool lacks_room = state_.total != nullptr && state_.total->lacks_room();
  if (std::exchange(lacks_room_, lacks_room) && !lacks_room && state_.order().save_is_near())
    state_.needs_review = true;
}

void SaveSchedule::describe(Facts& facts) const {
  facts.saves.is_time = is_time_for_one();
  facts.saves.is_overdue = budget_.is_overdue();
  facts.saves.is_starved = is_starved();
  // Saves at a rate that was asked for do not wait to see whether a stream lasts.
  facts.drain.has_lasted = have_drains_lasted() || (state_.context.settings().has_save_every() &&
                                                    state_.requests.are_a_stream());
  facts.drain.may_give_up_save =
      !state_.requests.are_a_stream() && !have_drains_lasted() && given_up_for_drains_ == 0;
  facts.saves.goes_before_seeds = budget_.is_overdue() && have_seeds_had_their_turn();
  facts.should_wait_for_room = should_wait_for_room();
}

void SaveSchedule::note(const Facts& facts, const Reconciled& result) {
  const auto& order = state_.order();
  const auto& next = result.goals.next;
  const bool is_draining = facts.layouts.at(facts.in_force).has_leavers && !facts.has_stopped;
  if (is_draining) {
    draining_since_ = std::min(draining_since_, state_.context.now());
    drained_at_ = state_.context.now();
  } else if (state_.context.has_passed(drained_at_ + tuning::kBreakInDrains)) {
    draining_since_ = kNever;
  }
  if (is_draining) gives_way_since_ = std::min(gives_way_since_, state_.context.now());
  if ((next ? next->cut() : 0) != order.next().cut()) {
    if (order.has_next() && gives_way_since_ != kNever) ++given_up_for_drains_;
    if (order.has_next() && state_.context.settings().has_save_every()) budget_.gave_up();
    if (next) budget_.began(waited_for_room() + facts.now - next->ordered_at());
  }
  if (result.wants_room != order.save_is_near()) near_since_ = state_.context.now();
}

void SaveSchedule::succeeded() {
  budget_.succeeded();
  resizing_since_ = kNever;
  stop_giving_way();
}

void SaveSchedule::stop_giving_way() {
  gives_way_since_ = kNever;
  given_up_for_drains_ = 0;
}

bool SaveSchedule::are_saves_too_slow_to_spare() const {
  const Seconds so_far = state_.order().has_next() ? budget_.since_last() : 0;
  return state_.context.settings().has_save_every() &&
         std::max(budget_.last_took(), so_far) > tuning::kLongestWaitForCopies;
}

bool SaveSchedule::needs_the_room() const {
  const auto& order = state_.order();
  return frame_room_.is_used_up() && order.has_next() && order.release_by() == 0 &&
         state_.draft().resizes().empty() && state_.has_switched();
}

bool SaveSchedule::is_time_for_one() const {
  const auto& order = state_.order();
  const auto& settings = state_.context.settings();
  if (frame_room_.wants_a_save()) return true;
  if (settings.has_save_every())
    return horizon_of(order) - order.kept().step() >= settings.save_every();
  if (waits_only_for_copies(state_) && !is_starved()) return false;
  if (order.save_is_near()) return true;
  // In a resize it would only wait behind the seeds, and grow stale. And a loss goes back to the
  // save's layout, so one made just before a switch would undo the whole resize.
  const bool is_moving = !have_drains_lasted() &&
                         (!state_.context.record().resizes().empty() || !state_.has_switched());
  if (!is_moving && would_a_loss_undo_a_grow()) return true;
  if (is_moving && !have_seeds_had_their_turn()) return false;
  return budget_.since_last() >=
         (is_moving && !budget_.is_overdue() ? 2 : 1) * budget_.interval(have_drains_lasted());
}

/// Seeds have the links for as long as a save takes, which is enough to send all of the state once.
/// Otherwise slow saves, of which one is always overdue, would stop the grow that makes them quick.
/// A save near the end of a regrow would be as slow as the owners that the last seeds come from, so
/// it is sooner done after those.
bool SaveSchedule::have_seeds_had_their_turn() const {
  Seconds turn = budget_.last_took();
  if (is_regrow_nearly_over(state_))
    turn = std::max(turn, std::min(2 * turn, tuning::kMostAtRisk - tuning::kGivesWay));
  return !state_.order().has_kept() || state_.context.has_passed(resizing_since_ + turn);
}

bool SaveSchedule::have_drains_lasted() const {
  return drained_at_ > draining_since_ + tuning::kGivesWay;
}

bool SaveSchedule::would_a_loss_undo_a_grow() const {
  const auto saved = state_.context.layout(state_.order().kept().layout());
  const auto in_force = state_.context.layout_in_force();
  return saved && in_force &&
         in_force->nodes_size() >= tuning::kGrowthWorthASave * saved->nodes_size();
}

/// One drain may put saves off, since its leavers would otherwise be killed with their tiles.
/// Drains in a row may not, nor may one that never ends.
bool SaveSchedule::is_starved() const {
  return budget_.is_overdue() &&
         (given_up_for_drains_ >= tuning::kSavesGivenUpForDrains ||
          state_.context.has_passed(gives_way_since_ + tuning::kLongestGivingWay));
}

Seconds SaveSchedule::waited_for_room() const {
  return state_.order().save_is_near() ? state_.context.now() - near_since_ : 0;
}

bool SaveSchedule::should_wait_for_room() const {
  const auto& order = state_.order();
  if (!lacks_room_ || order.hurry() || frame_room_.wants_a_save()) return false;
  const Seconds left = order.release_by() > 0 ? order.release_by() - state_.context.job_time()
                                              : release_within(state_.context.settings());
  return waited_for_room() < tuning::kTimeToMakeRoom * left;
}

void SaveSchedule::bequeath(wire::Timers& timers) const {
  const Seconds now = state_.context.now();
  budget_.bequeath(timers);
  if (resizing_since_ != kNever) timers.set_resizing_for(now - resizing_since_);
  if (gives_way_since_ != kNever) timers.set_giving_way_for(now - gives_way_since_);
  timers.set_saves_given_up(given_up_for_drains_);
}

void SaveSchedule::inherit(const wire::Timers& timers) {
  const Seconds now = state_.context.now();
  budget_.inherit(timers);
  if (timers.has_resizing_for()) resizing_since_ = now - timers.resizing_for();
  if (timers.has_giving_way_for()) gives_way_since_ = now - timers.giving_way_for();
  given_up_for_drains_ = static_cast<int>(timers.saves_given_up());
}

}  // namespace bellows::protocol
