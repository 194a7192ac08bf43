#include "node/computation/turns.hpp"

#include <pthread.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <memory>
#include <tuple>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/file_buffers.hpp"
#include "node/computation/first_use.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::node {
namespace {

constexpr const char* kTheLoop = "the loop";
constexpr const char* kWriters = "phases";
constexpr Seconds kPatience = 1;  ///< With a process that may have been paused.
constexpr Step kMostAhead = protocol::tuning::kStepsInLongStretch + 2;

thread_local int depth = 0;              ///< Of grid::InRepeat.
thread_local Repeat* threads = nullptr;  ///< Owned, while there is any depth.
thread_local Repeat* around = nullptr;
thread_local bool is_in_turn = false;

}  // namespace

void Turns::watch(Repeat::Exempt is_unchecked) {
  is_unchecked_ = std::move(is_unchecked);
  grid::repeat_watch = this;
  // The runtime's own copies have no files, and may make no system call for a draft.
  pthread_atfork(nullptr, nullptr, [] {
    grid::repeat_watch = nullptr;
    Repeat::enter(nullptr);
  });
}

/// The process that the loop has just left may be in this very turn, so one of the two goes first.
std::shared_ptr<void> Turns::lock_and_read_written() {
  const Inside inside;
  const auto lock = outputs_.lock(kTheLoop, has_waited_in_vain_ ? 0 : kPatience);
  has_waited_in_vain_ = !lock;
  read_written();
  return lock.value_or(nullptr);
}

void Turns::note_change() {
  if (!may_write_ || !is_in_turn || depth > 0 || lock_) return;
  const Inside inside;
  const int error = errno;
  lock_ = lock_and_read_written();  // A repeat too, since the folders that it makes are real.
  is_repeat_ |= written_.has(step_);
  has_changed_ = !is_repeat_;
  if (has_changed_) finished_.note_turn(step_);
  if (is_repeat_) Repeat::enter(&loops_);
  errno = error;
}

void Turns::note_output(std::optional<int> descriptor) {
  const auto call = grid::own_call();
  if (!call || !call->tile || call->name == nullptr) return;
  if (const std::lock_guard lock(writers_mutex_); writers_.contains(call->name)) return;
  const Inside inside;
  if (descriptor && !logs_.has(*descriptor)) return;
  const int error = errno;
  const auto is_this = [&](const auto& entry) { return entry.second == call->name; };
  if (std::ranges::none_of(outputs_.texts(kWriters, Outputs::Mark::kFilled), is_this)) {
    if (outputs_.number_of(kTheLoop, Outputs::Mark::kAhead).value_or(0) / kMostAhead >= call->step)
      overtaken_step_ = call->step;
    outputs_.add_text(kWriters, Outputs::Mark::kFilled, 0, call->name);
  }
  errno = error;
  const std::lock_guard lock(writers_mutex_);
  writers_.insert(call->name);
}

void Turns::note_preparation() {
  if (is_in_turn && depth == 0) has_prepared_ = true;
}

void Turns::note_taking(const std::string& name) {
  if (is_in_turn && depth == 0 && has_changed_ && turn_ == grid::Turn::kMayBeEarly)
    outputs_.mark(name, Outputs::Mark::kAhead, step_);
}

bool Turns::was_taken_early(const std::string& name) {
  const Step step = grid::own_call().value_or(grid::Call()).step;
  if (step == 0 || step != overtaken_step_) return false;
  const auto is_taken = [&](const std::string& one) {
    return outputs_.number_of(one, Outputs::Mark::kAhead) >= step;
  };
  return is_taken("") || is_taken(name) || is_taken(std::filesystem::path(name).parent_path());
}

bool Turns::writes_files(const std::string& phase) {
  const std::lock_guard lock(writers_mutex_);
  return has_prepared_ || writers_.contains(phase);
}

void Turns::begin_repeat(bool is_unwinding) {
  if (depth++ == 0) {
    file_buffers::flush_touched();
    threads = new Repeat(logs_, std::cref(is_exempt_), Repeat::Reach::kCalls);
    if (FirstUse::is_watched()) threads->keep_additions();
    around = Repeat::enter(threads);
  }
  if (is_unwinding) threads->set_reach(Repeat::Reach::kAllCode);
}

void Turns::end_repeat() {
  threads->set_reach(Repeat::Reach::kCalls);
  if (--depth > 0) return;
  file_buffers::flush_touched();
  Repeat::enter(std::exchange(around, nullptr));
  const std::unique_ptr<Repeat> repeat(std::exchange(threads, nullptr));
  const auto call = grid::own_call();
  FirstUse::note(*repeat, outputs_);
  repeat->end(call && !call->tile ? Repeat::End::kDrop : Repeat::End::kKeepOpen);
}

void Turns::remove_folders_of_repeat() {
  if (threads != nullptr) threads->remove_empty_folders();
}

