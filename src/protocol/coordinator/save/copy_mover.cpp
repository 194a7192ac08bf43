#include "protocol/coordinator/save/copy_mover.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/save/copy_plan.hpp"
#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/state/backlogs.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/coordinator/state/drains.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {
namespace {

bool has_leavers(const wire::Record& record) {
  return std::ranges::any_of(
      record.members(), [](const auto& member) { return member.working() && is_draining(member); });
}

/// Then it is known where the leavers' tiles go, and their copies can follow.
bool is_target_final(const View& view) {
  const auto is_member = [&](NodeId node) { return view.member(node) != nullptr; };
  return std::ranges::all_of(next_layout(view.record()).nodes(), is_member) &&
         are_all_drains_planned(view, view.record());
}

/// The deadline whose seeds it waits for. It may be for one leaver's sake, and come from a later
/// one.
Seconds turn_of(const wire::CopyMove& move, const wire::Record& record) {
  for (const NodeId node : move.from()) {
    if (const auto* source = find_member(record, node))
      return is_draining(*source) ? std::max(move.due(), source->deadline()) : move.due();
  }
  return move.due();
}

/// It is the cut of a deep drain, or of a recovery that has done without the leavers.
bool is_fetched_from_leavers(const CoordinatorState& state, const wire::Goal& goal) {
  if (is_repair(goal)) return !state.context.record().restore().holders().empty();
  const auto source = state.context.layout(goal.source_layout());
  return source && is_deep_drain(*source, [&](NodeId node) {
           const auto* member = state.context.view().member(node);
           return member == nullptr || is_draining(*member);
         });
}

}  // namespace

void CopyMover::review() {
  const auto& order = state_.order();
  std::erase_if(courses_, [&](const auto& course) {
    return course.first != order.kept().cut() && course.first != order.next().cut();
  });
  if (state_.stage() != Stage::kRunning || state_.draft().coordinator() != state_.context.self())
    return;
  const auto awaits_keepers = [](const wire::Goal& goal) {
    return goal.is_moving() && goal.is_open();
  };
  if (state_.draft().copy_moves().empty() && !has_leavers(state_.draft()) &&
      !awaits_keepers(order.kept()) && !awaits_keepers(order.next()))
    return;
  if (is_deep_drain(state_.context.view(), state_.context.record().layout())) {
    for (const auto* goal : {&order.kept(), &order.next()}) {
      if (goal->is_moving()) courses_[goal->cut()].bar = Bar::kTooMany;
    }
  }
  watch(order.kept());
  watch(order.next());
  if (has_leavers(state_.draft()) &&
      state_.context.has_passed(looked_for_slow_at_ + tuning::kBetweenLooksAtBacklogs)) {
    looked_for_slow_at_ = state_.context.now();
    find_slow_keepers(order.kept());
    find_slow_keepers(order.next());
  }
  // From here on the view can stand for the draft.
  if (state_.record_writer.is_settled() && is_target_final(state_.context.view())) plan();
}

bool CopyMover::has_moves_for(const wire::Goal& goal) const {
  return std::ranges::count(state_.draft().copy_moves(), goal.cut(), &wire::CopyMove::cut) > 0;
}

bool CopyMover::has_slow_keeper(const wire::Goal& goal) const {
  const auto course = courses_.find(goal.cut());
  return course != courses_.end() && !course->second.slow_keepers.empty();
}

CopyMover::Bar CopyMover::bar_to(const wire::Goal& goal) const {
  const auto course = courses_.find(goal.cut());
  return course == courses_.end() ? Bar::kNone : course->second.bar;
}

/// A deep drain's cut has stand-ins of its own until it is kept, unless a keeper is slow. Copies
/// that have begun to move go on moving, however many of that layout's nodes go in the end.
bool CopyMover::is_movable(const wire::Goal& goal) const {
  const auto layout = state_.context.layout(goal.layout());
  const bool is_kept = &goal == &state_.order().kept();
  return layout && layout->nodes_size() > 1 && bar_to(goal) == Bar::kNone &&
         (is_kept ? !state_.has_flawed_save()
                  : goal.layout() == goal.source_layout() || has_slow_keeper(goal)) &&
         (goal.is_moving() || !is_deep_drain(state_.context.view(), *layout));
}

/// A copy may never come, whatever the cause. A new cut then frees the leaver. The clock runs only
/// once its tiles have gone, since copies wait for seeds.
void CopyMover::watch(const wire::Goal& goal) {
  if (!has_moves_for(goal)) return;
  Course& course = courses_[goal.cut()];
  std::map<Seconds, std::size_t> left;
  for (const auto& move : state_.draft().copy_moves()) {
    if (move.cut() != goal.cut() || move.due() == kNever) continue;
    if (state_.report_of(move.to()).cannot_hold() == goal.cut()) course.bar = Bar::kStuck;
    const Seconds turn = turn_of(move, state_.draft());
    for (const TileId tile : move.tiles()) {
      if (!state_.catalog.holds(move.to(), cut_of(goal), tile)) ++left[turn];
    }
  }
  const auto first = left.empty() ? std::pair(kNever, std::size_t{0})
                                  : std::pair(left.begin()->first, left.begin()->second);
  const auto has_tiles = [&](const wire::Member& member) {
    return is_draining(member) && member.deadline() <= first.first &&
           state_.may_be_in(state_.order().cursor().layout(), member.info().id());
  };
  if (std::exchange(course.first_left, first) != first || left.empty() ||
      std::ranges::any_of(state_.draft().members(), has_tiles))
    course.progressed_at = state_.context.now();
  const Seconds crossing_s =
      static_cast<double>(state_.context.engine().whole_bytes(0)) / survey_.link_bytes_per_s();
  const Seconds patience = state_.context.failure_timeout() + state_.order().step_s() +
                           tuning::kCrossingsOfStandstill * crossing_s;
  if (state_.context.has_passed(course.progressed_at + patience)) course.bar = Bar::kStuck;
}

