#pragma once

#include <algorithm>

#include "wire/summary.pb.h"

// What is concluded from a job's measured speeds, wherever they are shown or acted on.
namespace bellows::wire {

/// The share of the nodes' time that went into kernels.
inline double efficiency_of(const Speed& speed) {
  return speed.step_s() > 0 ? std::clamp(speed.computing_s() / speed.step_s(), 0.0, 1.0) : 0;
}

inline double speedup_of(const Grow& grow) {
  return grow.after().step_s() > 0 ? grow.before().step_s() / grow.after().step_s() : 0;
}

/// What the speedup would be if nodes were all that counted.
inline double ideal_speedup_of(const Grow& grow) {
  return static_cast<double>(grow.after().nodes()) / std::max(1U, grow.before().nodes());
}

/// The gain of a small grow cannot be told from noise, so that is never said to be in vain.
inline bool gained_nothing(const Grow& grow) {
  constexpr double kLeastGrowth = 0.1;
  constexpr double kLeastGain = 0.05;
  const double growth = ideal_speedup_of(grow) - 1;
  return growth >= kLeastGrowth && speedup_of(grow) - 1 < std::min(kLeastGain, growth / 4);
}

}  // namespace bellows::wire
