#include "protocol/bulk/right_of_way.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {

double RightOfWay::ratio(wire::Purpose purpose, wire::Purpose other) const {
  const auto weight = [&](wire::Purpose of) {
    return tuning::kWeights.at(of == wire::RECLAIM && !has_deadline_ ? wire::GROW : of);
  };
  return weight(purpose) / weight(other);
}

std::size_t RightOfWay::slots_beside(wire::Purpose purpose, wire::Purpose other,
                                     std::size_t slots) const {
  const double share = 1 / (1 + ratio(other, purpose));
  return std::max<std::size_t>(1, static_cast<std::size_t>(share * static_cast<double>(slots)));
}

void RightOfWay::carried(wire::Purpose purpose, std::uint64_t bytes, Seconds now) {
  const Seconds passed = std::max(0.0, now - last_carried_);
  last_carried_ = now;
  const double decay = std::exp(-passed / tuning::kRightOfWay);
  for (auto& flow : flows_) flow.recent_bytes *= decay;
  const auto size = static_cast<double>(bytes);
  Flow& own = flows_.at(purpose);
  own.recent_bytes += size;
  // What it took of an idle link is not held against it, and credit is not hoarded.
  own.credit_bytes = std::max(own.credit_bytes, 0.0) - size;
  for (int other = purpose + 1; other < wire::Purpose_ARRAYSIZE; ++other) {
    const double for_each = ratio(static_cast<wire::Purpose>(other), purpose);
    double& credit = flows_.at(other).credit_bytes;
    credit = std::min(credit + for_each * size, std::max(credit, for_each * own.recent_bytes));
  }
  double all = 0;
  for (const auto& flow : flows_) all += flow.recent_bytes;
  peak_bytes_ = std::max(all, peak_bytes_ * std::exp(-passed / tuning::kPathMemory));
}

Seconds RightOfWay::outranked_until(wire::Purpose purpose) const {
  Seconds until = -kNever;
  double urgent = 0;
  for (int other = 0; other < purpose; ++other) {
    until = std::max(until, flows_.at(other).started_at + tuning::kRightOfWay);
    urgent += flows_.at(other).recent_bytes;
  }
  if (urgent <= tuning::kRealUse * peak_bytes_) return until;
  return std::max(until, last_carried_ + tuning::kRightOfWay *
                                             std::log(urgent / (tuning::kRealUse * peak_bytes_)));
}

}  // namespace bellows::protocol
