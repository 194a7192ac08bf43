#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long the rest of a node's seeds will take. Every count is of all that the node has ever
/// received in bulk.
class Forecast {
 public:
  /// More seeds are wanted, from now on.
  void begin(Seconds now, std::uint64_t received) { began_ = {now, received}; }
  /// To be called at even intervals, or else forget() first.
  void observe(Seconds now, std::uint64_t received);
  void forget() { samples_.clear(); }

  Seconds began_at() const { return began_.time; }
  /// Going by how fast they have come of late.
  std::optional<Seconds> time_left(double bytes_left) const;
  /// Or since they began, if that is better. There must have been an observation.
  Seconds least_time_left(double bytes_left) const;

 private:
  struct Sample {
    Seconds time = 0;
    std::uint64_t received = 0;
  };

  Seconds time_at_rate_since(const Sample& first, double bytes_left) const;

  Sample began_;
  std::deque<Sample> samples_;
};

}  // namespace bellows::protocol
