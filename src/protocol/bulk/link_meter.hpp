#pragma once

#include <cstdint>

#include "protocol/bulk/link_load.hpp"

namespace bellows::protocol {

/// What a node's link carries inwards, as far as the bulk lane's chunks show it.
class LinkMeter {
 public:
  void arrived(std::uint64_t bytes, Seconds granted_at, Seconds now);

  std::uint64_t bytes() const { return bytes_; }
  Seconds shortest_round_trip() const { return shortest_round_trip_; }

  /// The best of late; zero before the first chunk. The mean would say more about the neighbours'
  /// saves than about what a drain will get.
  double bytes_per_s() const;
  /// How many that rests on. With none, it is a first impression.
  std::uint64_t samples() const { return samples_; }
  /// Whether the last sample came near the best.
  bool is_at_its_best() const;
  /// In the last half second, rests included; zero before that.
  double recent_bytes_per_s() const { return recent_.bytes_per_s(); }

 private:
  std::uint64_t bytes_ = 0;
  Seconds last_arrival_ = 0;
  Seconds shortest_round_trip_ = 0;
  LinkLoad recent_{0};
  // A sample counts only the time in which some chunk was awaited.
  std::uint64_t samples_ = 0;
  double sample_bytes_ = 0;
  Seconds sample_s_ = 0;
  double last_rate_ = 0;
  double best_rate_ = 0;
};

}  // namespace bellows::protocol
