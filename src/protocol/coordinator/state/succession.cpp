#include "protocol/coordinator/state/succession.hpp"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

namespace bellows::protocol {

bool is_at_a_standstill(const CoordinatorState& state) {
  return state.stage() != Stage::kRunning || state.is_ending();
}

bool must_yield(const CoordinatorState& state) {
  const NodeId self = state.context.self();
  return state.member(self)->cannot_write() ||
         (is_to_be_lost(state.draft(), self) && is_at_a_standstill(state));
}

const wire::Member* choose_successor(const CoordinatorState& state) {
  // The oldest is the most likely to know every layout that a save still rests on.
  const auto merit = [&](const wire::Member& member) {
    const bool disk_works = state.report_of(member.info().id()).disk_trouble().empty();
    return std::tuple(!member.cannot_write(), member.has_deadline() ? member.deadline() : kNever,
                      disk_works, member.working(), !member.info().preemptible(),
                      -member.joined_at());
  };
  const auto& record = state.draft();
  const NodeId self = state.context.self();
  const bool stands_still = is_at_a_standstill(state);
  const bool is_leaving = find_member(record, self)->has_deadline();
  // A coordinator that has been drained must not wait for the drain of those who took its tiles.
  const bool is_drained = is_leaving && state.has_cursor() && !takes_part(record.layout(), self);
  // If no node stays, the job can end only with a checkpoint, which a leaver must then publish.
  const bool anyone_will_do =
      must_yield(state) &&
      (stands_still || std::ranges::all_of(record.members(), &wire::Member::has_deadline));
  const auto is_fit = [&](const wire::Member& member) {
    const NodeId node = member.info().id();
    if (node == self || is_to_be_lost(record, node)) return false;
    if (!member.working() && state.silent.contains(node)) return false;
    // It would only hand the role back.
    if (member.cannot_write() && (stands_still || !is_leaving)) return false;
    if (anyone_will_do) return member.working() || !member.has_deadline();
    if (member.has_deadline()) return is_drained && takes_part(record.layout(), node);
    return member.working() || !state.has_cursor();
  };
  const wire::Member* successor = nullptr;
  for (const auto& member : state.draft().members()) {
    if (!is_fit(member)) continue;
    if (successor == nullptr || merit(member) > merit(*successor)) successor = &member;
  }
  return successor;
}

wire::Succession bequeath(CoordinatorState& state, wire::Record record) {
  wire::Succession succession;
  *succession.mutable_order() = state.order();
  // What was announced after the last write goes with this node, and must be announced again.
  const auto& unwritten = state.draft().events();
  if (std::ranges::find(unwritten, "exposed", &wire::Event::event) != unwritten.end())
    succession.mutable_order()->clear_exposed_after();
  succession.set_saved_step(state.saved_step);
  *succession.mutable_phase_times() = state.phase_times;
  if (state.next_cursor) *succession.mutable_next_cursor() = *state.next_cursor;
  std::set needed{state.order().checkpoint().layout(), state.order().cursor().layout()};
  for (const auto* goal : goals_of(state.order()))
    needed.insert({goal->layout(), goal->source_layout()});
  for (const auto& snapshot : state.order().snapshots()) needed.insert(snapshot.layout());
  for (const auto number : needed) {
    if (const auto layout = state.context.layout(number)) *succession.add_layouts() = *layout;
  }
  for (auto& inventory : state.catalog.inventories())
    *succession.add_catalog() = std::move(inventory);
  *record.mutable_events() = state.event_log.arrears();
  *succession.mutable_record() = std::move(record);
  return succession;
}

wire::Order inherited_order(const wire::Succession& succession) {
  auto order = succession.order();
  order.clear_trial();
  return order;
}

void inherit(CoordinatorState& state, const wire::Succession& succession) {
  for (const auto& layout : succession.layouts()) state.context.remember(layout);
  state.saved_step = std::max(state.saved_step, succession.saved_step());
  state.phase_times = succession.phase_times();
  if (succession.has_next_cursor()) state.next_cursor = succession.next_cursor();
  for (const auto& inventory : succession.catalog()) state.catalog.hear(inventory);
}

}  // namespace bellows::protocol
