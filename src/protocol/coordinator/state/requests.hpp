#pragma once

#include "protocol/coordinator/state/tuning.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

/// Tells a stream of reclaims from a lone one. A lone drain is made as quick as it can be, since
/// the job can put the rest right afterwards. In a stream there is no afterwards.
class Requests {
 public:
  void note(Seconds now) {
    if (now > last_at_ + tuning::kOneRequest)
      are_a_stream_ = now < last_at_ + tuning::kBreakInRequests;
    last_at_ = now;
  }
  /// As of the latest.
  bool are_a_stream() const { return are_a_stream_; }

 private:
  Seconds last_at_ = -kNever;
  bool are_a_stream_ = false;
};

}  // namespace bellows::protocol
