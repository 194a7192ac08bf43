#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/core/context.hpp"
#include "protocol/work/tiles/tuning.hpp"

namespace bellows::protocol {

/// A tile's average cost, after one more superstep. Two in a row that are far above it are no
/// hiccup, and a drain that waited for the average to learn that would be late.
inline Seconds averaged(Seconds cost, double samples, Seconds took, Seconds took_before) {
  const Seconds least = std::min(took, took_before);
  return least < kNever && least > tuning::kCostLeap * cost ? least
                                                            : cost + (took - cost) / samples;
}

/// A tile that is live on this node: owned, a shadow, or handed over a moment ago.
struct Replica {
  TileId id = 0;
  Step step = 0;
  Seconds cost = 0;           ///< Of a superstep on one thread, averaged over the recent ones.
  std::uint32_t samples = 0;  ///< With none, `cost` is a guess.
  std::array<Seconds, 2> latest{kNever, kNever};  ///< What its last two supersteps took.
  Seconds running_since = kNever;
  Seconds ran_until = -kNever;

  bool is_running() const { return running_since != kNever; }
  Seconds time_left(Seconds now) const { return std::max(0.0, running_since + cost - now); }

  /// It has run one more superstep.
  void advance(Seconds took, Seconds now) {
    samples = std::min<std::uint32_t>(samples + 1, tuning::kAveragedSteps);
    cost = averaged(cost, samples, took, samples > 1 ? latest[0] : 0);
    latest = {took, latest[0]};
    running_since = kNever;
    ran_until = now;
    ++step;
  }
};

}  // namespace bellows::protocol
