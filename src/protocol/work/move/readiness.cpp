// The part of Shadows that decides whether this node could take over at the next boundary.

#include <algorithm>

#include "protocol/work/move/load.hpp"
#include "protocol/work/move/shadows.hpp"

namespace bellows::protocol {

Seconds Shadows::full_step() const {
  Load both(context_.config().info.threads());
  Load after = both;
  Seconds cheapest = kNever;  // A guess that was too high would stall the job.
  auto unmeasured = shadows_.size();
  const auto& record = context_.record();
  const auto& target = record.resizes().empty() || record.resizes(0).wave()
                           ? record.layout()
                           : record.resizes(0).target();
  replicas_.for_each([&](const Replica& replica) {
    if (replica.samples == 0) return;
    cheapest = std::min(cheapest, replica.cost);
    both.add(replica.cost);
    if (owner_of(target, replica.id) == context_.self()) after.add(replica.cost);
    if (contains(replica.id)) --unmeasured;
  });
  if (cheapest != kNever) {
    both.add(cheapest, unmeasured);
    after.add(cheapest, unmeasured);
  }
  // What this node is giving away is no excuse for a stall, whatever the plan took it to cost.
  constexpr Seconds kMostOverlap = 0.4;
  return std::min(both.seconds(), std::max(after.seconds(), step_before_) + kMostOverlap);
}

/// The compute until every replica has done the current superstep. Tiles wait for their neighbours,
/// so threads that one superstep leaves idle cannot start on the next.
Seconds Shadows::backlog() const {
  std::multimap<Step, Seconds> costs;
  replicas_.for_each([&](const Replica& replica) {
    if (replica.step <= latest_.step()) costs.emplace(replica.step, replica.cost);
  });
  Load load(context_.config().info.threads());
  Seconds backlog = 0;
  for (auto next = costs.begin(); next != costs.end();) {
    const auto [step, cost] = *next++;
    load.add(cost);
    const Step until = next == costs.end() ? latest_.step() + 1 : next->first;
    if (until > step) backlog += static_cast<double>(until - step) * load.seconds();
  }
  return backlog;
}

/// How much longer than usual the first superstep after a switch would take.
Seconds Shadows::expected_stall() const {
  Load each_step(context_.config().info.threads());
  replicas_.for_each([&](const Replica& replica) { each_step.add(replica.cost); });
  const Seconds usual =
      std::max(context_.order().step_s(), holds_barrier_ ? each_step.seconds() : 0);
  const Seconds step_s = std::max(usual, context_.order().pace_s());
  const Seconds elapsed = std::clamp(context_.job_time() - latest_.issued_at(), 0.0, step_s);
  // A kernel that overruns is the first sign that this node has begun to crawl.
  const Seconds late = std::max(0.0, elapsed + backlog() - step_s) + 10 * replicas_.overrun();
  // After a wave, time that the newcomer has to spare makes up for some of it.
  const Seconds spare = step_s - each_step.seconds();
  return purpose_ == wire::GROW && context_.order().pace_s() == 0 ? late - spare : late;
}

Seconds Shadows::tolerance() const {
  const Seconds waited = context_.now() - seeded_since_ - 2 * context_.order().step_s();
  return std::clamp(0.1 + 0.1 * waited, 0.1, 1.0);
}

Seconds Shadows::time_to_catch_up() const {
  constexpr Seconds kGentle = 1.1;
  const Seconds behind = expected_stall();
  // A leaver that misses its deadline is killed with its tiles, which is worse than any stall.
  constexpr Seconds kNear = 60;
  constexpr double kStepsToLeave = 3;
  const auto& order = context_.order();
  const Seconds left = order.release_by() - context_.job_time();
  if (order.release_by() > 0 && left < kNear) {
    const Seconds needed =
        behind / std::max(1.0, left / (order.step_s() + kGentle) - kStepsToLeave);
    if (needed > kGentle) return std::min(needed, kNear / 4);
  }
  return std::clamp(behind / 5, tolerance(), kGentle);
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
    if (replica == nullptr) continue;
    seeding.set_bytes_done(seeding.bytes_done() + context_.engine().packed_bytes(tile));
    load.add(replica->cost);
  }
  if (seeded) seeded_since_ = std::min(seeded_since_, context_.now());
  // With a leaver's time nearly up, any stall is better than waiting.
  const Seconds release_by = context_.order().release_by();
  const bool is_last_chance = release_by > 0 && purpose_ == wire::RECLAIM &&
                              context_.job_time() > release_by - 20 && expected_stall() < 10;
  const bool job_waits = context_.settings().move_by() == wire::MOVE_BY_STOPPING;
  seeding.set_seeded(seeded);
  seeding.set_as_of(latest_.issued_at());
  seeding.set_bytes_per_s(bytes_per_s_);
  seeding.set_ready(
      seeded && mismatch_.empty() &&
      (job_waits || (checked && (is_last_chance || expected_stall() <= tolerance()))));
  seeding.set_load_s(load.seconds());
  if (!seeding.ready()) {
    seeding.set_full_load_s(full_step());
    seeding.set_behind_s(expected_stall());
    seeding.set_catch_up_s(time_to_catch_up());
  }

  // Mere progress is worth only a report or two a second.
  const auto& sent = context_.report().seeding();
  const bool matters = sent.resize() != resize_ || sent.seeded() != seeded ||
                       sent.ready() != seeding.ready() || sent.mismatch() != mismatch_ ||
                       sent.committed() != seeding.committed() ||
                       (seeding.ready() && seeding.as_of() > sent.as_of() + 0.5);
  if (!matters && context_.now() < next_progress_) return;
  next_progress_ = context_.now() + 0.5;
  *context_.edit_report().mutable_seeding() = seeding;
}

}  // namespace bellows::protocol
