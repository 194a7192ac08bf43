#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long the rest of a node's seeds will take, going by how fast they have come of late.
class Forecast {
 public:
  /// `received` counts all that the node has ever received in bulk. To be called at even intervals.
  void observe(Seconds now, std::uint64_t received) {
    // Making connections and opening windows says nothing of the rate.
    if (samples_.size() == 1 && samples_[0].received == received) samples_.clear();
    if (samples_.size() == kSamples) samples_.pop_front();
    samples_.push_back({now, received});
  }

  std::optional<Seconds> time_left(double bytes_left) const {
    if (samples_.size() < kFewestSamples) return std::nullopt;
    const auto bytes = static_cast<double>(samples_.back().received - samples_.front().received);
    return bytes_left * (samples_.back().time - samples_.front().time) / std::max(bytes, 1.0);
  }

 private:
  static constexpr std::size_t kFewestSamples = 4;
  static constexpr std::size_t kSamples = 12;

  struct Sample {
    Seconds time = 0;
    std::uint64_t received = 0;
  };
  std::deque<Sample> samples_;
};

}  // namespace bellows::protocol
