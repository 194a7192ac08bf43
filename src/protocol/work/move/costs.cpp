// The part of Shadows that knows what they cost this node, and so what its supersteps will take.

#include <algorithm>

#include "protocol/work/move/shadows.hpp"
#include "protocol/work/tiles/agenda.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {

/// Zero until the shadow has been timed here, or has run for suspiciously long.
Seconds Shadows::timed_cost(TileId tile, const Shadow& shadow) const {
  const Replica* replica = replicas_.find(tile);
  if (replica == nullptr) return shadow.cost_here;
  const Seconds so_far = replica->is_running() ? context_.now() - replica->running_since : 0;
  if (so_far > 1.5 * replica->cost + 3 * Agenda::kShort) return so_far;
  return replica->samples > 0 ? replica->cost : 0;
}

/// How long its shadows take this node, over how long they take their owners. Zero if not known.
double Shadows::slowdown() const {
  Seconds here = 0;
  Seconds there = 0;
  for (const auto& [tile, shadow] : shadows_) {
    const Seconds cost = timed_cost(tile, shadow);
    if (cost == 0 || shadow.owners_cost == 0) continue;
    here += cost;
    there += shadow.owners_cost;
  }
  return there > 0 ? here / there : 0;
}

Shadows::StepTimes Shadows::step_times(Guess guess) const {
  Seconds cheapest = kNever;
  replicas_.for_each([&](const Replica& replica) {
    if (replica.samples > 0) cheapest = std::min(cheapest, replica.cost);
  });
  const double measured = slowdown();
  const double scale = measured > 0 ? std::min(measured, 1.0) : 0.5;
  const auto cost_of = [&](const Shadow& shadow) {
    if (shadow.cost_here > 0) return shadow.cost_here;
    if (guess == Guess::kAsOnOwner) return shadow.owners_cost;
    const Seconds least = std::min(scale, 0.5) * shadow.owners_cost;
    return cheapest == kNever ? least : std::clamp(cheapest, least, scale * shadow.owners_cost);
  };
  const auto& record = context_.record();
  const auto& target = record.resizes().empty() || record.resizes(0).wave()
                           ? record.layout()
                           : record.resizes(0).target();
  const bool is_working = context_.view().is_working(context_.self());
  Load both(context_.config().info.threads());
  Load before = both;
  Load after = both;
  const auto count = [&](TileId tile, Seconds cost) {
    both.add(cost);
    if (!contains(tile)) before.add(cost);
    if (contains(tile) || owner_of(target, tile) == context_.self()) after.add(cost);
  };
  replicas_.for_each([&](const Replica& replica) {
    if (replica.samples > 0 || !contains(replica.id)) return count(replica.id, replica.cost);
    // A newcomer's long kernel may be a crawl, and so counts only once it shows in the slowdown.
    const auto& shadow = shadows_.at(replica.id);
    const Seconds so_far = is_working && replica.is_running()
                               ? context_.now() - replica.running_since
                               : timed_cost(replica.id, shadow);
    count(replica.id, std::max(so_far, cost_of(shadow)));
  });
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.stage != Stage::kSeeded) count(tile, cost_of(shadow));
  }
  return {both.seconds(), std::max(before.seconds(), after.seconds())};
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
  Seconds forgotten = 0;
  for (auto& [tile, shadow] : shadows_) {
    const Replica* replica = replicas_.find(tile);
    const bool is_timed = replica != nullptr && replica->samples > 0;
    const Seconds cost = is_timed ? replica->cost : shadow.cost_here;
    const double most = 1.45 * std::max(1.0, shadow.source == source ? slowdown : 2 * slowdown);
    if (shadow.owners_cost == 0 || cost < most * shadow.owners_cost) continue;
    shadow.cost_here = slowdown * shadow.owners_cost;
    if (is_timed) replicas_.restart_cost(tile, shadow.cost_here);
    // The crawl may not be over, so it is tried again. But that takes another superstep, which is
    // too much to pay for a kernel that lost its core for a moment.
    forgotten += cost - shadow.cost_here;
    if (forgotten > least_tolerance()) shadow.checked = false;
    shadow.renewals = 0;
  }
}

}  // namespace bellows::protocol
