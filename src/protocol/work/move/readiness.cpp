// The part of Shadows that decides whether this node could take over at the next boundary.

#include <algorithm>

#include "protocol/work/move/shadows.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {

/// The debt that may be left for the first superstep after the switch to wait for.
Seconds Shadows::tolerance() const {
  const Seconds step_s = context_.order().step_s();
  // A drain pays off some debt in every superstep. Where those are short, one or two more cost its
  // leavers little, and a deadline that is near asks for more by itself.
  const bool can_wait = purpose_ == wire::RECLAIM && context_.order().release_by() > 0;
  const Seconds most = can_wait ? std::clamp(std::max(step_s / 20, impatience() / 4), 0.3, 1.0) : 1;
  return std::clamp(impatience(), least_tolerance(), most);
}

/// A drain that misses a boundary keeps its leavers for another superstep, which can be long. And
/// with less than a kernel's time in hand, a shadow that is a moment late cannot run at all.
Seconds Shadows::least_tolerance() const {
  Seconds wanted = 0.02 * longest_last_step();
  if (purpose_ == wire::RECLAIM) {
    for (const auto& [tile, shadow] : shadows_) wanted = std::max(wanted, shadow.owners_cost);
  }
  return std::clamp(wanted, 0.1, 0.3);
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
  bool seeded = old_tiles_.empty();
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
  // What this superstep waits for, the next need not.
  const Seconds absorbed = holds_barrier_ ? least_tolerance() : 0;
  seeding.set_seeded(seeded);
  seeding.set_as_of(latest_.issued_at());
  seeding.set_bytes_per_s(bytes_per_s_);
  const bool keeps_up = expected_stall() <= std::max(tolerance(), least_tolerance() + absorbed);
  seeding.set_ready(seeded && mismatch_.empty() && checked && keeps_up);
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
  seeding.set_full_load_s(step_times().undisturbed);
  seeding.set_slowdown(slowdown());
  seeding.set_faces_lag(feed_lag() > 0);
  if (!seeding.ready()) seeding.set_behind_s(expected_stall());
  if (!seeded) seeding.set_debt_s(debt());
  seeding.set_pace_s(wanted_pace(load.seconds(), seeding.ready()));
  *context_.edit_report().mutable_seeding() = seeding;
}

}  // namespace bellows::protocol
