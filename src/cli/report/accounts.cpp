#include "cli/report/accounts.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace bellows::cli::report {

void Accounts::add(const wire::Event& event) {
  pass_time(event);
  const std::string& kind = event.event();
  if (kind == "step") return book_superstep(event);
  if (kind == "joined") {
    held_.insert(event.node());
  } else if (kind == "released" || kind == "lost" || kind == "set_aside") {
    held_.erase(event.node());
  } else if (kind == "resize_begin") {
    open_resizes_.insert(event.resize());
  } else if (kind == "resize_commit" || kind == "resize_abort") {
    open_resizes_.erase(event.resize());
  } else if (kind == "started" || kind == "rollback") {
    (stepping_ ? balance_.lost_to_faults : balance_.overhead) += std::exchange(unbooked_, 0);
    unbooked_s_ = 0;
    stepping_ = true;
    return;
  } else if (kind == "suspended") {
    stepping_ = false;
    return;
  } else {
    return;
  }
  // Those that join before the first superstep disturb nothing.
  disturbed_ = disturbed_ || stepping_;
}

void Accounts::pass_time(const wire::Event& event) {
  // A stranger takes charge only of a job whose nodes are all gone. Nobody logged their end, so the
  // last that was heard of them has to stand for it.
  if (event.event() == "coordinator" && !held_.contains(event.node())) held_.clear();
  const Seconds passed = std::max(0.0, event.t() - now_);
  now_ = std::max(now_, event.t());
  const auto held = static_cast<double>(held_.size());
  balance_.held += held * passed;
  unbooked_ += held * passed;
  unbooked_s_ += passed;
  if (!stepping_ || held_.empty() || first_size_ == 0) return;
  balance_.added += std::max(0.0, held - first_size_) * passed;
  balance_.given_back += std::max(0.0, first_size_ - held) * passed;
}

void Accounts::book_superstep(const wire::Event& event) {
  if (first_size_ == 0) first_size_ = event.nodes();
  const bool unsettled = !open_resizes_.empty() || held_.size() != event.nodes();
  const bool disturbed = std::exchange(disturbed_, unsettled) || unsettled;
  const double spent = std::exchange(unbooked_, 0);
  const Seconds took = std::exchange(unbooked_s_, 0);
  if (event.step() <= furthest_) {
    balance_.lost_to_faults += spent;
    return;
  }
  furthest_ = event.step();
  Costs& costs = by_size_[event.nodes()];
  Cost& cost = disturbed ? costs.disturbed : costs.calm;
  ++cost.supersteps;
  cost.node_seconds += spent;
  cost.seconds += took;
}

/// Of one superstep: at that size if the job was ever calm there, and otherwise at the nearest size
/// where it was.
double Accounts::undisturbed_cost(std::uint32_t nodes) const {
  const auto distance = [nodes](std::uint32_t size) { return std::abs(double(size) - nodes); };
  const Cost* nearest = &by_size_.at(nodes).disturbed;
  double least = std::numeric_limits<double>::infinity();
  for (const auto& [size, costs] : by_size_) {
    if (costs.calm.supersteps == 0 || distance(size) >= least) continue;
    nearest = &costs.calm;
    least = distance(size);
  }
  return nearest->node_seconds / static_cast<double>(nearest->supersteps);
}

double Accounts::gain() const {
  if (!by_size_.contains(first_size_)) return 0;
  const Costs& first = by_size_.at(first_size_);
  const Cost& base = first.calm.supersteps > 0 ? first.calm : first.disturbed;
  const Seconds step_s = base.seconds / static_cast<double>(base.supersteps);
  Seconds saved = 0;
  for (const auto& [size, costs] : by_size_) {
    if (size <= first_size_) continue;
    for (const Cost& cost : {costs.calm, costs.disturbed})
      saved += static_cast<double>(cost.supersteps) * step_s - cost.seconds;
  }
  return saved * first_size_;
}

Balance Accounts::balance() const {
  Balance balance = balance_;
  balance.gained = gain();
  balance.overhead += unbooked_;
  for (const auto& [size, costs] : by_size_) {
    const Cost& disturbed = costs.disturbed;
    const double fair = std::min(
        disturbed.node_seconds, static_cast<double>(disturbed.supersteps) * undisturbed_cost(size));
    balance.computing += costs.calm.node_seconds + fair;
    balance.lost_to_resizes += disturbed.node_seconds - fair;
  }
  return balance;
}

}  // namespace bellows::cli::report
