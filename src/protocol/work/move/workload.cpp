#include "protocol/work/move/workload.hpp"

#include <algorithm>
#include <set>

#include "protocol/core/tuning.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {

Workload::Workload(const Context& context, const ShadowMap& shadows, const Comparisons& comparisons,
                   const Replicas& replicas)
    : context_(context), shadows_(shadows), comparisons_(comparisons), replicas_(replicas) {
  const Seconds unnoticed = tuning::kUnnoticed * stall_budget(context.settings());
  for (const auto& [tile, shadow] : shadows) {
    const auto& standing = comparisons.of(tile);
    Timing timing{standing.took_here, standing.took_there};
    if (timing.there > 0) {
      by_source_[shadow.source].add(timing);
      ended_.add(timing);
    }
    // A kernel that is still running is the first sign that this node has begun to crawl. It does
    // not count as a cost, which would excuse a longer superstep.
    const Replica* replica = replicas.find(tile);
    if (replica != nullptr && replica->is_running()) {
      const Seconds so_far = context.now() - replica->running_since;
      const Seconds expected = std::max(standing.owners_cost, standing.took_here);
      if (so_far > tuning::kSuspectSlowdown * expected + unnoticed) {
        timing = {so_far, standing.owners_cost};
        is_overrunning_ = true;
      }
    }
    if (timing.there > 0) all_.add(timing);
  }
}

Seconds Workload::cost_of(TileId tile) const {
  const auto shadow = shadows_.find(tile);
  if (shadow == shadows_.end()) return replicas_.find(tile)->cost;
  const auto& standing = comparisons_.of(tile);
  if (standing.owners_cost == 0) return standing.took_here;
  const auto timed = by_source_.find(shadow->second.source);
  if (timed != by_source_.end()) return standing.owners_cost * timed->second.ratio();
  return standing.owners_cost * tuning::kUntimedCost * (ended_.there > 0 ? ended_.ratio() : 1);
}

Seconds Workload::load() const {
  Load load(context_.threads());
  replicas_.for_each([&](const Replica& replica) { load.add(cost_of(replica.id)); });
  return load.seconds();
}

/// It excuses a longer superstep, so it errs low: an average remembers a crawl for long.
Seconds Workload::settled_load() const {
  const auto& target = next_layout(context_.record());
  Load before(context_.threads());
  Load after(context_.threads());
  replicas_.for_each([&](const Replica& replica) {
    const bool is_shadow = shadows_.contains(replica.id);
    const Seconds cost = std::min(cost_of(replica.id), std::ranges::max(replica.latest));
    if (!is_shadow) before.add(cost);
    if (is_shadow || owner_of(target, replica.id) == context_.self()) after.add(cost);
  });
  for (const auto& [tile, shadow] : shadows_) {
    if (replicas_.find(tile) == nullptr) after.add(cost_of(tile));
  }
  return std::max(before.seconds(), after.seconds());
}

/// Each replica needs its neighbours' faces, so they go through the supersteps together.
Seconds Workload::backlog(Step step) const {
  std::set<Step> stages{step + 1};
  replicas_.for_each([&](const Replica& replica) {
    if (replica.step <= step)
      stages.insert({replica.step, replica.step + (replica.is_running() ? 1 : 0)});
  });
  Seconds sum = 0;
  for (auto stage = stages.begin(); std::next(stage) != stages.end(); ++stage) {
    Load load(context_.threads());
    replicas_.for_each([&](const Replica& replica) {
      if (replica.step > *stage) return;
      const Seconds cost = cost_of(replica.id);
      if (replica.step < *stage || !replica.is_running()) return load.add(cost);
      load.add_running(std::max(0.0, replica.running_since + cost - context_.now()));
    });
    sum += load.seconds() * static_cast<double>(*std::next(stage) - *stage);
  }
  return sum;
}

Seconds Workload::missed_by_seeds(Step step) const {
  Load missed(context_.threads());
  for (const auto& [tile, shadow] : shadows_) {
    if (replicas_.find(tile) != nullptr) continue;
    const auto steps = comparisons_.open_before(tile, step);
    if (steps > 0) missed.add(comparisons_.of(tile).owners_cost * static_cast<double>(steps));
  }
  return missed.seconds();
}

}  // namespace bellows::protocol
