#pragma once

#include <array>
#include <cstdint>

#include "protocol/core/tuning.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// Says when a sender's less urgent transfers should stand aside: while a more urgent one is
/// starting, or is making real use of the link. One that only trickles, to a crawling newcomer say,
/// holds nothing up.
class RightOfWay {
 public:
  void started(wire::Purpose purpose, Seconds now) { flows_.at(purpose).started_at = now; }
  void sent(wire::Purpose purpose, std::uint64_t bytes, Seconds now);

  /// Until when this purpose must wait, if nothing more is sent.
  Seconds waits_until(wire::Purpose purpose) const;

 private:
  struct Flow {
    double recent_bytes = 0;  ///< Decaying, as of `last_sent_`.
    Seconds started_at = -1e9;
  };

  std::array<Flow, wire::Purpose_ARRAYSIZE> flows_;
  double peak_bytes_ = 0;  ///< Of all flows together: what the link is known to carry.
  Seconds last_sent_ = 0;
};

}  // namespace bellows::protocol
