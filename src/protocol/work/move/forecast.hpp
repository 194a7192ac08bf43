#pragma once

#include <cstdint>
#include <optional>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long the rest of a node's seeds will take, going by how fast the first ones did.
class Forecast {
 public:
  /// `received` counts all that the node has ever received in bulk.
  void observe(Seconds now, std::uint64_t received) {
    last_ = {now, received};
    if (!first_) first_ = last_;
  }

  /// Nothing, until there has been time for windows to open.
  std::optional<Seconds> time_left(double bytes_left) const {
    constexpr Seconds kWarmUp = 0.25;
    if (!first_ || last_.time < first_->time + kWarmUp) return std::nullopt;
    const auto bytes = static_cast<double>(last_.received - first_->received);
    return bytes > 0 ? bytes_left * (last_.time - first_->time) / bytes : kNever;
  }

 private:
  struct Sample {
    Seconds time = 0;
    std::uint64_t received = 0;
  };
  std::optional<Sample> first_;
  Sample last_;
};

}  // namespace bellows::protocol
