#include "protocol/coordinator/ending.hpp"

#include <algorithm>

#include "protocol/coordinator/history/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

void Ending::review() {
  const bool has_finished = state_.order().cursor().finished();
  const auto era = state_.draft().era();
  if (waiting_in_ == era || (!has_finished && !state_.context.record().suspending())) return;
  // The suspension has been called off, and the ledger has yet to say so.
  if (!has_finished && !state_.draft().suspending() && is_save_written()) return;
  if (written_at_ == place() && is_save_written()) return end_if_audited();
  if (!state_.context.due(next_try_)) return;
  state_.changes.abort_resizes(has_finished ? "the job has finished"
                                            : "the job is being suspended");
  waiting_in_ = era;
  const auto& order = state_.order();
  const Step least = has_finished ? order.cursor().step() : last_saved_step();
  checkpointer_.request_last(least, [this, era](Step step, const std::string& error) {
    if (waiting_in_ == era) waiting_in_.reset();
    state_.needs_review = true;
    if (era != state_.draft().era() || !state_.has_cursor()) return;
    const auto& cursor = state_.order().cursor();
    if (cursor.finished() && (!error.empty() || step == cursor.step())) {
      finished(error);
    } else if (!cursor.finished() && state_.draft().suspending()) {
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
  return std::max(state_.order().kept().step(), state_.saved_step);
}

bool Ending::is_save_written() const {
  return last_saved_step() <= state_.order().checkpoint_step();
}

Ending::Place Ending::place() const {
  return {state_.draft().era(), state_.order().cursor().step()};
}

/// The history has all that they need, so they may also be left to the next coordinator.
bool Ending::awaits_files() {
  using enum FilePublishing::Round;
  FilePublishing& files = state_.event_log.files();
  const bool has_finished = state_.order().cursor().finished();
  files.insist_on(has_finished ? kLast : kThorough);
  if (state_.event_log.has_published_files()) return false;
  const bool is_pressed =
      state_.event_log.is_in_trouble() || files.is_slow() || state_.is_a_leaver_due();
  if (!has_finished && is_pressed) return false;
  return !state_.context.has_passed(files.failing_since() + tuning::kPatienceWithFiles);
}

/// What keeps a job whose program has ended from counting as finished.
std::optional<wire::Stop> Ending::stop_for_files() const {
  const FilePublishing& files = state_.event_log.files();
  if (!files.refusal().empty()) return make_stop(wire::FAILED, wire::FAULT, files.refusal());
  if (state_.event_log.has_published_files()) return std::nullopt;
  return make_stop(wire::SUSPENDED, wire::FAULT,
                   "the program's files cannot be published: " + files.error());
}

void Ending::end_if_audited() {
  written_at_ = place();
  const auto [is_given, owed] = disputes_.ask_leave_to_end();
  if (!is_given || awaits_files()) return;
  if (!state_.order().cursor().finished()) return state_.end_job(suspension_of(state_.draft()));
  if (!owed.empty()) return state_.end_job(wire::suspension(owed));
  if (const auto stop = stop_for_files()) return state_.end_job(*stop);
  const auto digest =
      grid::digest_text(saver_.final_digest().value(), state_.order().cursor().globals());
  state_.end_job(make_stop(wire::FINISHED, wire::ORDINARY, digest));
}

/// The nodes have the only copies of the result, so this has no time limit.
void Ending::try_again(const std::string& error) {
  const Seconds now = state_.context.now();
  failing_since_ = std::min(failing_since_, now);
  next_try_ =
      state_.context.after(std::clamp((now - failing_since_) / 4, 0.5, tuning::kLongestRetry));
  state_.warn_of_unwritten("its final state", error);
}

void Ending::suspended(const std::string& error) {
  if (error.empty()) return end_if_audited();
  next_try_ = state_.context.after(0.5);
  if (++failures_ < tuning::kTriesAtLastCheckpoint) return;
  failures_ = 0;
  state_.event_log.warn("the job cannot be suspended without a checkpoint, so it goes on");
  state_.changes.clear_suspending();
}

}  // namespace bellows::protocol
