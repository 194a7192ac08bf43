// The part of Shadows that tells owners at which step it wants their seeds.

#include <algorithm>
#include <cmath>

#include "protocol/work/move/shadows.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {
namespace {

constexpr Seconds kCheckAndCommit = 0.5;
/// Until the windows have opened, the rate of the seeds says little.
constexpr Seconds kWarmUp = 1.2;

}  // namespace

/// The last superstep of a drain is as long as those after it, and the leavers are idle for most of
/// it. They can spend that time waiting for their seeds to be taken. Zero if there is none to
/// spend.
Seconds Shadows::longest_last_step() const {
  const auto& resizes = context_.record().resizes();
  if (purpose_ != wire::RECLAIM || context_.order().release_by() == 0 || resizes.empty()) return 0;
  // The owners' costs come only with the first seeds, so until then this node's cheapest must do.
  Load at_least(context_.config().info.threads());
  Seconds cheapest = kNever;
  std::size_t tiles = shadows_.size();
  replicas_.for_each([&](const Replica& replica) {
    if (replica.samples > 0) cheapest = std::min(cheapest, replica.cost);
    if (!contains(replica.id)) ++tiles;
  });
  if (cheapest != kNever) at_least.add(cheapest, tiles);
  const Seconds measured = std::max(step_times().undisturbed, at_least.seconds());
  // Either may be too high, and waiting for longer than the truth would be a stall.
  const Seconds planned = 0.95 * std::min(resizes[0].step_s(), measured);
  return planned > resizes[0].step_before_s() + kCheckAndCommit ? planned : 0;
}

/// A seed taken before its owner has run this superstep can be checked within it, which lets the
/// commit come a superstep sooner. But if the seeding goes on past the boundary, that superstep is
/// only a debt, and a node with no time to spare never pays it off. So owners are told in which
/// superstep the seeding will end, and until then they compute these tiles before they send them.
void Shadows::forecast_seeds() {
  if (!context_.due(next_forecast_)) return;
  std::set<NodeId> sources;
  double bytes_left = 0;
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.stage == Stage::kSeeded) continue;
    sources.insert(shadow.source);
    const double share_left = shadow.stage == Stage::kPulling ? 0.5 : 1;
    bytes_left += share_left * static_cast<double>(context_.engine().packed_bytes(tile));
  }
  // Supersteps shorter than this leave debts too small to matter.
  constexpr Seconds kInterval = 0.1;
  const Seconds step_s = std::max(context_.order().step_s(), context_.order().pace_s());
  next_forecast_ = kNever;
  if (sources.empty() || step_s < kInterval) return forecast_.forget();
  next_forecast_ = context_.after(kInterval);

  forecast_.observe(context_.now(), receiver_.meter().bytes());
  if (longest_last_step() > 0)
    return wish_for_seeds(sources, last_step_of_drain(bytes_left, step_s));
  // With time to spare a debt is soon paid, so it is better to hope for the earlier boundary.
  if (has_time_to_spare_ && context_.now() < forecast_.began_at() + kWarmUp) return;
  const auto time_left = forecast_.time_left((has_time_to_spare_ ? 0.6 : 1) * bytes_left);
  if (time_left) wish_for_seeds(sources, step_after(*time_left, step_s));
}

/// One boundary ahead is enough for the owners to hear of it before they start.
Step Shadows::step_after(Seconds time, Seconds step_s) const {
  const double boundaries = (context_.job_time() + time - latest_.issued_at()) / step_s;
  return latest_.step() + static_cast<Step>(std::clamp(boundaries, 0.0, 2.0));
}

/// A single tile that its owner runs too early costs a whole superstep more. So this hopes for the
/// best until windows have opened, takes the better of two rates, and stands by a superstep that
/// has begun.
Step Shadows::last_step_of_drain(double bytes_left, Seconds step_s) {
  const Seconds warm_up = std::max(kWarmUp, longest_last_step() / 6);
  // The owners have run some tiles already in the superstep in which the seeding began.
  const Step earliest = began_in_ + 1;
  if (context_.now() < forecast_.began_at() + warm_up) return earliest;
  if (drains_last_step_ == latest_.step()) return drains_last_step_;
  const Seconds time_left = forecast_.least_time_left(bytes_left);
  const Seconds overrun = longest_last_step() - kCheckAndCommit - step_s;
  return drains_last_step_ = std::max(earliest, step_after(time_left - overrun, step_s));
}

void Shadows::wish_for_seeds(const std::set<NodeId>& sources, Step seeds_at) {
  const Seconds may_last_s = longest_last_step();
  const bool is_news =
      seeds_at != wish_.seeds_at() || std::abs(may_last_s - wish_.may_last_s()) > 0.1 * may_last_s;
  if (!is_news) return;
  wish_.set_seeds_at(seeds_at);
  wish_.set_may_last_s(may_last_s);
  for (const NodeId source : sources) {
    wire::Message message;
    *message.mutable_following() = wish_;
    context_.send(source, wire::Lane::kHalo, std::move(message));
  }
}

}  // namespace bellows::protocol
