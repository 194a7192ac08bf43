#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/types.hpp"

namespace bellows::grid {

/// The levels that a sweep has entered. Once one box is at a level, all cells must follow before
/// the job has a boundary again. So the first boxes of each level are timed, and no further level
/// is entered if those so far would take too long.
///
/// Thread-safe.
class Frontier {
 public:
  struct Limit {
    std::function<Seconds()> clock;
    double cells_per_thread = 0;
    Seconds longest_s = 0;
  };

  Frontier(std::size_t levels, Limit limit);

  /// False, while it holds, for any level not yet entered.
  bool enter(std::size_t level) { return level < entered_ || enter_anew(level); }
  bool holds() const { return holds_; }
  /// Gives how many levels have been entered.
  std::size_t hold();
  /// The limit counts no more, since the sweep's end has been agreed on.
  void let_go();

  /// Until one box of the level has been quick. A slow one may only have lost its core.
  bool wants_time_of(std::size_t level) const { return step_s_[level] != 0; }
  Seconds now() const { return limit_.clock(); }
  void timed(std::size_t level, double cells, Seconds took);

 private:
  static constexpr Seconds kUntimed = -1;

  bool enter_anew(std::size_t level);

  const Limit limit_;
  std::atomic_flag has_writer_;
  std::atomic<std::size_t> entered_ = 0;
  std::atomic<bool> holds_ = false;
  bool is_end_agreed_ = false;
  std::vector<std::atomic<Seconds>> step_s_;  ///< By level, going by its quickest box.
};

}  // namespace bellows::grid
