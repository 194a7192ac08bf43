#include "protocol/bulk/right_of_way.hpp"

#include <algorithm>
#include <cmath>

namespace bellows::protocol {

void RightOfWay::sent(wire::Purpose purpose, std::uint64_t bytes, Seconds now) {
  const Seconds passed = std::max(0.0, now - last_sent_);
  last_sent_ = now;
  const double decay = std::exp(-passed / tuning::kRightOfWay);
  for (auto& flow : flows_) flow.recent_bytes *= decay;
  flows_.at(purpose).recent_bytes += static_cast<double>(bytes);
  double all = 0;
  for (const auto& flow : flows_) all += flow.recent_bytes;
  peak_bytes_ = std::max(all, peak_bytes_ * std::exp(-passed / tuning::kPathMemory));
}

Seconds RightOfWay::waits_until(wire::Purpose purpose) const {
  Seconds until = -kNever;
  double urgent = 0;
  for (int other = 0; other < purpose; ++other) {
    until = std::max(until, flows_.at(other).started_at + tuning::kRightOfWay);
    urgent += flows_.at(other).recent_bytes;
  }
  if (urgent <= tuning::kRealUse * peak_bytes_) return until;
  return std::max(until, last_sent_ + tuning::kRightOfWay *
                                          std::log(urgent / (tuning::kRealUse * peak_bytes_)));
}

}  // namespace bellows::protocol
