#include "protocol/coordinator/ending.hpp"

#include <algorithm>

namespace bellows::protocol {

void Ending::review() {
  const bool has_finished = office_.order().cursor().finished();
  if (waiting_ || (!has_finished && !office_.context.record().suspending())) return;
  if (!office_.context.due(next_try_)) return;
  office_.changes.abort_resizes(has_finished ? "the job has finished"
                                             : "the job is being suspended");
  waiting_ = true;
  checkpointer_.abandon();
  checkpointer_.request([this, era = office_.draft().era()](Step step, const std::string& error) {
    waiting_ = false;
    office_.needs_review = true;
    if (era != office_.draft().era() || !office_.is_running()) return;
    const auto& cursor = office_.order().cursor();
    if (cursor.finished() && (!error.empty() || step == cursor.step())) {
      finished(error);
    } else if (!cursor.finished() && office_.draft().suspending()) {
      suspended(error);
    }
  });
}

void Ending::finished(const std::string& error) {
  if (!error.empty() && will_try_again()) return;
  if (!error.empty()) {
    // Resumed, it computes the end again from its last checkpoint.
    return office_.halt(wire::SUSPENDED,
                        "its final state cannot be written, so make room in "
                        "its folder or mend the disk: " +
                            error);
  }
  if (!saver_.final_digest()) return;
  office_.end_job(wire::FINISHED,
                  grid::digest_text(*saver_.final_digest(), office_.order().cursor().globals()));
}

/// The final state is worth waiting for, but leavers must not be kept past their deadline.
bool Ending::will_try_again() {
  const Seconds now = office_.context.job_time();
  failing_since_ = std::min(failing_since_, now);
  Seconds until = failing_since_ + office_.patience_with_disk(1);
  for (const auto& member : office_.draft().members()) {
    if (member.has_deadline())
      until = std::min(until, member.deadline() - 2 * tuning::kLongestRetry);
  }
  next_try_ =
      office_.context.after(std::clamp((now - failing_since_) / 4, 0.5, tuning::kLongestRetry));
  return ++failures_ < tuning::kTrials || now < until;
}

void Ending::suspended(const std::string& error) {
  if (error.empty()) return office_.end_job(wire::SUSPENDED, office_.draft().outcome());
  next_try_ = office_.context.after(0.5);
  if (++failures_ < tuning::kTrials) return;
  failures_ = 0;
  office_.chronicle.warn("the job cannot be suspended without a checkpoint, so it goes on");
  office_.changes.set_suspending("");
}

}  // namespace bellows::protocol
