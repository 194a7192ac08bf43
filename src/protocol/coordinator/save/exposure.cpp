#include "protocol/coordinator/save/exposure.hpp"

#include <algorithm>

#include "protocol/coordinator/save/tuning.hpp"

namespace bellows::protocol {
namespace {

bool is_known_to_be_exposed(const CoordinatorState& state) {
  const auto& order = state.order();
  return order.has_exposed_after() && order.exposed_after() == state.saved_step;
}

}  // namespace

bool is_on_two_nodes(const CoordinatorState& state, std::uint64_t layout) {
  const auto known = state.context.layout(layout);
  return !known || known->nodes_size() > 1;
}

bool awaits_second_node(const CoordinatorState& state, std::uint64_t layout) {
  const auto stays = [](const wire::Member& member) { return !member.has_deadline(); };
  // By the published record too, since an eviction lapses if the ledger does not take it.
  return !is_on_two_nodes(state, layout) && !is_known_to_be_exposed(state) &&
         state.context.tile_count() > 1 &&
         (std::ranges::count_if(state.draft().members(), stays) > 1 ||
          std::ranges::count_if(state.context.record().members(), stays) > 1);
}

bool awaits_checkpoint(const CoordinatorState& state, std::uint64_t layout) {
  const auto is_leaving = [](const auto& member) {
    return member.working() && member.has_deadline();
  };
  return !is_on_two_nodes(state, layout) && !state.is_save_on_disk() &&
         !is_known_to_be_exposed(state) && std::ranges::any_of(state.draft().members(), is_leaving);
}

/// If the grow fails, a save on the one node must still be made in time.
bool would_expose_needlessly(const CoordinatorState& state, std::uint64_t layout) {
  const auto in_force = state.order().cursor().layout();
  // A save on one node waits for the disk, which one on two nodes need not.
  if (layout < in_force && awaits_checkpoint(state, layout) && is_on_two_nodes(state, in_force))
    return true;
  if (state.has_outgrown(layout)) return true;
  if (layout == state.stopgap.layout && !state.context.has_passed(state.stopgap.until) &&
      state.order().release_by() > 0 && state.is_a_step_back(layout) && state.has_time_for_audits())
    return true;
  if (!awaits_second_node(state, layout)) return false;
  Seconds earliest = kNever;
  for (const auto& member : state.draft().members()) {
    if (member.has_deadline() && member.working()) earliest = std::min(earliest, member.deadline());
  }
  return earliest != kNever && !is_last_chance_to_save(state, earliest);
}

bool is_last_chance_to_save(const CoordinatorState& state, Seconds deadline) {
  const Seconds needed = state.last_moments() + tuning::kStepsToSave * state.order().step_s();
  return state.context.job_time() + needed >= deadline;
}

bool report_exposed(CoordinatorState& state, Step step) {
  if (is_known_to_be_exposed(state)) return false;
  state.edit_order().set_exposed_after(state.saved_step);
  state.changes.announce("exposed").set_step(step);
  return true;
}

}  // namespace bellows::protocol
