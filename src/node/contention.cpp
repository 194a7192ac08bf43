#include "node/contention.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"

namespace bellows::node {
namespace {

// The scheduler's counts move by ticks, and there is a file to read for each thread.
constexpr Seconds kLeastInterval = 0.01;
constexpr Seconds kIntervalForEach = 0.001;

}  // namespace

Seconds Contention::lost_s() {
  read();
  return lost_s_;
}

Seconds Contention::others_ran_s() {
  read();
  return others_ran_s_;
}

void Contention::read() {
  if (steady_seconds() < read_at_ + kLeastInterval + kIntervalForEach * threads_) return;
  read_at_ = steady_seconds();
  const auto [ran_s, waited_s] = pool_.times();
  const Seconds others_ran_s = std::max(others_ran_s_, processor_time_of_this_process() - ran_s);
  const Seconds waited = waited_s - std::exchange(waited_s_, waited_s);
  const Seconds others_ran = others_ran_s - std::exchange(others_ran_s_, others_ran_s);
  lost_s_ += std::max(0.0, std::min(waited, others_ran)) / threads_;
}

}  // namespace bellows::node
