#include "protocol/bulk/link_meter.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {
namespace {

constexpr Seconds kSample = 0.5;
constexpr double kForgetting = 0.995;
constexpr double kNearTheBest = 0.85;

}  // namespace

void LinkMeter::arrived(std::uint64_t bytes, Seconds granted_at, Seconds now) {
  const Seconds round_trip = now - granted_at;
  shortest_round_trip_ = bytes_ == 0 ? round_trip : std::min(shortest_round_trip_, round_trip);
  bytes_ += bytes;

  if (!mark_) mark_ = {now, bytes_};
  if (now >= mark_->at + kSample) {
    recent_rate_ = static_cast<double>(bytes_ - mark_->bytes) / (now - mark_->at);
    mark_ = {now, bytes_};
  }

  sample_s_ += now - std::max(granted_at, std::exchange(last_arrival_, now));
  sample_bytes_ += static_cast<double>(bytes);
  if (sample_s_ < kSample) return;
  ++samples_;
  last_rate_ = sample_bytes_ / sample_s_;
  best_rate_ = std::max(kForgetting * best_rate_, last_rate_);
  sample_s_ = sample_bytes_ = 0;
}

double LinkMeter::bytes_per_s() const {
  if (samples_ > 0) return best_rate_;
  return sample_s_ > 0 ? sample_bytes_ / sample_s_ : 0;
}

bool LinkMeter::is_at_its_best() const {
  return last_rate_ > kNearTheBest * best_rate_;
}

}  // namespace bellows::protocol
