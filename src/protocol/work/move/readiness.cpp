// The part of Shadows that decides whether this node could take over at the next boundary.

#include <algorithm>
#include <set>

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
    const Seconds so_far = replica.is_running() ? context_.now() - replica.running_since : 0;
    count(replica.id, std::max(so_far, cost_of(shadows_.at(replica.id))));
  });
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.stage != Stage::kSeeded) count(tile, cost_of(shadow));
  }
  return {both.seconds(), std::max(before.seconds(), after.seconds())};
}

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
  // A node that holds the barrier will hold it for at least the tolerance.
  const Seconds held = holds_barrier_ ? std::min(tolerance(), 0.4) + each_step.seconds() : 0;
  const Seconds usual = std::max(context_.order().expected_s(), held);
  const Seconds step_s = std::max(usual, context_.order().pace_s());
  const Seconds elapsed = std::clamp(context_.job_time() - latest_.issued_at(), 0.0, step_s);
  const Seconds late = std::max(0.0, elapsed + backlog() - step_s);
  // After a wave, time that the newcomer has to spare makes up for some of it.
  const Seconds spare = step_s - each_step.seconds();
  const bool can_use_spare = purpose_ == wire::GROW && context_.order().pace_s() == 0;
  const Seconds lag = feed_lag();
  return lag > 0 ? std::max(lag, late) : can_use_spare ? late - spare : late;
}

Seconds Shadows::tolerance() const {
  const Seconds step_s = context_.order().step_s();
  const Seconds waited = context_.now() - seeded_since_ - 2 * step_s;
  // A drain pays off some debt in every superstep. Where those are short, one or two more cost its
  // leavers little, and a deadline that is near asks for more by itself.
  const bool can_wait = purpose_ == wire::RECLAIM && context_.order().release_by() > 0;
  const Seconds most = can_wait ? std::clamp(0.05 * std::max(step_s, waited / 2), 0.3, 1.0) : 1.0;
  return std::clamp(0.1 + 0.1 * waited, least_tolerance(), most);
}

/// A drain that misses a boundary keeps its leavers for another superstep, which can be long.
Seconds Shadows::least_tolerance() const {
  return std::clamp(0.02 * longest_last_step(), 0.1, 0.3);
}

void Shadows::report() {
  if (resize_ == 0 && mismatch_.empty()) {
    if (context_.report().has_seeding()) context_.edit_report().clear_seeding();
    return;
  }
  wire::Seeding seeding;
  seeding.set_resize(resize_);
  seeding.set_mismatch(mismatch_);
  seeding.set_committed(!mismatch_.empty() &&
                        owner_of(context_.record().layout(), mismatched_tile_) == context_.self());
  bool seeded = !awaits_old_tiles_;
  bool checked = true;
  Load load(context_.config().info.threads());
  for (const auto& [tile, shadow] : shadows_) {
    const auto* replica = replicas_.find(tile);
    seeded = seeded && replica != nullptr;
    checked = checked && shadow.checked;
    load.add(timed_cost(tile, shadow));
    if (replica == nullptr) continue;
    seeding.set_bytes_done(seeding.bytes_done() + context_.engine().packed_bytes(tile));
  }
  // A kernel that overruns is the first sign that this node has begun to crawl.
  checked = checked && !replicas_.is_overrunning();
  if (seeded) seeded_since_ = std::min(seeded_since_, context_.now());
  const bool job_waits = context_.settings().move_by() == wire::MOVE_BY_STOPPING;
  // What this superstep waits for, the next need not.
  const Seconds absorbed = holds_barrier_ ? least_tolerance() : 0;
  seeding.set_seeded(seeded);
  seeding.set_as_of(latest_.issued_at());
  seeding.set_bytes_per_s(bytes_per_s_);
  const bool keeps_up = expected_stall() <= std::max(tolerance(), least_tolerance() + absorbed);
  seeding.set_ready(seeded && mismatch_.empty() && (job_waits || (checked && keeps_up)));
  if (seeding.ready()) last_ready_in_ = latest_.step();
  seeding.set_checked(checked);
  seeding.set_load_s(load.seconds());

  // Mere progress is worth only a report or two a second.
  const auto& sent = context_.report().seeding();
  const bool matters = sent.resize() != resize_ || sent.seeded() != seeded ||
                       sent.ready() != seeding.ready() || sent.checked() != checked ||
                       sent.mismatch() != mismatch_ || sent.committed() != seeding.committed() ||
                       (seeding.ready() && seeding.as_of() > sent.as_of() + 0.5);
  if (!matters && context_.now() < next_progress_) return;
  next_progress_ = context_.now() + 0.5;
  seeding.set_full_load_s(step_times().with_shadows);
  seeding.set_slowdown(slowdown());
  if (!seeding.ready()) {
    seeding.set_behind_s(expected_stall());
    seeding.set_catch_up_s(time_to_catch_up());
  }
  *context_.edit_report().mutable_seeding() = seeding;
}

}  // namespace bellows::protocol
