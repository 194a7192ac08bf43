#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/core/tuning.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// Shares one direction of a node's link among the purposes, by their weights. A less urgent one is
/// held to its share while a more urgent one is starting, or is making real use of the link. One
/// that only trickles, to a crawling newcomer say, holds nothing up.
class RightOfWay {
 public:
  /// With no leaver waiting, a RECLAIM is only a save that is overdue, and weighs as a GROW does.
  void set_deadline(bool has_one) { has_deadline_ = has_one; }
  /// The bytes that `purpose` may have for each of `other`'s.
  double ratio(wire::Purpose purpose, wire::Purpose other) const;
  /// Of so many transfers at once, those that `purpose` may have beside `other`: one at least.
  std::size_t slots_beside(wire::Purpose purpose, wire::Purpose other, std::size_t slots) const;

  void started(wire::Purpose purpose, Seconds now) { flows_.at(purpose).started_at = now; }
  void carried(wire::Purpose purpose, std::uint64_t bytes, Seconds now);

  /// Until when this purpose is held to its share, if nothing more is carried.
  Seconds outranked_until(wire::Purpose purpose) const;
  /// Until when its next chunk must wait, likewise.
  Seconds waits_until(wire::Purpose purpose) const {
    return flows_.at(purpose).credit_bytes > 0 ? -kNever : outranked_until(purpose);
  }

 private:
  struct Flow {
    double recent_bytes = 0;  ///< Decaying, as of `last_carried_`.
    double credit_bytes = 0;  ///< Earned while more urgent ones were carried.
    Seconds started_at = -1e9;
  };

  std::array<Flow, wire::Purpose_ARRAYSIZE> flows_;
  double peak_bytes_ = 0;  ///< Of all flows together: what the link is known to carry.
  Seconds last_carried_ = 0;
  bool has_deadline_ = false;
};

}  // namespace bellows::protocol
