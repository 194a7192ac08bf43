#include "protocol/coordinator/status.hpp"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "protocol/coordinator/save/single_faults.hpp"
#include "protocol/coordinator/state/cover.hpp"
#include "protocol/core/phase_times.hpp"

namespace bellows::protocol {
namespace {

wire::ResizeStatus describe(const CoordinatorState& state, const Survey& survey,
                            const wire::Resize& resize) {
  wire::ResizeStatus status;
  status.set_id(resize.id());
  status.set_from(resize.from_count());
  status.set_to(resize.to_count());
  status.set_bytes(resize.bytes());
  const bool seeded = std::ranges::all_of(
      resize.nodes(), [&](NodeId node) { return state.seeding_of(resize, node).seeded(); });
  status.set_bytes_done(std::min(state.bytes_done(resize), resize.bytes()));
  status.set_phase(seeded ? "following" : "seeding");
  const auto done = static_cast<double>(status.bytes_done());
  const Seconds elapsed = state.context.job_time() - resize.began_at();
  const double rate =
      done > 0 && elapsed > 1 ? done / elapsed : survey.link_bytes_per_s() * resize.nodes_size();
  status.set_seconds_left((static_cast<double>(resize.bytes()) - done) / rate +
                          state.order().step_s() / 2);
  return status;
}

void describe_nodes(const CoordinatorState& state, const Survey& survey, const View& view,
                    wire::JobStatus& status) {
  const auto& layout = view.record().layout();
  std::unordered_map<NodeId, std::uint32_t> tiles;
  std::vector<std::uint32_t> counts(layout.nodes().size());
  for (const auto owner : layout.owners()) ++counts[owner];
  for (int i = 0; i < layout.nodes_size(); ++i) tiles[layout.nodes(i)] = counts[i];
  std::set<NodeId> receivers;
  for (const auto& resize : view.record().resizes()) {
    receivers.insert(resize.nodes().begin(), resize.nodes().end());
  }
  for (const auto& member : view.record().members()) {
    const NodeId id = member.info().id();
    auto& node = *status.add_nodes();
    *node.mutable_info() = member.info();
    node.set_tiles(tiles[id]);
    node.set_busy_s(survey.busy_s(id) / std::max(1U, member.info().threads()));
    node.set_memory_bytes(state.report_of(id).memory_bytes());
    if (member.has_deadline()) node.set_deadline(member.deadline());
    node.set_state(retirement_of(view.record(), id) != nullptr ? "sick"
                   : member.has_deadline()                     ? "leaving"
                   : node.tiles() > 0                          ? "active"
                   : receivers.contains(id)                    ? "joining"
                                                               : "spare");
  }
}

/// Whose copies clients are told of. The nodes hear of a loss only once the history has it, which a
/// slow disk can put off.
Catalog::Counts shown_holders(const CoordinatorState& state, const View& view) {
  return [&](NodeId node) { return view.is_working(node) && !state.record_writer.is_lost(node); };
}

bool lacks_a_copy(const CoordinatorState& state, const View& view) {
  return state.order().has_kept() &&
         state.catalog.cover(kept_cut(state), shown_holders(state, view)) < Cover::kTwo;
}

/// For a coordinator that only winds up a job which has finished. The history may lack its end.
Step final_step(const wire::Record& record, const wire::Order& order) {
  Step step = order.checkpoint_step();
  for (const auto& event : record.events()) {
    if (event.event() == "finished") step = event.step();
  }
  return step;
}

void describe_holders(const CoordinatorState& state, const View& view, wire::JobStatus& status) {
  const auto is_shown = shown_holders(state, view);
  for (const auto& nodes : state.catalog.holders(kept_cut(state))) {
    auto& holders = *status.add_holders();
    for (const NodeId node : nodes) {
      if (is_shown(node)) holders.add_nodes(static_cast<std::uint32_t>(*view.position(node)));
    }
  }
}

}  // namespace

bool has_whole_layout(const View& view) {
  return std::ranges::all_of(view.record().layout().nodes(),
                             [&](NodeId node) { return view.member(node) != nullptr; });
}

wire::JobStatus describe_job(const CoordinatorState& state, const Survey& survey, const View& view,
                             bool with_layout) {
  const auto& record = view.record();
  const auto& order = state.order();
  wire::JobStatus status;
  status.set_state(record.state());
  status.set_term(record.term());
  status.set_now(state.context.job_time());
  status.set_step(order.has_cursor() ? order.cursor().step() : order.saved_step());
  if (record.state() == wire::SUSPENDED) status.set_step(order.checkpoint_step());
  if (record.cause() == wire::CANCELLED && !order.has_cursor())
    status.set_step(std::max(order.saved_step(), order.checkpoint_step()));
  if (record.state() == wire::FINISHED && !order.has_cursor())
    status.set_step(final_step(record, order));
  const bool gives_up_save = !order.has_cursor() && record.has_restore() &&
                             record.restore().source() != wire::Restore::MEMORY;
  status.set_saved_step(gives_up_save || !state.counts_as_saved() ? 0 : order.saved_step());
  status.set_checkpoint_step(order.checkpoint_step());
  // A ledger that was restored from an old copy has an older one than clients have seen.
  status.set_layout(std::max(record.layout().number(), state.event_log.inherited().layout));
  status.set_coordinator(view.member(record.coordinator())->info().name());
  status.set_step_s(order.step_s());
  status.set_expected_steps(state.context.engine().expected_steps());
  status.set_exposed(state.is_exposed() || state.has_flawed_save() || state.has_outgrown_save() ||
                     state.could_preemption_take_save() || is_one_fault_from_loss(state) ||
                     (order.has_kept() && state.are_keepers_too_near) || lacks_a_copy(state, view));
  status.set_ledger_away(state.record_writer.is_ledger_away());
  for (const auto& dispute : record.disputes()) {
    if (!dispute.is_settled()) *status.add_disputes() = dispute;
  }
  status.set_suspending(record.suspending());
  status.set_checkpoint_s(order.checkpoint_s());
  if (const auto& found = survey.bottleneck().found(); found && !has_ended(record))
    *status.mutable_bottleneck() = *found;
  if (!has_ended(record)) status.mutable_late()->Assign(state.late.begin(), state.late.end());
  status.set_is_held(record.is_held());
  status.set_cause(record.cause());
  status.set_outcome(record.outcome());
  for (const auto& resize : record.resizes()) {
    *status.add_resizes() = describe(state, survey, resize);
  }
  for (const auto& phase : describe_phases(state.context, state.phase_times))
    *status.add_phases() = phase;
  const auto age = save_age(state.context, order);
  if (age && status.saved_step() > 0 && !has_ended(record)) status.set_save_age_s(*age);
  describe_nodes(state, survey, view, status);
  const bool is_newest = record.has_layout() && status.layout() == record.layout().number();
  if (with_layout && is_newest && has_whole_layout(view)) {
    for (TileId tile = 0; tile < state.context.tile_count(); ++tile) {
      status.add_owners(
          static_cast<std::uint32_t>(*view.position(owner_of(record.layout(), tile))));
    }
    describe_holders(state, view, status);
  }
  return status;
}

}  // namespace bellows::protocol