void Turns::drop_repeat() {
  threads->set_reach(Repeat::Reach::kAllCode);
  file_buffers::flush_touched();
  threads->end(Repeat::End::kDrop);
  end_repeat();
}

FinishedFiles* Turns::finished_files() {
  return is_in_turn && depth == 0 ? &finished_ : nullptr;
}

void Turns::begin_run() {
  if (depth > 0 || !is_in_turn) return;
  if (has_passed_earlier_end_) begin_turn(grid::Turn::kReplay, step_);
  const Inside inside;
  loops_.end(Repeat::End::kDrop);
  // The run that was given up may have been about to go back there.
  if (!iterations_folder_.empty()) std::ignore = chdir(iterations_folder_.c_str());
  finished_.begin_repeat();
  logs_.begin_run();
  retries_.begin_run();
  if (turn_ == grid::Turn::kTakeover) loops_.expect_news();
  read_written();
  last_results_ = step_;
  has_begun_iteration_ = false;
  // The job begins, and any earlier start counts for nothing.
  if (turn_ == grid::Turn::kAfterResults && written_.last != 0) set_written({});
}

void Turns::begin_iteration(Step first_step) {
  if (depth > 0 || !is_in_turn) return;
  std::error_code gone;
  iterations_folder_ = std::filesystem::current_path(gone);
  if (!std::exchange(has_begun_iteration_, true) || turn_ != grid::Turn::kTakeover ||
      first_step < written_.last)
    return;
  // The earlier program never began this one, so the rest of the turn is in earnest.
  close_turn();
  loops_.end(Repeat::End::kGoOn);
  set_written({});
  begin_turn(grid::Turn::kAfterResults, first_step);
  has_passed_earlier_end_ = true;
}

void Turns::read_written() {
  const std::uint64_t mark = outputs_.number_of(kTheLoop, Outputs::Mark::kAhead).value_or(0);
  written_ = {mark / kMostAhead - mark % kMostAhead, mark / kMostAhead};
  for (const auto& [step, phase] : outputs_.texts(kWriters, Outputs::Mark::kFilled)) {
    const std::lock_guard lock(writers_mutex_);
    writers_.insert(phase);
  }
}

void Turns::set_written(Written written) {
  const Inside inside;
  const Step ahead = std::min(written.last - written.first, kMostAhead - 1);
  written_ = {written.last - ahead, written.last};
  outputs_.mark(kTheLoop, Outputs::Mark::kAhead, written.last * kMostAhead + ahead);
}

void Turns::begin_turn(grid::Turn turn, Step step) {
  using enum grid::Turn;
  if (depth > 0) return;
  std::exchange(is_in_turn, true) ? close_turn() : mutex_.lock();
  turn_ = turn;
  has_prepared_ = has_passed_earlier_end_ = false;
  step_ = step;
  retries_.begin_turn(step);
  if (turn == kAfterResults) last_results_ = step;
  const bool is_replay = turn == kReplay || turn == kTakeover;
  // Drafts would undo what the loop's last process has done since.
  const bool would_hand_in = !is_replay && !written_.has(step) && loops_.has_drafts();
  const std::shared_ptr<void> lock = would_hand_in ? lock_and_read_written() : nullptr;
  is_repeat_ = is_replay || written_.has(step);
  if (is_repeat_) {
    loops_.set_ahead(!is_replay);
    Repeat::enter(&loops_);
    return;
  }
  loops_.end(Repeat::End::kGoOn);
  if (step < written_.last) set_written({});  // The job has gone back.
}

void Turns::close_turn() {
  file_buffers::flush_touched();
  Repeat::enter(nullptr);
  {
    const Inside inside;
    const Step next =
        turn_ == grid::Turn::kReplay ? grid::own_call().value_or(grid::Call()).step : step_ + 1;
    for (const std::string& name : finished_.put_back(next)) loops_.settle(name);
    finished_.end_turn();
  }
  if (std::exchange(has_changed_, false) && step_ > 0) set_written({last_results_, step_});
  lock_.reset();
}

bool Turns::wants_replay() {
  if (depth > 0) return false;
  has_asked_for_replay_ = (!is_repeat_ || turn_ == grid::Turn::kTakeover) && logs_.has_doubts();
  return has_asked_for_replay_;
}

void Turns::end_turn(End end) {
  if (depth > 0 || !is_in_turn) return;
  file_buffers::flush_touched();
  if (end == End::kFailed) has_changed_ = false;  // It has more to write.
  close_turn();
  if (end == End::kEndsJob) loops_.end(Repeat::End::kFinish);
  {
    const Inside inside;
    logs_.settle_doubts(std::exchange(has_asked_for_replay_, false));
  }
  is_in_turn = false;
  mutex_.unlock();
}

}  // namespace bellows::node
