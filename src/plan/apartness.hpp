#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <tuple>

namespace bellows::plan {

/// How far apart two copies lie, or the nearest two of a whole save. Plans, drains, repairs and the
/// status all compare by this. The greater outlives more.
struct Apartness {
  enum Level : std::uint8_t { kSameNode, kSameHost, kSameRack, kRacksApart };

  Level level = kRacksApart;
  bool outlives_preemption = true;  ///< One of the two is on a node that is not preemptible.

  bool outlives_all_of(const Apartness& other) const {
    return level >= other.level && outlives_preemption >= other.outlives_preemption;
  }

  bool operator==(const Apartness&) const = default;
  /// A preemption is likelier than the loss of a rack.
  auto operator<=>(const Apartness& other) const {
    const auto key = [](const Apartness& it) {
      return std::tuple(std::min(it.level, kSameRack), it.outlives_preemption, it.level);
    };
    return key(*this) <=> key(other);
  }
};

/// Of two different nodes.
inline Apartness apartness(bool share_host, bool share_rack, bool are_both_preemptible) {
  return {share_host   ? Apartness::kSameHost
          : share_rack ? Apartness::kSameRack
                       : Apartness::kRacksApart,
          !are_both_preemptible};
}

}  // namespace bellows::plan
