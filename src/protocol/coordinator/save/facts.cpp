#include "protocol/coordinator/save/facts.hpp"

#include <algorithm>

#include "protocol/coordinator/save/early_cut.hpp"
#include "protocol/coordinator/save/exposure.hpp"
#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/state/backlogs.hpp"
#include "protocol/coordinator/state/cover.hpp"

namespace bellows::protocol {
namespace {

bool has_leavers(const CoordinatorState& state, std::uint64_t number) {
  const auto layout = state.context.layout(number);
  return !layout || std::ranges::any_of(layout->nodes(), [&](NodeId node) {
    const auto* member = state.context.view().member(node);
    return member == nullptr || is_draining(*member);
  });
}

/// A seed that is taken after the cut's step crosses a second time, for the cut. So that is ordered
/// before the last seeds have come only if a receiver would be idle, and if all others will have
/// theirs within the superstep under way.
bool is_seeded_enough(const CoordinatorState& state, const wire::Resize& resize) {
  const auto to_fetch = bytes_to_fetch(state.context, resize);
  const Seconds age = state.context.job_time() - resize.began_at();
  const Seconds until_boundary =
      state.order().cursor().issued_at() + resize.step_s() - resize.began_at();
  bool is_any_seeded = false;
  for (int i = 0; i < resize.nodes_size(); ++i) {
    const auto& seeding = state.seeding_of(resize, resize.nodes(i));
    is_any_seeded = is_any_seeded || seeding.seeded();
    if (!seeding.seeded() && age * static_cast<double>(to_fetch[i]) >=
                                 until_boundary * static_cast<double>(seeding.bytes_done()))
      return false;
  }
  return is_any_seeded;
}

/// The layout that takes the leavers' tiles, as soon as a cut of it can be begun.
std::optional<std::uint64_t> layout_to_drain_into(const CoordinatorState& state) {
  const auto& record = state.context.record();
  if (!state.do_all_know_the_layouts()) return std::nullopt;
  if (!state.has_switched()) {
    const auto committed = record.layout().number();
    return has_leavers(state, committed) ? std::nullopt : std::optional(committed);
  }
  if (!record.has_target()) return std::nullopt;
  const auto is_ready = [&](const wire::Resize& resize) { return is_seeded_enough(state, resize); };
  if (!std::ranges::all_of(resizes_in_target(record), is_ready)) return std::nullopt;
  return record.target().number();
}

/// Those of an earlier drain, who wait only for a save.
bool are_earlier_leavers_due(const CoordinatorState& state) {
  const auto& order = state.order();
  Seconds drained = kNever;
  Seconds draining = kNever;
  for (const auto& member : state.draft().members()) {
    if (!member.working() || !member.has_deadline()) continue;
    const NodeId node = member.info().id();
    if (state.may_be_in(order.cursor().layout(), node)) {
      draining = std::min(draining, member.deadline());
    } else if (!order.has_kept() || state.may_be_in(order.kept().layout(), node)) {
      drained = std::min(drained, member.deadline());
    }
  }
  return drained + order.step_s() < draining && is_last_chance_to_save(state, drained);
}

}  // namespace

bool is_aborted_plan(const CoordinatorState& state, std::uint64_t layout) {
  const auto& record = state.context.record();
  return layout > state.order().cursor().layout() && layout != record.layout().number() &&
         layout != record.target().number() &&
         std::ranges::count(record.resizes(), layout, &wire::Resize::former_target) == 0;
}

Facts facts_of(const CoordinatorState& state, double link_bytes_per_s) {
  const auto& order = state.order();
  const auto& record = state.context.record();
  Facts facts;
  facts.now = state.context.job_time();
  facts.in_force = order.cursor().layout();
  facts.has_live_tiles = !record.restore().write_only();
  facts.horizon = facts.has_live_tiles ? horizon_of(order) : order.cursor().step();
  facts.has_stopped = order.cursor().finished() || record.suspending() || !facts.has_live_tiles;
  facts.is_resizing = !record.resizes().empty();
  facts.saves.are_on = state.are_saves_on();
  facts.saves.is_kept_flawed = state.has_flawed_save();
  facts.saves.is_kept_outgrown = state.has_outgrown_save();
  facts.saves.is_exposed = state.is_exposed();
  if (const auto saving = state.context.layout(order.next().layout())) {
    facts.saves.is_next_outrun = state.context.layout_in_force()->nodes_size() >=
                                 tuning::kGrowthThatOutrunsASave * saving->nodes_size();
  }

  const auto works = working_members(state.draft());
  const auto describe = [&](std::uint64_t number) {
    if (number == 0 || facts.layouts.contains(number)) return;
    const auto layout = state.context.layout(number);
    // The receivers of a plan may be newcomers.
    const bool is_in_use = layout && number <= facts.in_force;
    facts.layouts[number] = {
        .is_aborted = is_aborted_plan(state, number),
        .has_lost_a_node = is_in_use && !std::ranges::all_of(layout->nodes(), works),
        .has_leavers = has_leavers(state, number),
        .has_one_node = !is_on_two_nodes(state, number),
        .would_expose = would_expose_needlessly(state, number)};
  };
  describe(facts.in_force);
  for (const auto* goal : goals_of(order)) {
    describe(goal->layout());
    describe(goal->source_layout());
  }
  if (facts.layouts.at(facts.in_force).has_leavers) {
    facts.drain = {.target = layout_to_drain_into(state),
                   .was_too_early = was_cut_too_early(state),
                   .cannot_commit = state.record_writer.is_ledger_away() && state.has_switched(),
                   .are_earlier_leavers_due = are_earlier_leavers_due(state)};
    facts.drain.is_early = !facts.drain.target && is_time_for_early_cut(state, link_bytes_per_s);
    if (facts.drain.is_early) facts.drain.target = record.target().number();
    describe(facts.drain.target.value_or(0));
  }
  if (order.has_next() && state.do_all_know_the_layouts() &&
      std::ranges::count(record.resizes(), order.next().layout(), &wire::Resize::former_target) >
          0) {
    facts.drain.redealt_target = record.target().number();
    describe(record.target().number());
  }
  return facts;
}

}  // namespace bellows::protocol
