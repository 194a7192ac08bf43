#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

#include "base/types.hpp"
#include "protocol/coordinator/state/tuning.hpp"

namespace bellows::protocol {

/// How long supersteps take by themselves: until the barrier, before any waiting for shadows.
class Tempo {
 public:
  explicit Tempo(Seconds stall_budget_s) : overhead_s_(tuning::kOverhead * stall_budget_s) {}

  /// What is known of one phase. Each time is the shorter of its last two.
  struct Phase {
    Seconds usual_s = 0;
    Seconds busiest_s = 0;
    double weight = 0;  ///< The latter, over that of an average superstep. One at most.
  };

  void barrier_reached(std::uint64_t layout, std::uint32_t phase, Seconds took, Seconds busiest_s) {
    overrun_s_ = std::max(tuning::kFadingOfOverrun * overrun_s_,
                          std::min(busiest_s - busiest_s_, busiest_s_));
    // A layout's first superstep may have stalled. It has no other to be held against, but for the
    // time that its kernels took.
    if (std::exchange(layout_, layout) != layout) {
      last_s_ = busiest_s + overhead_s_;
      samples_ = 0;
      carry_over_phases(phase, busiest_s);
    }
    usual_s_ = std::min(took, std::exchange(last_s_, took));
    busiest_s_ = busiest_s;
    samples_ = std::min(samples_ + 1, tuning::kAveragedSteps);
    mean_busiest_s_ += (busiest_s - mean_busiest_s_) / samples_;

    auto& known = phases_[phase];
    if (!std::exchange(known.is_of_this_layout, true)) {
      known.last_s = busiest_s + overhead_s_;
      known.last_busiest_s = busiest_s;
    }
    known.usual_s = std::min(took, std::exchange(known.last_s, took));
    known.busiest_s = std::min(busiest_s, std::exchange(known.last_busiest_s, busiest_s));
  }

  void decided(Seconds took) { longest_decision_s_ = std::max(longest_decision_s_, took); }

  /// One long superstep says little about the next, so this is the shorter of the last two.
  Seconds usual_s() const { return usual_s_; }
  /// What the busiest node computed, in the last one and on average.
  Seconds busiest_s() const { return busiest_s_; }
  Seconds mean_busiest_s() const { return mean_busiest_s_; }
  /// How much the busiest node's work has risen from one superstep to the next, of late. It
  /// counts as doubling at most.
  Seconds overrun_s() const { return overrun_s_; }
  Seconds longest_decision_s() const { return longest_decision_s_; }

  /// What the busiest node computed in the heaviest phase, which may come at any time.
  Seconds heaviest_s() const {
    Seconds most = 0;
    for (const auto& [number, known] : phases_)
      most = std::max({most, known.busiest_s, known.last_busiest_s});
    return most;
  }

  /// All zero for one that has yet to run, so that no time is counted on.
  Phase of_phase(std::uint32_t phase) const {
    const auto found = phases_.find(phase);
    if (found == phases_.end()) return {};
    Seconds most_s = 0;
    for (const auto& [number, known] : phases_) most_s = std::max(most_s, known.busiest_s);
    const Known& known = found->second;
    const Seconds average_s = std::min(mean_busiest_s_, most_s);
    return {known.usual_s, known.busiest_s,
            known.busiest_s < average_s ? known.busiest_s / average_s : 1};
  }

 private:
  struct Known {
    Seconds usual_s = 0;
    Seconds busiest_s = 0;
    Seconds last_s = 0;
    Seconds last_busiest_s = 0;
    bool is_of_this_layout = false;
  };

  /// Until the others have run in the new layout, they are taken to gain as much as this one has.
  void carry_over_phases(std::uint32_t phase, Seconds busiest_s) {
    const Seconds before_s = of_phase(phase).busiest_s;
    const double factor = before_s > 0 ? std::min(1.0, busiest_s / before_s) : 0;
    for (auto& [number, known] : phases_)
      known = {factor * known.busiest_s, factor * known.busiest_s};
  }

  std::map<std::uint32_t, Known> phases_;
  Seconds overhead_s_;
  std::uint64_t layout_ = 0;
  int samples_ = 0;
  Seconds last_s_ = 0;
  Seconds usual_s_ = 0;
  Seconds busiest_s_ = 0;
  Seconds mean_busiest_s_ = 0;
  Seconds longest_decision_s_ = 0;
  Seconds overrun_s_ = 0;
};

}  // namespace bellows::protocol
