#include "node/sampler.hpp"

#include <algorithm>
#include <utility>

namespace bellows::node {
namespace {

constexpr double kShareOfTime = 1e-3;
constexpr double kRunsInACheck = 4;

}  // namespace

// The phase's first superstep, and then one in 16. Those are the same on all nodes, so that their
// delays overlap. They are scattered, or a phase that runs at even intervals could miss them all.
bool Sampler::looks_at(Step step) {
  Step first = first_step_.load(std::memory_order_relaxed);
  if (first == kNone && first_step_.compare_exchange_strong(first, step)) return true;
  return step == first || step * 0x9e3779b97f4a7c15 >> 60 == 0;
}

void Sampler::begin(Step step, Seconds now) {
  const Seconds most = std::max({kBurst, check_s_, kRunsInACheck * run_s_.value_or(0)});
  if (step_) credit_ = std::min(most, credit_ + kShareOfTime * (now - credited_at_));
  credited_at_ = now;
  step_ = step;
  if (!std::exchange(has_passed_over_, false)) checked_.clear();
}

std::optional<Seconds> Sampler::reserve(TileId tile, Step step, bool is_owed, Seconds now) {
  const std::lock_guard lock(mutex_);
  if (!step_ || step > *step_) begin(step, now);
  if (!is_owed && checked_.contains(tile)) return std::nullopt;
  // Until a plain run has been timed, a check might take minutes.
  const Seconds cost = std::max(check_s_, kRunsInACheck * run_s_.value_or(kBurst));
  if (!is_owed && (cost > credit_ || step != *step_)) {
    has_passed_over_ = true;
    return std::nullopt;
  }
  checked_.insert(tile);
  credit_ -= cost;
  return cost;
}

void Sampler::checked(Seconds took, Seconds reserved) {
  const std::lock_guard lock(mutex_);
  credit_ += reserved - took;
  check_s_ = took;
}

// A run that lost its core for a while is soon forgotten.
void Sampler::ran(Seconds took) {
  constexpr double kFading = 0.9;
  const std::lock_guard lock(mutex_);
  run_s_ = std::max(took, kFading * run_s_.value_or(0));
}

}  // namespace bellows::node
