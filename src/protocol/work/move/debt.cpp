// The part of Shadows that deals with a debt: supersteps that the job has run, and shadows have
// not. It grows from the moment that a seed is pulled. Spare time pays it for nothing. Without any,
// the job must wait: a little at first, and up to what is promised if the debt is deep or old.

#include <algorithm>
#include <set>

#include "protocol/core/stall.hpp"
#include "protocol/work/move/shadows.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {

// ---- How much is owed.

/// Until every replica has done the current superstep. Each needs its neighbours' faces, so they go
/// through the supersteps together.
Seconds Shadows::backlog() const {
  std::set<Step> steps;
  replicas_.for_each([&](const Replica& replica) {
    if (replica.step > latest_.step()) return;
    steps.insert({replica.step, replica.step + (replica.is_running() ? 1 : 0)});
  });
  steps.insert(latest_.step() + 1);
  Seconds sum = 0;
  for (auto step = steps.begin(); std::next(step) != steps.end(); ++step) {
    Load load(context_.config().info.threads());
    replicas_.for_each([&](const Replica& replica) {
      if (replica.step == *step && replica.is_running()) {
        load.add_running(replica.time_left(context_.now()));
      } else if (replica.step <= *step) {
        load.add(replica.cost);
      }
    });
    sum += load.seconds() * static_cast<double>(*std::next(step) - *step);
  }
  return sum;
}

/// How far the inputs that owners forward are behind the job, beyond the superstep that is usual. A
/// switch would have to wait for them to cross.
Seconds Shadows::feed_lag() const {
  Seconds oldest = latest_.issued_at();
  for (const auto& [tile, shadow] : shadows_) {
    const auto fed = fed_until_.find(shadow.source);
    if (shadow.stage == Stage::kSeeded && fed != fed_until_.end())
      oldest = std::min(oldest, fed->second);
  }
  return oldest < previous_issued_at_ ? previous_issued_at_ - oldest : 0;
}

/// How much longer than usual the first superstep after a switch would take.
Seconds Shadows::expected_stall() const {
  Load each_step(context_.config().info.threads());
  replicas_.for_each([&](const Replica& replica) { each_step.add(replica.cost); });
  const Seconds undisturbed = step_times().undisturbed;
  // A node that holds the barrier will hold it for at least the tolerance, as far as it may.
  const Seconds held =
      std::min(std::min(tolerance(), 0.4) + each_step.seconds(), undisturbed + kMostHeld);
  // A longer pace than it could ask for itself may fall at any moment.
  const Seconds paced = std::min(context_.order().pace_s(), undisturbed + kMostPaced);
  const Seconds step_s =
      std::max({context_.order().expected_s(), holds_barrier_ ? held : 0, paced});
  const auto& order = context_.order();
  const Seconds elapsed = order.has_head_start()
                              ? step_s + context_.job_time() - order.head_start().issued_at()
                              : std::clamp(context_.job_time() - latest_.issued_at(), 0.0, step_s);
  const Seconds late = std::max(0.0, elapsed + backlog() - step_s);
  // After a wave, time that the newcomer has to spare makes up for some of it.
  const Seconds spare = step_s - each_step.seconds();
  const bool can_use_spare = purpose_ == wire::GROW && order.pace_s() <= order.expected_s();
  const Seconds lag = feed_lag();
  return lag > 0 ? std::max(lag, late) : can_use_spare ? late - spare : late;
}

/// The supersteps that the seeds on the wire have missed already. Across one boundary they need
/// miss none, as owners compute first.
Seconds Shadows::debt_on_the_wire() const {
  Load missed(context_.config().info.threads());
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.stage != Stage::kPulling || shadow.pulled_at == latest_.step()) continue;
    missed.add(shadow.owners_cost * static_cast<double>(latest_.step() - shadow.pulled_at - 1));
  }
  return missed.seconds();
}

Seconds Shadows::debt() const {
  return std::max(0.0, expected_stall()) + debt_on_the_wire();
}

// ---- How it is paid.

/// What it is worth to be done with the resize, in stall. It grows once that is overdue.
Seconds Shadows::impatience() const {
  return 0.1 + 0.1 * (context_.now() - seeded_since_ - 2 * context_.order().step_s());
}

/// What the job should wait in each superstep. A share of the debt would not do alone: where faces
/// fall behind as fast as that makes up for, it would settle there.
Seconds Shadows::instalment() const {
  constexpr double kStepsToPay = 5;
  constexpr double kStepsToLeave = 3;
  double steps = kStepsToPay;
  const auto& order = context_.order();
  if (order.release_by() > 0 && purpose_ == wire::RECLAIM) {
    const Seconds step_s = std::max(order.step_s(), step_times().with_shadows) + kMostHeld;
    const double steps_left = (order.release_by() - context_.job_time()) / step_s - kStepsToLeave;
    steps = std::clamp(steps_left / 2, 1.0, steps);
  }
  const Seconds owed = debt();
  return std::min(std::max({tolerance(), owed / steps, std::min(impatience(), owed)}), kMostPaced);
}

/// What this node is giving away is no excuse for a stall, whatever the plan took it to cost.
Seconds Shadows::longest_step(Guess guess) const {
  const auto [with_shadows, undisturbed] = step_times(guess);
  return std::min(with_shadows + instalment(), undisturbed + kMostHeld);
}

/// A newcomer never holds the barrier, so this is all the time that it gets. A working node's own
/// waiting is better, as it ends the moment that the shadows are done; but that is held to less,
/// and does not cover seeds that have yet to come.
Seconds Shadows::wanted_pace(Seconds timed_load, bool is_ready) const {
  const bool is_working = context_.view().is_working(context_.self());
  const Seconds least = is_working ? 0 : timed_load;
  if (is_ready) {
    // It may have counted on the pace that there is.
    const Seconds needed = context_.job_time() - latest_.issued_at() + backlog();
    const bool needs_pace = needed > context_.order().expected_s();
    return std::max(least, needs_pace ? std::min(context_.order().pace_s(), needed) : 0);
  }
  if (is_working && std::max(instalment(), debt_on_the_wire()) <= kMostHeld) return 0;
  const Seconds all_seeded = step_times(Guess::kAsOnOwner).with_shadows;
  const Seconds load = is_working ? all_seeded : std::min(timed_load + debt(), all_seeded);
  return std::max(least, load) + instalment();
}

}  // namespace bellows::protocol
