#include "protocol/coordinator/save/early_cut.hpp"

#include <algorithm>
#include <vector>

#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/state/backlogs.hpp"
#include "protocol/coordinator/state/drains.hpp"

namespace bellows::protocol {
namespace {

/// Null unless one drain is all that the target has.
const wire::Resize* sole_drain(const wire::Record& record) {
  auto resizes = resizes_in_target(record);
  return std::ranges::distance(resizes) == 1 && resizes.front().drain() ? &resizes.front()
                                                                        : nullptr;
}

/// For the slowest receiver, unless the others will help it. Its link's rate gives way to the rate
/// that it has had so far.
Seconds seeding_left_s(const CoordinatorState& state, const wire::Resize& drain,
                       double link_bytes_per_s) {
  const auto to_fetch = bytes_to_fetch(state.context, drain);
  const Seconds age = state.context.job_time() - drain.began_at();
  const Seconds trust_s = tuning::kTrustInLinkRate * drain.step_s();
  std::vector<Seconds> times;
  for (int i = 0; i < drain.nodes_size(); ++i) {
    const auto done = static_cast<double>(state.seeding_of(drain, drain.nodes(i)).bytes_done());
    const double rate = (done + trust_s * link_bytes_per_s) / (age + trust_s);
    times.push_back(std::max(0.0, static_cast<double>(to_fetch[i]) - done) / rate);
  }
  std::ranges::sort(times);
  if (!may_be_redealt(state, drain)) return times.back();
  const Seconds for_redeal_s = tuning::kTimeForRedeal * stall_budget(state.context.settings());
  return std::min(times.back(), times[times.size() / 2] + for_redeal_s);
}

/// A superstep of the phase under way, on the nodes that stay. It errs low: the plan is for an
/// average one, and a new coordinator may have seen no other phase than this.
Seconds new_step_s(const CoordinatorState& state, const wire::Resize& drain) {
  const auto phase = state.tempo.of_phase(state.order().cursor().phase());
  return std::min(phase.weight * drain.step_s(),
                  phase.busiest_s * drain.from_count() / std::max(1U, drain.to_count()));
}

Seconds longest_hold_s(const CoordinatorState& state, const wire::Resize& drain) {
  return (1 - tuning::kNoise) * new_step_s(state, drain) +
         tuning::kMostWaitForCut * stall_budget(state.context.settings());
}

Seconds into_step_s(const CoordinatorState& state) {
  return state.context.job_time() - state.order().cursor().issued_at();
}

}  // namespace

bool is_time_for_early_cut(const CoordinatorState& state, double link_bytes_per_s) {
  const auto& record = state.context.record();
  const auto& order = state.order();
  const wire::Resize* drain = sole_drain(record);
  if (drain == nullptr || drain->step_s() == 0 || !state.has_switched() ||
      !state.do_all_know_the_layouts() || horizon_of(order) != order.cursor().step() + 1)
    return false;
  // The reserves need links that would otherwise be idle.
  const int before = owner_count(record.layout());
  const int after = record.target().nodes_size();
  if (after < 2 || before < tuning::kShrinkWithIdleLinks * after) return false;

  const Seconds state_s = static_cast<double>(state.context.engine().whole_bytes(0)) *
                          state.context.tile_count() / link_bytes_per_s;
  const Seconds crossing_s =
      (static_cast<double>(drain->bytes()) / link_bytes_per_s + state_s) / after;
  const Seconds notice_s = first_deadline(state.context.view(), *drain) - drain->began_at();
  if (2 * crossing_s < (1 - tuning::kTimeInHand) * notice_s) return false;
  // A drain that is late even with no loss can only hope to get its seeds across.
  if (crossing_s > notice_s) return false;

  // With fewer seeds left, the keepers would have their copies before the leavers had any reserves.
  const Seconds left_s = seeding_left_s(state, *drain, link_bytes_per_s);
  return left_s > state_s / before &&
         left_s < std::max(0.0, longest_hold_s(state, *drain) - into_step_s(state)) +
                      (1 - 2 * tuning::kNoise) * new_step_s(state, *drain);
}

bool was_cut_too_early(const CoordinatorState& state) {
  const auto& order = state.order();
  const wire::Resize* drain = sole_drain(state.context.record());
  return drain != nullptr && order.next().is_early() &&
         order.cursor().step() > order.next().step() &&
         static_cast<double>(state.bytes_done(*drain)) <
             (1 - tuning::kMostSeedsAfterCut) * static_cast<double>(drain->bytes());
}

Seconds least_step_before_cut(const CoordinatorState& state, double link_bytes_per_s) {
  const auto& order = state.order();
  const wire::Resize* drain = sole_drain(state.context.record());
  if (drain == nullptr || !order.next().is_early() || order.cursor().step() >= order.next().step())
    return 0;
  const Seconds seeded_s = into_step_s(state) + seeding_left_s(state, *drain, link_bytes_per_s);
  return std::min(seeded_s - tuning::kSeedsEndIn * new_step_s(state, *drain),
                  longest_hold_s(state, *drain));
}

}  // namespace bellows::protocol
