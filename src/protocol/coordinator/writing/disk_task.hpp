#pragma once

#include <string>
#include <utility>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {

/// What the coordinator does on the shared disk itself, one thing at a time. Its owner asks again
/// at every review, until it has succeeded.
class DiskTask {
 public:
  explicit DiskTask(CoordinatorState& state) : state_(state) {}

  /// Of the last try.
  const std::string& error() const { return error_; }
  int failures() const { return failures_; }
  int times_damaged() const { return times_damaged_; }

  /// Does nothing during a try, or soon after one that failed. `done` is given what `work` returns.
  template <class Work, class Done>
  void run(const char* name, Work work, Done done) {
    if (is_busy_ || !state_.context.due(next_try_)) return;
    is_busy_ = true;
    const auto warily = [work = std::move(work), self = state_.context.self(),
                         disk = state_.context.config().job_disk] {
      try {
        return work();
      } catch (const Damage&) {
        store::Checkpoints(disk).prove_own_reading(self);
        throw;
      }
    };
    state_.context.shared_disk().use(tasks_, name, warily, [this, done](auto result) {
      is_busy_ = false;
      state_.needs_review = true;
      error_ = result.error;
      if (result.is_damage) ++times_damaged_;
      if (result.value) return done(std::move(*result.value));
      ++failures_;
      next_try_ = state_.context.after(tuning::kRetry);
    });
  }

 private:
  CoordinatorState& state_;
  Tasks tasks_{state_.context.world()};
  bool is_busy_ = false;
  Seconds next_try_ = 0;
  std::string error_;
  int failures_ = 0;
  int times_damaged_ = 0;
};

}  // namespace bellows::protocol
