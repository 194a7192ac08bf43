#include "protocol/bulk/window.hpp"

#include <algorithm>
#include <cmath>

namespace bellows::protocol {

std::uint64_t Window::room() const {
  const double chunk = std::clamp(bytes_ / 3, kMinChunk, kMaxChunk);
  const bool fits = static_cast<double>(in_flight_) + chunk <= bytes_ + 1;
  return fits ? static_cast<std::uint64_t>(chunk) : 0;
}

void Window::granted(std::uint64_t bytes, Seconds now) {
  // Others have taken up the path in the meantime, and a burst would overflow its queue.
  constexpr Seconds kIdle = 0.05;
  if (in_flight_ == 0 && now - last_arrival_ > kIdle) bytes_ = std::min(bytes_, kInitial);
  in_flight_ += bytes;
  was_full_ = was_full_ || room() == 0;
}

void Window::arrived(std::uint64_t bytes, Seconds granted_at, Seconds now, Seconds target_delay) {
  in_flight_ -= bytes;
  last_arrival_ = now;
  // The least of a round is the standing queue. The rest is noise, such as a busy processor.
  round_trip_ = std::min(round_trip_, now - granted_at);
  base_round_trip_ = std::min(base_round_trip_, round_trip_);
  if (granted_at < round_began_) return;

  // The measurement is a round old, so going only half way avoids oscillation. The small constant
  // step makes flows that share a queue converge on equal shares.
  constexpr double kStep = 256;
  const double ratio = (base_round_trip_ + target_delay) / std::max(round_trip_, 1e-6);
  const double next = bytes_ * std::clamp(std::sqrt(ratio), 0.5, 1.5) + kStep;
  if (next < bytes_ || was_full_) bytes_ = std::clamp(next, kMinChunk, kMax);
  round_began_ = now;
  round_trip_ = kUnknown;
  was_full_ = false;
}

}  // namespace bellows::protocol