/// Leavers need their tiles on two other nodes, and those need not be the keepers.
void CopyMover::find_slow_keepers(const wire::Goal& goal) {
  const auto layout = state_.context.layout(goal.layout());
  if (!goal.is_open() || !layout || goal.layout() > state_.order().cursor().layout() ||
      has_tiles_on_leavers(state_.context.view(), *layout) ||
      !is_fetched_from_leavers(state_, goal))
    return;
  Backlogs backlogs;
  for (TileId tile = 0; tile < state_.context.tile_count(); ++tile) {
    const NodeId keeper = keeper_of(*layout, tile);
    const Seconds crossing_s =
        static_cast<double>(state_.context.engine().whole_bytes(tile)) / survey_.link_bytes_per_s();
    backlogs[keeper].whole_s += crossing_s;
    if (!state_.catalog.holds(keeper, cut_of(goal), tile)) backlogs[keeper].left_s += crossing_s;
  }
  const auto usual_s = most_usual_backlog(backlogs, stall_budget(state_.context.settings()));
  for (const auto& [node, backlog] : backlogs) {
    if (backlog.left_s > usual_s.value_or(kNever) &&
        courses_[goal.cut()].slow_keepers.insert(node).second)
      planned_for_ = {};
  }
}

void CopyMover::plan() {
  const auto& order = state_.order();
  const auto& record = state_.draft();
  const std::tuple now(record.version(), order.kept().cut(), order.kept().is_open(),
                       order.next().cut(), order.cursor().layout());
  if (std::exchange(planned_for_, now) == now && has_leavers(record)) return;

  CopyPlan plan(state_, survey_.link_bytes_per_s());
  for (const auto* goal : {&order.next(), &order.kept()}) {
    if (goal->cut() == 0) continue;
    Bar& bar = courses_[goal->cut()].bar;
    if (bar == Bar::kNoPlace) bar = Bar::kNone;
    if (is_movable(*goal) && !plan.add(*goal, courses_[goal->cut()].slow_keepers))
      bar = Bar::kNoPlace;
  }
  // Those that are done or void can wait for the next change.
  if (plan.has_new_moves() || (plan.moves().empty() && !record.copy_moves().empty()))
    state_.changes.set_copy_moves(plan.moves());
}

/// A lone drain that cannot move the kept save's copies makes a cut of its target. That takes no
/// bytes from the leavers, but the next request would undo it. The next cut cannot make a drain
/// deep, or it would be withdrawn for that and ordered again, for ever.
bool CopyMover::is_shallow() const {
  const auto& order = state_.order();
  const auto& view = state_.context.view();
  const auto in_force = state_.context.layout_in_force();
  if (is_deep_drain(view, *in_force) || in_force->nodes_size() == 1 ||
      bar_to(order.kept()) == Bar::kNoPlace)
    return false;
  const auto has_been_drained = [&](const wire::Member& member) {
    return member.working() && is_draining(member) && !takes_part(*in_force, member.info().id());
  };
  return is_movable(order.kept()) || (order.next().is_moving() && is_movable(order.next())) ||
         std::ranges::count_if(view.record().resizes(), &wire::Resize::drain) > 1 ||
         std::ranges::any_of(view.record().members(), has_been_drained);
}

void CopyMover::describe(Facts& facts) const {
  const auto& order = state_.order();
  for (const auto* goal : {&order.kept(), &order.next()}) {
    if (goal->cut() == 0 || !facts.layouts.at(goal->layout()).has_leavers) continue;
    if (is_movable(*goal)) facts.movable.insert(goal->cut());
    if (has_moved_from_the_gone(state_, *goal)) facts.moved.insert(goal->cut());
    if (goal == &order.next() && bar_to(*goal) == Bar::kStuck) facts.failed.insert(goal->cut());
  }
  facts.drain.is_shallow = facts.layouts.at(facts.in_force).has_leavers && is_shallow();
  facts.drain.has_leavers = has_moves_for(order.kept()) && has_leavers(state_.draft());
  const auto in_force = state_.context.layout_in_force();
  const auto leavers = std::ranges::count_if(in_force->nodes(), [&](NodeId node) {
    const auto* member = state_.context.view().member(node);
    return member != nullptr && is_draining(*member);
  });
  facts.drain.needs_all_links =
      static_cast<double>(leavers) >
      std::max(2.0, tuning::kLeaversBesideANewSave * in_force->nodes_size());
}

}  // namespace bellows::protocol
