#include "protocol/coordinator/stepper.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {

bool Stepper::is_barrier_reached() {
  const auto* total = office_.total;
  const auto& record = office_.context.record();
  if (std::exchange(committed_, record.layout().number()) != record.layout().number())
    committed_at_ = office_.context.now();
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
  if (std::exchange(timed_, order.cursor().issued_at()) != order.cursor().issued_at()) {
    barrier_before_s_ = std::exchange(office_.barrier_s, elapsed);
  }
  // News that is about to have arrived is worth waiting for, or the switch is a superstep later.
  constexpr Seconds kQuickNews = 0.1;
  const bool awaits_news = !office_.has_switched() && !office_.do_all_know_the_layouts();
  if (awaits_news && !office_.context.due(committed_at_ + kQuickNews)) return false;
  return order.pace_s() == 0 ||
         office_.context.due(office_.context.now() + order.pace_s() - elapsed);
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
  // A layout's first superstep may have stalled, or run its tiles in a poor order. It has no other
  // to be held against, but for the time that its kernels took.
  constexpr Seconds kOverhead = 0.5;
  if (std::exchange(timed_layout_, cursor.layout()) != cursor.layout())
    barrier_before_s_ = tally.busy_max_s() + kOverhead;
  office_.edit_order().set_step_s(office_.context.job_time() - cursor.issued_at());
  head_start_.consider(tally, usual_step());
}

/// One long superstep says little about the next.
Seconds Stepper::usual_step() const {
  return barrier_before_s_ > 0 ? std::min(office_.barrier_s, barrier_before_s_) : office_.barrier_s;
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
  const auto& order = office_.order();
  cursor.set_issued_at(order.has_head_start() ? order.head_start().issued_at()
                                              : office_.context.job_time());
  const Seconds usual = usual_step();
  office_.edit_order().set_expected_s(usual);
  if (switches && in_force != 0) {
    const double before = office_.context.layout(in_force)->nodes_size();
    const double after = office_.context.record().layout().nodes_size();
    office_.edit_order().set_expected_s(usual * std::min(1.0, before / after));
    office_.layout_handing_over = in_force;
    auto event = office_.chronicle.event("switch");
    event.set_step(cursor.step());
    event.set_layout(committed);
    office_.chronicle.log(std::move(event));
  }
  *office_.edit_order().mutable_cursor() = std::move(cursor);
  office_.edit_order().clear_pace_s();
  office_.edit_order().clear_head_start();
}

}  // namespace bellows::protocol
