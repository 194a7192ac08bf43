#include "protocol/coordinator/stepper.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {

bool Stepper::pass_barrier(Seconds not_before) {
  const auto* total = office_.total;
  const auto& record = office_.context.record();
  if (total == nullptr || !total->has_step() || office_.next_cursor || !record.has_restore()) {
    return false;
  }
  const auto& order = office_.order();
  const Step awaited =
      order.has_cursor() ? order.cursor().step() + 1 : record.restore().cursor().step();
  if (total->step().step() != awaited) return false;
  // Fewer means that an owner has been lost, and the recovery is on its way.
  BELLOWS_CHECK(total->step().tiles() <= office_.context.tile_count());
  if (total->step().tiles() < office_.context.tile_count()) return false;
  if (!order.has_cursor()) return true;
  const Seconds elapsed = office_.context.job_time() - order.cursor().issued_at();
  if (std::exchange(timed_, order.cursor().issued_at()) != order.cursor().issued_at())
    office_.tempo.barrier_reached(order.cursor().layout(), elapsed, total->step().busy_max_s());
  if (deciding_ == std::pair(order.era(), awaited)) return true;
  return office_.context.due(office_.context.now() + (not_before - office_.context.job_time()));
}

/// The decision is the program's own code and may take any time, so it has a thread of its own. A
/// cursor that was restored has one already, unless the job is new or has been amended since.
bool Stepper::has_decided() {
  const auto& tally = office_.total->step();
  const auto& restore = office_.context.record().restore();
  const bool is_restoring = !office_.order().has_cursor();
  const bool is_new = restore.source() == wire::Restore::START;
  const bool is_amended = restore.cursor().amendments() != office_.context.settings().amendments();
  if (is_restoring && (restore.packed() || !(is_new || is_amended))) {
    decision_.reset();
    return true;
  }
  const std::pair superstep(office_.order().era(), tally.step());
  if (std::exchange(deciding_, superstep) == superstep) return decision_.has_value();
  decision_.reset();
  const auto decide = [engine = office_.context.config().engine, encoded = tally.partial(),
                       cursor = is_restoring ? restore.cursor() : office_.order().cursor(),
                       is_restoring, is_new] {
    const auto total = grid::Partial::decode(encoded);
    BELLOWS_CHECK(total.has_value());
    if (!is_restoring) {
      return engine->decide(cursor.step() + 1, cursor.phase(), cursor.globals(), cursor.trail(),
                            *total);
    }
    if (is_new) return engine->first_decision(*total);
    return engine->take_over(cursor.step(), cursor.globals(), cursor.trail());
  };
  tasks_.run(Pool::kDecide, "decide", {}, decide, [this, superstep](Result<grid::Decision> result) {
    if (!result.value) return office_.context.report_fault(result.error, superstep.second);
    if (superstep == deciding_) decision_ = std::move(result.value);
  });
  return false;
}

wire::Cursor Stepper::cursor_of(grid::Decision decision, Step step) const {
  wire::Cursor cursor;
  cursor.set_step(step);
  cursor.set_phase(decision.phase.value_or(0));
  cursor.set_finished(!decision.phase);
  cursor.set_globals(std::move(decision.globals));
  cursor.set_trail(std::move(decision.trail));
  cursor.set_inside_iteration(decision.is_inside_iteration);
  cursor.set_amendments(office_.context.settings().amendments());
  return cursor;
}

void Stepper::end_restoring() {
  if (!decision_) return;
  const Step step = office_.next_cursor->step();
  log_output(step, decision_->output);
  office_.next_cursor = cursor_of(*std::exchange(decision_, std::nullopt), step);
}

void Stepper::end_step() {
  const auto& tally = office_.total->step();
  const auto& cursor = office_.order().cursor();
  BELLOWS_CHECK(decision_.has_value() && deciding_.second == tally.step());
  log_step(tally);
  log_output(tally.step(), decision_->output);
  office_.next_cursor = cursor_of(*std::exchange(decision_, std::nullopt), tally.step());
  office_.layout_handing_over = 0;
  office_.edit_order().set_step_s(office_.context.job_time() - cursor.issued_at());
}

void Stepper::log_step(const wire::StepTally& tally) {
  const auto layout = office_.context.layout(office_.order().cursor().layout());
  auto event = office_.chronicle.event("step");
  event.set_step(tally.step());
  event.set_layout(layout->number());
  event.set_nodes(static_cast<std::uint32_t>(layout->nodes_size()));
  event.set_halo_bytes(tally.traffic().halo_bytes());
  event.set_follow_bytes(tally.traffic().follow_bytes());
  event.set_seed_bytes(tally.traffic().seed_bytes());
  event.set_save_bytes(tally.traffic().save_bytes());
  office_.chronicle.log(std::move(event));
}

void Stepper::log_output(Step step, const std::vector<std::string>& output) {
  for (const auto& text : output) {
    auto line = office_.chronicle.event("output");
    line.set_step(step);
    line.set_text(text);
    office_.chronicle.log(std::move(line));
  }
}

void Stepper::start_step() {
  auto cursor = *std::exchange(office_.next_cursor, std::nullopt);
  const auto in_force = office_.order().cursor().layout();
  const auto committed = office_.context.record().layout().number();
  const bool switches = !cursor.finished() && office_.can_switch();
  cursor.set_layout(switches || in_force == 0 ? committed : in_force);
  cursor.set_issued_at(office_.context.job_time());
  if (switches && in_force != 0) {
    office_.layout_handing_over = in_force;
    auto event = office_.chronicle.event("switch");
    event.set_step(cursor.step());
    event.set_layout(committed);
    office_.chronicle.log(std::move(event));
  }
  *office_.edit_order().mutable_cursor() = std::move(cursor);
}

}  // namespace bellows::protocol
