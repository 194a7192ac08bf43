// The part of Shadows that deals with a debt: supersteps that the job has run, and shadows have
// not.

#include <algorithm>
#include <functional>
#include <ranges>

#include "protocol/work/move/shadows.hpp"
#include "protocol/work/tiles/agenda.hpp"

namespace bellows::protocol {
namespace {

/// What a superstep may be held for a debt: as a rule, and when a deadline needs more. The rest of
/// the 2 s that are promised is for what the estimates miss.
constexpr Seconds kGentle = 1.1;
constexpr Seconds kFirm = 1.2;

}  // namespace

/// What this node is giving away is no excuse for a stall, whatever the plan took it to cost.
Seconds Shadows::longest_step(Guess guess) const {
  const auto [with_shadows, undisturbed] = step_times(guess);
  return std::min(with_shadows + time_to_catch_up(), undisturbed + kFirm);
}

Seconds Shadows::time_to_catch_up() const {
  const Seconds debt = expected_stall();
  const Seconds usual = std::clamp(debt / 5, tolerance(), kGentle);
  const auto& order = context_.order();
  if (order.release_by() == 0 || purpose_ != wire::RECLAIM) return usual;
  constexpr double kStepsToLeave = 3;
  const Seconds left = order.release_by() - context_.job_time();
  const double steps =
      left / (std::max(order.step_s(), step_times().with_shadows) + kFirm) - kStepsToLeave;
  return std::max(usual, std::min(2 * debt / std::max(steps, 1.0), kFirm));
}

/// An average would hide a crawl as it begins, and have the job wait for it long after it has
/// ended. Phases differ in cost, so it takes the owner's time for the same superstep to tell.
void Shadows::follow_speed(TileId tile, Seconds took, Seconds owner_took) {
  const Replica* replica = replicas_.find(tile);
  if (replica == nullptr || owner_took <= 0) return;
  const Seconds owners_cost = shadows_.at(tile).owners_cost;
  if (owners_cost < Agenda::kShort / 10) return;
  const Seconds implied = owners_cost * took / owner_took;
  const auto [least, most] = std::minmax(implied, took);
  if (1.5 * most < replica->cost) shadows_.at(tile).renewals = 0;
  if (least > 1.5 * replica->cost) replicas_.restart_cost(tile, least);
  if (most < 0.85 * replica->cost) replicas_.restart_cost(tile, most);
  forget_crawl(shadows_.at(tile).source, most / owners_cost);
}

/// This node has just had this `slowdown` against `source`, so whatever was far slower was timed in
/// a crawl. Other owners may be twice as fast.
void Shadows::forget_crawl(NodeId source, double slowdown) {
  for (auto& [tile, shadow] : shadows_) {
    const Replica* replica = replicas_.find(tile);
    const bool is_timed = replica != nullptr && replica->samples > 0;
    const Seconds cost = is_timed ? replica->cost : shadow.cost_here;
    const double most = 1.45 * std::max(1.0, shadow.source == source ? slowdown : 2 * slowdown);
    if (shadow.owners_cost == 0 || cost < most * shadow.owners_cost) continue;
    shadow.cost_here = slowdown * shadow.owners_cost;
    if (is_timed) replicas_.restart_cost(tile, shadow.cost_here);
    shadow.checked = false;
    shadow.renewals = 0;
  }
}

/// A node that will be the slowest after the resize has no time of its own to pay a debt in. At a
/// second in each superstep, one long superstep of debt takes minutes. A fresh seed cancels it.
void Shadows::renew_seeds() {
  if (purpose_ != wire::RECLAIM || resize_ == 0 || !mismatch_.empty()) return;
  // A commit may be on its way, and the first superstep after it would wait for the seed.
  if (last_ready_in_ != kNoStep && latest_.step() <= last_ready_in_ + 1) return;
  const auto is_seeded = [](const Shadow& shadow) { return shadow.stage == Stage::kSeeded; };
  if (!std::ranges::all_of(shadows_ | std::views::values, is_seeded)) return;
  // While a kernel is stuck, fresh seeds would only grow old behind it.
  if (replicas_.has_orphans() || replicas_.is_overrunning()) return;
  const Seconds debt = expected_stall();
  if (debt < 2 * kGentle) return;

  const Seconds step_s = step_times().with_shadows;
  // A newcomer that the job does not wait for would only fall behind again.
  const Seconds given = std::max(context_.order().step_s(), context_.order().pace_s());
  if (!context_.view().is_working(context_.self()) && step_s > given + kFirm) return;
  if (const auto renewed = worth_renewing(step_s); !renewed.empty()) seed_again(renewed);
}

/// Those that owe the most for their time on the wire, and no more than can cross before they would
/// owe half as much again.
std::map<TileId, NodeId> Shadows::worth_renewing(Seconds step_s) const {
  // Otherwise a node that cannot keep up might never be done with seeds.
  constexpr int kMostRenewals = 2;
  const auto behind_s = [&](const Replica& replica) {
    return step_s * static_cast<double>(latest_.step() - replica.step);
  };
  std::multimap<double, TileId, std::greater<>> by_gain;
  for (const auto& [tile, shadow] : shadows_) {
    const Replica& replica = *replicas_.find(tile);
    if (replica.step >= latest_.step() || replica.is_running() || shadow.switched_at != kNoStep ||
        shadow.renewals >= kMostRenewals) {
      continue;
    }
    by_gain.emplace(behind_s(replica) * replica.cost / std::max(shadow.wire_s, 1e-6), tile);
  }
  // The last chance to commit needs every shadow seeded and checked.
  const Seconds release_by = context_.order().release_by();
  const Seconds left = release_by > 0 ? release_by - context_.job_time() - 3 * step_s : kNever;
  std::map<TileId, NodeId> chosen;
  Seconds wire_s = 0;
  for (const auto& [gain, tile] : by_gain) {
    const auto& shadow = shadows_.at(tile);
    if (2 * (wire_s + shadow.wire_s) > std::min(left, behind_s(*replicas_.find(tile)))) continue;
    wire_s += shadow.wire_s;
    chosen[tile] = shadow.source;
  }
  return chosen;
}

}  // namespace bellows::protocol
