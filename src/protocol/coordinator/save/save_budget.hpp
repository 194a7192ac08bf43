#pragma once

#include <array>
#include <cstdint>
#include <map>

#include <algorithm>
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/phase_times.hpp"

namespace bellows::protocol {

/// Says how often a job can afford to save. A save costs the time by which it lengthens supersteps.
/// That is measured, and saves are spaced so that it stays within a share of the job's time. The
/// price is the work that a loss would take back, and that has a ceiling.
class SaveBudget {
 public:
  explicit SaveBudget(const CoordinatorState& state) : state_(state) {}

  /// To be called whenever the order may have changed.
  void watch();
  /// A save has been ordered, after waiting so long for room; or it could be kept.
  void began(Seconds waited);
  void succeeded();
  /// It is given up, and would have taken at least this long.
  void gave_up() { took_ = std::max(took_, since_last()); }
  /// From the order of one save to that of the next. While nodes keep being taken, a loss is far
  /// more likely, and `is_at_risk` lets saves have the network all of the time.
  Seconds interval(bool is_at_risk = false) const;
  Seconds since_last() const { return state_.context.now() - began_at_; }
  Seconds last_took() const { return took_; }
  /// Resizes may put a save off until half of the ceiling is at risk.
  bool is_overdue() const {
    return state_.context.now() > at_risk_since_ + tuning::kMostAtRisk / 2;
  }

  void bequeath(wire::Timers& timers) const;
  void inherit(const wire::Timers& timers);

 private:
  void superstep_ended(std::uint32_t phase, Seconds took, double supersteps);
  Seconds cost() const;
  Seconds longest_interval() const;

  const CoordinatorState& state_;
  wire::Cursor cursor_;
  bool is_saving_ = false;  ///< At any time in the superstep under way.
  bool is_moving_ = false;
  std::map<std::uint32_t, Seconds> undisturbed_;  ///< A superstep of each phase.
  Seconds began_at_ = -kNever;
  /// When the last good save was ordered, which may have been in an earlier term.
  Seconds at_risk_since_ =
      state_.context.now() - save_age(state_.context, state_.context.order()).value_or(0);
  Seconds took_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::array<Seconds, 3> lost_{};  ///< To each of the last saves, the latest first.
  Seconds lost_ahead_ = 0;         ///< To making room for the next.
};

}  // namespace bellows::protocol
