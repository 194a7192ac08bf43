#pragma once

#include <cstddef>
#include <deque>

#include "base/types.hpp"

namespace bellows::protocol {

/// Limits the seeds that are on their way to or from one node.
///
/// A seed is a copy of a tile that goes on changing, so its shadow must make up for all the time
/// that it spent on the way. Seeds that share a link all arrive late. So only as many may be on
/// their way as the link carries within the age that is allowed, or is seen to.
class Admission {
 public:
  /// `seeds_per_s` is what the link is thought to carry, or zero.
  void review(Seconds now, Seconds most_age_s, double seeds_per_s);
  void arrived(Seconds now);

  std::size_t window() const { return window_; }
  bool has_room(std::size_t on_their_way) const { return on_their_way < window_; }

 private:
  std::deque<Seconds> arrivals_;  ///< Within the age that is allowed.
  std::size_t window_ = 1;
};

}  // namespace bellows::protocol
