#include "protocol/coordinator/ending.hpp"

#include <algorithm>

namespace bellows::protocol {

void Ending::review() {
  const bool has_finished = office_.order().cursor().finished();
  const auto era = office_.draft().era();
  if (waiting_in_ == era || (!has_finished && !office_.context.record().suspending())) return;
  if (written_at_ == place() && is_save_written()) return end_if_audited();
  if (!office_.context.due(next_try_)) return;
  office_.changes.abort_resizes(has_finished ? "the job has finished"
                                             : "the job is being suspended");
  waiting_in_ = era;
  const auto& order = office_.order();
  const Step least = has_finished ? order.cursor().step() : last_saved_step();
  checkpointer_.request_last(least, [this, era](Step step, const std::string& error) {
    if (waiting_in_ == era) waiting_in_.reset();
    office_.needs_review = true;
    if (era != office_.draft().era() || !office_.is_running()) return;
    const auto& cursor = office_.order().cursor();
    if (cursor.finished() && (!error.empty() || step == cursor.step())) {
      finished(error);
    } else if (!cursor.finished() && office_.draft().suspending()) {
      if (!error.empty() || step >= last_saved_step()) suspended(error);
    }
  });
}

void Ending::finished(const std::string& error) {
  if (!error.empty()) return try_again(error);
  if (saver_.final_digest()) end_if_audited();
}

/// Saves go on while the disk refuses a checkpoint, and so can overtake one.
Step Ending::last_saved_step() const {
  return std::max(office_.order().kept().step(), office_.saved_step);
}

bool Ending::is_save_written() const {
  return last_saved_step() <= office_.order().checkpoint_step();
}

Ending::Place Ending::place() const {
  return {office_.draft().era(), office_.order().cursor().step()};
}

void Ending::end_if_audited() {
  written_at_ = place();
  const auto [is_given, owed] = disputes_.ask_leave_to_end();
  if (!is_given) return;
  if (!office_.order().cursor().finished()) return office_.end_job(suspension_of(office_.draft()));
  if (!owed.empty()) return office_.end_job(wire::suspension(owed));
  const auto digest =
      grid::digest_text(saver_.final_digest().value(), office_.order().cursor().globals());
  office_.end_job(make_stop(wire::FINISHED, wire::ORDINARY, digest));
}

/// The nodes have the only copies of the result, so this has no time limit.
void Ending::try_again(const std::string& error) {
  const Seconds now = office_.context.now();
  failing_since_ = std::min(failing_since_, now);
  next_try_ =
      office_.context.after(std::clamp((now - failing_since_) / 4, 0.5, tuning::kLongestRetry));
  office_.warn_of_unwritten("its final state", error);
}

void Ending::suspended(const std::string& error) {
  if (error.empty()) return end_if_audited();
  next_try_ = office_.context.after(0.5);
  if (++failures_ < tuning::kTrials) return;
  failures_ = 0;
  office_.chronicle.warn("the job cannot be suspended without a checkpoint, so it goes on");
  office_.changes.clear_suspending();
}

}  // namespace bellows::protocol
