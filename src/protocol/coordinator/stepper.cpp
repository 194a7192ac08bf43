#include "protocol/coordinator/stepper.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {

bool Stepper::is_barrier_reached(Seconds not_before) {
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

/// The decision is the program's own code and may take any time, so it has a thread of its own.
bool Stepper::has_decided() {
  const auto& tally = office_.total->step();
  const std::pair superstep(office_.order().era(), tally.step());
  if (std::exchange(deciding_, superstep) == superstep) return decision_.has_value();
  decision_.reset();
  const auto decide = [engine = office_.context.config().engine, cursor = office_.order().cursor(),
                       encoded = tally.partial()] {
    const auto partial = grid::Partial::decode(encoded);
    BELLOWS_CHECK(partial.has_value());
    auto decision = engine->decide(cursor.step() + 1, cursor.phase(), cursor.globals(), *partial);
    if (cursor.step() == 0) {
      const auto first = engine->first_decision().output;
      decision.output.insert(decision.output.begin(), first.begin(), first.end());
    }
    return decision;
  };
  tasks_.run(Pool::kDecide, "decide", {}, decide, [this, superstep](Result<grid::Decision> result) {
    if (!result.value) return office_.context.report_fault(result.error, superstep.second);
    if (superstep == deciding_) decision_ = std::move(result.value);
  });
  return false;
}

void Stepper::end_step() {
  const auto& tally = office_.total->step();
  const auto& cursor = office_.order().cursor();
  BELLOWS_CHECK(decision_.has_value() && deciding_.second == tally.step());
  grid::Decision decision = *std::exchange(decision_, std::nullopt);
  log_step(tally, decision.output);

  auto& next = office_.next_cursor.emplace();
  next.set_step(tally.step());
  next.set_phase(decision.phase.value_or(0));
  next.set_finished(!decision.phase);
  next.set_globals(std::move(decision.globals));
  office_.layout_handing_over = 0;
  office_.edit_order().set_step_s(office_.context.job_time() - cursor.issued_at());
}

void Stepper::log_step(const wire::StepTally& tally, const std::vector<std::string>& output) {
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
  for (const auto& text : output) {
    auto line = office_.chronicle.event("output");
    line.set_step(tally.step());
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
