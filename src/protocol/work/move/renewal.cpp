// The part of Shadows that cancels a deep debt with fresh seeds, where that is quicker than paying.

#include <algorithm>
#include <functional>
#include <ranges>

#include "protocol/core/stall.hpp"
#include "protocol/work/move/shadows.hpp"

namespace bellows::protocol {

void Shadows::renew_seeds() {
  if (resize_ == 0 || !mismatch_.empty()) return;
  // A commit may be on its way, and the first superstep after it would wait for the seed.
  if (last_ready_in_ != kNoStep && latest_.step() <= last_ready_in_ + 1) return;
  const auto is_seeded = [](const Shadow& shadow) { return shadow.stage == Stage::kSeeded; };
  if (!std::ranges::all_of(shadows_ | std::views::values, is_seeded)) return;
  // While a kernel is stuck, fresh seeds would only grow old behind it.
  if (replicas_.has_orphans() || replicas_.is_overrunning() || debt() < kDeepDebt) return;
  // They would queue behind the second copies of a drain's save, which are as urgent.
  const auto& save = context_.order().save();
  if (save.layout() != save.source_layout() && receiver_.transfers() > 0) return;
  // Faces that lag are short of the link, and seeds would take more of it.
  if (feed_lag() > 0) return;

  const Seconds step_s = step_times().with_shadows;
  // A newcomer that the job does not wait for would only fall behind again.
  const Seconds given = std::max(context_.order().step_s(), context_.order().pace_s());
  if (!context_.view().is_working(context_.self()) && step_s > given + kMostHeld) return;
  const Seconds to_pay = given * debt() / std::max(given - step_s, kMostHeld);
  const auto renewed = worth_renewing(std::max(step_s, context_.order().expected_s()), to_pay);
  if (!renewed.empty()) seed_again(renewed);
}

/// The last seed may have shared its owner's link with all the other receivers. This one need not.
Seconds Shadows::time_to_renew(const Shadow& shadow) const {
  std::set<NodeId> receivers{context_.self()};
  for (const auto& resize : context_.record().resizes()) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      if (owner_of(context_.record().layout(), tile) == shadow.source) receivers.insert(to);
    });
  }
  return shadow.wire_s / static_cast<double>(receivers.size());
}

/// Those that owe the most for their time on the wire, and no more than can cross before they would
/// owe half as much again. Even if they are as slow as before, they must not outlast the time
/// `to_pay`.
std::map<TileId, NodeId> Shadows::worth_renewing(Seconds step_s, Seconds to_pay) const {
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
  // The last chance to commit needs every shadow seeded and checked, even if all receivers renew at
  // once.
  const Seconds release_by = context_.order().release_by();
  const Seconds left = release_by > 0 ? release_by - context_.job_time() - 3 * step_s : kNever;
  std::map<TileId, NodeId> chosen;
  Seconds at_best = 0;
  Seconds at_worst = 0;
  for (const auto& [gain, tile] : by_gain) {
    const auto& shadow = shadows_.at(tile);
    const Seconds with_it = at_best + time_to_renew(shadow);
    if (2 * with_it > behind_s(*replicas_.find(tile))) continue;
    if (at_worst + shadow.wire_s > std::min(to_pay, left / 2)) continue;
    at_best = with_it;
    at_worst += shadow.wire_s;
    chosen[tile] = shadow.source;
  }
  return chosen;
}

}  // namespace bellows::protocol
