#include "protocol/coordinator/leeway.hpp"

#include <algorithm>

#include "grid/skew/skewing.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

/// A stretch that fails loses all its lines, and skewed boxes fail in no fixed order. So a second
/// try goes step by step, and so does a job that is resumed, which may have failed just beyond.
bool may_fail_within(Step steps, Step from, const CoordinatorState& state, bool is_resumed) {
  const auto is_near = [&](Step step) {
    return std::max(step, from) - std::min(step, from) <= steps;
  };
  const auto is_tried_again = [&](const wire::Retirement& one) {
    return one.has_on_trial() && one.has_failed() && is_near(one.on_trial().step());
  };
  const std::optional<Step> stopped_at = state.event_log.inherited().last_step;
  return (stopped_at && is_near(*stopped_at) && is_resumed) ||
         std::ranges::any_of(state.draft().retirements(), is_tried_again);
}

/// Whatever is `unchecked` may steer the loop differently on each node. Frames are counted, and
/// fetched, by the cursors in the order. Only an owner's run of the loop keeps up, and the
/// coordinator's must.
bool can_owners_decide(const wire::Cursor& cursor, const CoordinatorState& state) {
  const grid::Engine& engine = state.context.engine();
  const grid::Chapters chapters = state.chapters.find(cursor.chapters().last());
  return engine.can_foresee() && engine.frame_bytes(0) == 0 &&
         state.context.settings().unchecked().empty() && !state.order().is_never_open() &&
         (!chapters || chapters->chain_bytes() <= tuning::kMostEnclosedBytes) &&
         owns_tiles(*state.context.layout(cursor.layout()), state.context.self());
}

/// Audits, fingerprints and the check of a replay all choose from the cursors in the order.
bool are_cursors_watched(const wire::Cursor& cursor, const CoordinatorState& state) {
  const auto& order = state.order();
  const Step saved_at = std::max(order.kept().step(), order.next().step());
  return order.has_audit() || has_open_dispute(state.draft()) ||
         cursor.step() <= order.first_run().step() ||
         cursor.step() < saved_at + tuning::kClosedStepsAfterSave;
}

}  // namespace

/// A resize is steered at every boundary, and a save can be made only at one.
Leeway leeway_from(const wire::Cursor& cursor, const CoordinatorState& state, Cautions cautions) {
  const grid::Skewing* skewing = state.context.engine().skewing();
  const bool may_skew = skewing != nullptr && skewing->allows(cursor.phase());
  const auto may_fail = [&](Step within) {
    return may_fail_within(within, cursor.step(), state, cautions.is_resumed);
  };
  if (cautions.needs_every_boundary || !is_at_rest(state) || cursor.finished() ||
      may_fail(2 * (may_skew
                        ? tuning::steps_in_long_stretch(state.context.engine().tiling().members())
                        : tuning::kStepsInStretch)))
    return {};
  Leeway leeway{tuning::kStepsInOpenStretch};
  if (const Step every = state.context.settings().save_every(); every > 0) {
    const Step due = std::max(state.order().kept().step(), state.order().next().step()) + every;
    leeway.steps = std::min(leeway.steps, due > cursor.step() ? due - cursor.step() : every);
  }
  leeway.may_open = can_owners_decide(cursor, state) && !are_cursors_watched(cursor, state) &&
                    !is_boundary_awaited(state) && !may_fail(tuning::kStepsInOpenStretch);
  return leeway;
}

bool is_at_rest(const CoordinatorState& state) {
  return state.draft().resizes().empty() && state.context.record().resizes().empty() &&
         state.draft().layout().number() == state.order().cursor().layout();
}

bool is_boundary_awaited(const CoordinatorState& state) {
  return !is_at_rest(state) || state.order().release_by() > 0 ||
         state.context.record().suspending();
}

}  // namespace bellows::protocol
