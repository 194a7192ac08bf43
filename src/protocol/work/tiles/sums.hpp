#pragma once

#include <algorithm>
#include <cstddef>

#include "grid/reduce/partial.hpp"

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

/// What some of a node's tiles came to in one superstep.
struct Sums {
  std::size_t tiles = 0;
  grid::Partial partial;
  Seconds cost = 0;
  Seconds longest = 0;
  Seconds ended_at = -kNever;  ///< By the node's own clock.

  void count(Seconds took, Seconds now) {
    ++tiles;
    cost += took;
    longest = std::max(longest, took);
    ended_at = std::max(ended_at, now);
  }

  /// How long it kept a node of so many threads busy.
  Seconds busy_s(std::uint32_t threads) const { return std::max(longest, cost / threads); }

  void add(const Sums& more) {
    tiles += more.tiles;
    partial.merge(more.partial);
    cost += more.cost;
    longest = std::max(longest, more.longest);
    ended_at = std::max(ended_at, more.ended_at);
  }
};

}  // namespace bellows::protocol
