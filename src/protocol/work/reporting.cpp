// The part of Work that tells the coordinator, and the metrics, how this node is doing.

#include <algorithm>
#include <utility>

#include "protocol/core/tally.hpp"
#include "protocol/work/work.hpp"

namespace bellows::protocol {

void Work::report_costs() {
  // They have arrived by now, and would otherwise ride on every later report.
  constexpr Seconds kDelivery = 2;
  if (context_.report().has_costs() && context_.now() > costs_reported_at_ + kDelivery)
    context_.drop_reported_costs();
  if (context_.order().census() == census_ || owned_.empty() || !context_.is_stepping()) return;
  const auto is_measured = [&](TileId tile) {
    const auto* replica = replicas_.find(tile);
    return replica != nullptr && replica->samples > 0;
  };
  if (!share_.tally() && !std::ranges::all_of(owned_, is_measured)) return;
  census_ = context_.order().census();
  costs_reported_at_ = context_.now();
  wire::Costs costs;
  costs.set_census(census_);
  for (const TileId tile : owned_) {
    if (!is_measured(tile)) continue;
    costs.add_tiles(tile);
    costs.add_seconds(static_cast<float>(replicas_.find(tile)->cost));
  }
  *context_.edit_report().mutable_costs() = std::move(costs);
}

void Work::report_idleness() {
  const bool is_idle = context_.view().member(context_.self())->has_deadline() &&
                       context_.is_stepping() && owned_.empty() && replicas_.size() == 0 &&
                       shadows_.size() == 0 && !saves_.is_writing_a_part() &&
                       outbox_.confirm_halos();
  const auto drained_of = is_idle ? saves_.drained_of().value_or(0) : 0;
  const auto& report = context_.report();
  if (report.idle() == is_idle && report.drained_of() == drained_of) return;
  context_.edit_report().set_idle(is_idle);
  context_.edit_report().set_drained_of(drained_of);
}

std::optional<wire::Tally> Work::tally() {
  wire::Tally tally;
  saves_.fill(tally);
  if (share_.tally()) tally.mutable_step()->set_step(share_.step());
  if (told_ && !differs(tally, *told_)) return std::nullopt;
  told_ = tally;
  if (share_.tally()) *tally.mutable_step() = *share_.tally();
  if (const double rate = receiver_.meter().bytes_per_s(); rate > 0) {
    tally.set_bulk_bytes_per_s(rate);
    tally.set_bulk_samples(1);
    tally.set_best_bulk_bytes_per_s(rate);
  }
  return tally;
}

void Work::fill(NodeGauges& gauges) const {
  gauges.era = era_;
  gauges.step = cursor_step_ == kNoStep ? 0 : cursor_step_;
  gauges.saved_step = context_.order().kept().step();
  gauges.step_s = context_.order().step_s();
  replicas_.for_each([&](const Replica& replica) { gauges.busy_s += replica.cost; });
  gauges.busy_s /= context_.threads();
  gauges.layout = layout_ ? layout_->number() : 0;
  gauges.tiles = static_cast<std::uint32_t>(owned_.size());
  gauges.shadows = static_cast<std::uint32_t>(shadows_.size());
  gauges.transfers = static_cast<std::uint32_t>(sender_.transfers() + receiver_.transfers());
  gauges.window_bytes = receiver_.window_bytes();
}

}  // namespace bellows::protocol
