#include "protocol/coordinator/save/single_faults.hpp"

#include <algorithm>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/save/exposure.hpp"
#include "protocol/coordinator/save/tuning.hpp"

namespace bellows::protocol {

plan::Apartness apartness_needed(const CoordinatorState& state, const wire::Layout& layout) {
  const wire::NodeInfo* first = nullptr;
  bool has_two_hosts = false;
  bool has_two_racks = false;
  bool has_stable_node = false;
  bool does_any_stay = false;
  for (const auto& member : state.draft().members()) {
    const auto& info = member.info();
    const bool stays = may_keep_copies(state.draft(), member);
    if (!stays && !takes_part(layout, info.id())) continue;
    does_any_stay = does_any_stay || stays;
    if (first == nullptr) first = &info;
    has_two_hosts = has_two_hosts || info.host() != first->host();
    has_two_racks = has_two_racks || info.rack() != first->rack();
    has_stable_node = has_stable_node || (stays && !info.preemptible());
  }
  const bool crosses_racks = has_two_racks && !state.context.settings().saves_within_rack();
  return plan::apartness(!has_two_hosts || !does_any_stay, !crosses_racks, !has_stable_node);
}

bool lies_too_near(const CoordinatorState& state, const wire::Layout& layout) {
  return layout.nodes_size() > 1 &&
         !apartness_of(layout).outlives_all_of(apartness_needed(state, layout));
}

bool lies_too_near(const CoordinatorState& state, std::uint64_t layout) {
  const auto known = state.context.layout(layout);
  return known && lies_too_near(state, *known);
}

bool needs_disk(const CoordinatorState& state, std::uint64_t layout) {
  const bool may_all_die = is_open(state.order()) || ends_without_ledger(state) ||
                           !state.context.has_passed(state.opening.counts_until) ||
                           state.order().cursor().step() < state.broken_off_at;
  return (may_all_die && layout != 0 && is_on_two_nodes(state, layout)) ||
         lies_too_near(state, layout);
}

bool ends_without_ledger(const CoordinatorState& state) {
  const auto stays = [&](const wire::Member& member) {
    return member.working() && !member.has_deadline() && !state.silent.contains(member.info().id());
  };
  return state.record_writer.is_ledger_away() && !state.context.record().suspending() &&
         std::ranges::none_of(state.draft().members(), stays);
}

/// Orders close again if the disk fails or falls far behind, so that saves are reported without it.
bool ask_to_open(CoordinatorState& state) {
  const auto& order = state.order();
  if (!is_on_two_nodes(state, order.cursor().layout())) return true;
  const Seconds now = state.context.job_time();
  const bool may_open = state.is_save_on_disk() && (order.kept().step() <= state.saved_step ||
                                                    has_fresh_checkpoint(order, now));
  // No later save may be reported while this one is written, or the disk would never catch up.
  const bool is_being_written =
      order.checkpoint().is_of_kept_save() &&
      now < order.checkpoint().began_at() + state.context.failure_timeout();
  const Seconds until = state.context.now() + tuning::kBetweenOpenOrders;
  state.opening = {until, may_open || is_being_written ? until : state.opening.counts_until};
  return may_open;
}

bool is_one_fault_from_loss(const CoordinatorState& state) {
  return !state.is_save_on_disk() && lies_too_near(state, state.order().kept().layout());
}

}  // namespace bellows::protocol
