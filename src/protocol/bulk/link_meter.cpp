#include "protocol/bulk/link_meter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {

void LinkMeter::arrived(std::uint64_t bytes, Seconds granted_at, Seconds now) {
  const Seconds round_trip = now - granted_at;
  shortest_round_trip_ = bytes_ == 0 ? round_trip : std::min(shortest_round_trip_, round_trip);
  bytes_ += bytes;

  recent_.note(bytes_, now);

  sample_s_ += now - std::max(granted_at, std::exchange(last_arrival_, now));
  sample_bytes_ += static_cast<double>(bytes);
  if (sample_s_ < tuning::kRateSample) return;
  ++samples_;
  last_rate_ = sample_bytes_ / sample_s_;
  best_rate_ = std::max(tuning::kBestForgetting * best_rate_, last_rate_);
  sample_s_ = sample_bytes_ = 0;
}

double LinkMeter::bytes_per_s() const {
  if (samples_ > 0) return best_rate_;
  return sample_s_ > 0 ? sample_bytes_ / sample_s_ : 0;
}

bool LinkMeter::is_at_its_best() const {
  return last_rate_ > tuning::kNearTheBest * best_rate_;
}

}  // namespace bellows::protocol
