#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/types.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

/// How long supersteps take by themselves: until the barrier, before any waiting for shadows.
class Tempo {
 public:
  explicit Tempo(Seconds stall_budget_s) : overhead_s_(tuning::kOverhead * stall_budget_s) {}

  void barrier_reached(std::uint64_t layout, Seconds took, Seconds busiest_s) {
    // A layout's first superstep may have stalled. It has no other to be held against, but for the
    // time that its kernels took.
    if (std::exchange(layout_, layout) != layout) {
      last_s_ = busiest_s + overhead_s_;
      samples_ = 0;
    }
    usual_s_ = std::min(took, std::exchange(last_s_, took));
    busiest_s_ = busiest_s;
    samples_ = std::min(samples_ + 1, tuning::kAveragedSteps);
    mean_busiest_s_ += (busiest_s - mean_busiest_s_) / samples_;
  }

  void decided(Seconds took) { longest_decision_s_ = std::max(longest_decision_s_, took); }

  /// One long superstep says little about the next, so this is the shorter of the last two.
  Seconds usual_s() const { return usual_s_; }
  /// What the busiest node computed, in the last one and on average.
  Seconds busiest_s() const { return busiest_s_; }
  Seconds mean_busiest_s() const { return mean_busiest_s_; }
  Seconds longest_decision_s() const { return longest_decision_s_; }

 private:
  Seconds overhead_s_;
  std::uint64_t layout_ = 0;
  int samples_ = 0;
  Seconds last_s_ = 0;
  Seconds usual_s_ = 0;
  Seconds busiest_s_ = 0;
  Seconds mean_busiest_s_ = 0;
  Seconds longest_decision_s_ = 0;
};

}  // namespace bellows::protocol
