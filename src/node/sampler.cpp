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
  const Seconds most =
      std::max({kBurst, check_s_, kRunsInACheck * run_s_.value_or(0), passed_over_s_.value_or(0)});
  if (step_) credit_ = std::min(most, credit_ + kShareOfTime * (now - credited_at_));
  credited_at_ = now;
  step_ = step;
  if (!std::exchange(passed_over_s_, std::nullopt)) checked_.clear();
}

std::optional<Seconds> Sampler::reserve(TileId tile, Step step, bool is_owed, Seconds now) {
  const std::lock_guard lock(mutex_);
  if (!step_ || step > *step_) begin(step, now);
  if (!is_owed && checked_.contains(tile)) return std::nullopt;
  // Until a plain run has been timed, a check might take minutes.
  Seconds cost = std::max(check_s_, kRunsInACheck * run_s_.value_or(kBurst));
  // Tiles can differ fortyfold, so no more than a burst is staked on one that has not been timed.
  const auto timed = tile_run_s_.find(tile);
  if (timed != tile_run_s_.end()) cost = std::max(cost, kRunsInACheck * timed->second);
  const Seconds stake = timed != tile_run_s_.end() ? credit_ : std::min(credit_, kBurst);
  if (!is_owed && (cost > stake || step != *step_)) {
    passed_over_s_ = std::max(cost, passed_over_s_.value_or(0));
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
void Sampler::ran(TileId tile, Seconds took) {
  constexpr double kFading = 0.9;
  const std::lock_guard lock(mutex_);
  run_s_ = std::max(took, kFading * run_s_.value_or(0));
  tile_run_s_[tile] = took;
}

}  // namespace bellows::node
