#include "protocol/work/move/forecast.hpp"

#include <algorithm>

namespace bellows::protocol {
namespace {

constexpr std::size_t kFewestSamples = 4;
constexpr std::size_t kSamples = 12;

}  // namespace

void Forecast::observe(Seconds now, std::uint64_t received) {
  // Making connections and opening windows says nothing of the rate.
  if (samples_.size() == 1 && samples_[0].received == received) samples_.clear();
  if (samples_.size() == kSamples) samples_.pop_front();
  samples_.push_back({now, received});
}

std::optional<Seconds> Forecast::time_left(double bytes_left) const {
  if (samples_.size() < kFewestSamples) return std::nullopt;
  return time_at_rate_since(samples_.front(), bytes_left);
}

Seconds Forecast::least_time_left(double bytes_left) const {
  const Seconds by_the_mean = time_at_rate_since(began_, bytes_left);
  return std::min(by_the_mean, time_left(bytes_left).value_or(by_the_mean));
}

Seconds Forecast::time_at_rate_since(const Sample& first, double bytes_left) const {
  const auto bytes = static_cast<double>(samples_.back().received - first.received);
  return bytes_left * (samples_.back().time - first.time) / std::max(bytes, 1.0);
}

}  // namespace bellows::protocol
