// The part of Shadows that decides whether this node could take over at the next boundary.

#include <algorithm>

#include "protocol/work/shadows.hpp"

namespace bellows::protocol {

Seconds Shadows::full_cost() const {
  Seconds all = 0;
  Seconds ours = 0;
  double all_count = 0;
  std::size_t our_count = 0;
  replicas_.for_each([&](const Replica& replica) {
    if (replica.samples == 0) return;
    all += replica.cost;
    ++all_count;
    if (!contains(replica.id) || shadows_.at(replica.id).switched_at != kNoStep) return;
    ours += replica.cost;
    ++our_count;
  });
  const auto unmeasured = static_cast<double>(shadows_.size() - switched_.size() - our_count);
  return ours + (all_count > 0 ? unmeasured * all / all_count : 0);
}

/// `backlog` is the time until all shadows finish the current superstep, and `arrears` until they
/// can start it.
bool Shadows::keeps_up(Seconds load, Seconds backlog, Seconds arrears) const {
  // The longer it takes, the more stall is worth paying to be done with it.
  const Seconds step_s = context_.order().step_s();
  const Seconds waited = std::max(0.0, context_.now() - seeded_since_ - 2 * step_s);
  const Seconds tolerance = std::min(0.1 + 0.1 * waited, 1.0);
  // A working node holds the barrier for its shadows, so the job goes at its pace.
  if (context_.view().is_working(context_.self())) return arrears <= tolerance;
  const Seconds elapsed = std::clamp(context_.job_time() - latest_.issued_at(), 0.0, step_s);
  const Seconds caught_up = std::max(step_s, elapsed + backlog);
  return caught_up + load <= 2 * step_s + tolerance;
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
  Seconds load = 0;
  Seconds backlog = 0;
  Seconds arrears = 0;
  const double threads = std::max(1U, context_.config().info.threads());
  for (const auto& [tile, shadow] : shadows_) {
    const auto* replica = replicas_.find(tile);
    seeded = seeded && replica != nullptr;
    checked = checked && shadow.checked;
    if (replica == nullptr) continue;
    seeding.set_bytes_done(seeding.bytes_done() + context_.engine().packed_bytes(tile));
    const double behind = static_cast<double>(latest_.step()) - static_cast<double>(replica->step);
    load += replica->cost / threads;
    backlog += std::max(0.0, behind + 1) * replica->cost / threads;
    arrears += std::max(0.0, behind) * replica->cost / threads;
  }
  if (seeded) seeded_since_ = std::min(seeded_since_, context_.now());
  const bool job_waits = context_.settings().move_by() == wire::MOVE_BY_STOPPING;
  seeding.set_seeded(seeded);
  seeding.set_ready(seeded && mismatch_.empty() &&
                    (job_waits || (checked && keeps_up(load, backlog, arrears))));
  seeding.set_load_s(load);

  // Mere progress is worth only a report or two a second.
  const auto& sent = context_.report().seeding();
  const bool matters = sent.resize() != resize_ || sent.seeded() != seeded ||
                       sent.ready() != seeding.ready() || sent.mismatch() != mismatch_ ||
                       sent.committed() != seeding.committed();
  if (!matters && context_.now() < next_progress_) return;
  next_progress_ = context_.now() + 0.5;
  *context_.edit_report().mutable_seeding() = seeding;
}

}  // namespace bellows::protocol
