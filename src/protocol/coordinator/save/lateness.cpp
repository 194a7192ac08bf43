#include "protocol/coordinator/save/lateness.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/coordinator/tuning.hpp"
#include "wire/promises.hpp"

namespace bellows::protocol {

void Lateness::review() {
  state_.late.clear();
  note("late save", late_save());
  note("late checkpoint", late_checkpoint());
  note("late snapshot", late_snapshot());
  review_apartness();
}

void Lateness::review_apartness() {
  const auto& kept = state_.order().kept();
  const auto layout = state_.context.layout(kept.layout());
  if (!layout || is_repairing(state_.order())) return;
  const bool is_preemptible = state_.could_preemption_take_save();
  if (!std::exchange(is_preemptible_, is_preemptible) && is_preemptible) {
    state_.event_log.warn(
        "some tiles are saved only on preemptible nodes, so a save counts only once it is on "
        "disk; add nodes that are not preemptible, or give those more memory");
  }
  if (state_.context.settings().saves_within_rack()) return;
  if (std::exchange(reviewed_layout_, layout->number()) == layout->number()) return;
  std::set<std::string> racks;
  for (const NodeId node : layout->nodes()) {
    if (const auto* member = state_.member(node)) racks.insert(member->info().rack());
  }
  const bool shares = racks.size() > 1 && layout->separation() == wire::SAME_RACK;
  if (std::exchange(shares_racks_, shares) || !shares) return;
  state_.event_log.warn(
      "some tiles are saved twice in one rack, as the other racks have too few nodes or too little "
      "memory to keep them, so a save counts only once it is on disk");
}

void Lateness::note(const char* topic, const std::string& sentence) {
  if (sentence.empty()) return;
  state_.late.push_back(sentence);
  state_.event_log.remind(topic, sentence);
}

/// Counted from the first order, so that saves which fail and begin again are late too.
std::string Lateness::late_save() {
  const auto& order = state_.order();
  const Seconds now = state_.context.now();
  if (std::exchange(kept_step_, order.kept().step()) != order.kept().step()) {
    if (save_awaited_since_ != kNever) usual_save_s_ = now - save_awaited_since_;
    save_awaited_since_ = kNever;
  }
  if (order.has_next() && order.next().step() != kept_step_)
    save_awaited_since_ = std::min(save_awaited_since_, now);
  // It gives way to the last checkpoint, and nobody waits for it any more.
  if (state_.is_ending()) save_awaited_since_ = kNever;
  // A save is meant to wait behind the tiles that are moving, but not for ever.
  const bool is_moving = !state_.draft().resizes().empty() || !state_.has_switched();
  has_met_resize_ = save_awaited_since_ != kNever && (has_met_resize_ || is_moving);
  const Seconds allowed = std::max({tuning::kGivesWay, 3 * usual_save_s_, 3 * order.step_s()}) +
                          (has_met_resize_ ? release_within(state_.context.settings()) : 0);
  const Seconds waited = now - save_awaited_since_;
  if (waited < allowed) return "";
  return fmt::format("a save is late: it was ordered {:.0f} s ago, and the last is of step {}",
                     waited, order.saved_step());
}

std::string Lateness::late_snapshot() const {
  if (!snapshotter_.trouble().empty()) return "a snapshot is late: " + snapshotter_.trouble();
  const auto& order = state_.order();
  const Seconds waited = state_.context.job_time() - order.cursor().issued_at() - order.step_s();
  if (!state_.next_cursor || waited < 1 || !snapshotter_.holds_the_job()) return "";
  return "snapshots are late: the disk is slower than the program, and the job waits for it";
}

std::string Lateness::late_checkpoint() const {
  const auto& order = state_.order();
  const std::string trouble = checkpointer_.trouble();
  if (!trouble.empty()) return "a checkpoint is late: " + trouble;
  const Seconds every = state_.context.settings().checkpoint_every_s();
  const Seconds age = state_.context.job_time() - order.checkpointed_at();
  // One that begins on time is given half an interval.
  const Seconds slack =
      std::max({0.75 * every, 3 * order.step_s(), state_.context.failure_timeout()});
  if (every <= 0 || age < every + slack) return "";
  return fmt::format(
      "a checkpoint is late: one is due every {:g} s, and the last, of step {}, is "
      "{:.0f} s old",
      every, order.checkpoint_step(), age);
}

void Lateness::bequeath(wire::Timers& timers) const {
  if (save_awaited_since_ != kNever)
    timers.set_save_awaited_for(state_.context.now() - save_awaited_since_);
  timers.set_usual_wait_for_save(usual_save_s_);
}

void Lateness::inherit(const wire::Timers& timers) {
  kept_step_ = state_.order().kept().step();
  usual_save_s_ = timers.usual_wait_for_save();
  has_met_resize_ = true;
  if (timers.has_save_awaited_for())
    save_awaited_since_ = state_.context.now() - timers.save_awaited_for();
}

}  // namespace bellows::protocol
