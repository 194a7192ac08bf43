#include "protocol/work/move/workload.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include "protocol/work/move/tuning.hpp"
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
      const Seconds there =
          std::max(standing.owners_cost, comparisons.owners_time(tile, replica->step).value_or(0));
      const Seconds expected = std::max(there, standing.took_here);
      if (so_far > tuning::kSuspectSlowdown * expected + unnoticed) {
        timing = {so_far, there};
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
  return settled_load([&](TileId tile) {
    const Replica* replica = replicas_.find(tile);
    return std::min(cost_of(tile), replica != nullptr ? std::ranges::max(replica->latest) : kNever);
  });
}

/// A leaver cannot wait until this node has given tiles away. If those counted as gone, no boundary
/// would wait long enough for a bulky shadow to catch up.
Seconds Workload::settled_load(const std::function<Seconds(TileId)>& cost) const {
  const auto is_a_leavers = [&](const auto& entry) {
    const auto* source = context_.view().member(entry.second.source);
    return source != nullptr && is_draining(*source);
  };
  const auto& record = context_.record();
  const auto& target =
      std::ranges::any_of(shadows_, is_a_leavers) ? record.layout() : next_layout(record);
  Load before(context_.threads());
  Load after(context_.threads());
  replicas_.for_each([&](const Replica& replica) {
    const bool is_shadow = shadows_.contains(replica.id);
    if (!is_shadow) before.add(cost(replica.id));
    if (is_shadow || owner_of(target, replica.id) == context_.self()) after.add(cost(replica.id));
  });
  for (const auto& [tile, shadow] : shadows_) {
    if (replicas_.find(tile) == nullptr) after.add(cost(tile));
  }
  return std::max(before.seconds(), after.seconds());
}

// ---- One superstep, which may be of a phase far heavier or lighter than the average.

/// What the tile costs here in that superstep, by what its owner took for it.
std::optional<Seconds> Workload::timed_cost(TileId tile, Step step) const {
  if (!shadows_.contains(tile)) {
    const Replica& replica = *replicas_.find(tile);
    if (replica.step != step + 1 || replica.latest[0] == kNever) return std::nullopt;
    return replica.latest[0];
  }
  const auto there = comparisons_.owners_time(tile, step);
  const Seconds average = comparisons_.of(tile).owners_cost;
  if (!there || average == 0) return std::nullopt;
  return cost_of(tile) * *there / average;
}

/// That superstep's cost over the average, by the tiles that have been timed in it. It is the
/// median, since one kernel that was held up says nothing of the others.
std::optional<double> Workload::weight_of(Step step) const {
  std::vector<double> weights;
  const auto add = [&](TileId tile) {
    const auto timed = timed_cost(tile, step);
    if (timed && cost_of(tile) > 0) weights.push_back(*timed / cost_of(tile));
  };
  replicas_.for_each([&](const Replica& replica) { add(replica.id); });
  if (weights.empty()) return std::nullopt;
  const auto median = weights.begin() + (std::ssize(weights) - 1) / 2;
  std::ranges::nth_element(weights, median);
  return *median;
}

Seconds Workload::cost_at(TileId tile, Step step, double weight) const {
  return timed_cost(tile, step).value_or(weight * cost_of(tile));
}

std::optional<Workload::Loads> Workload::loads_at(Step step) const {
  const auto weight = weight_of(step);
  if (!weight) return std::nullopt;
  Load now(context_.threads());
  replicas_.for_each([&](const Replica& replica) { now.add(cost_at(replica.id, step, *weight)); });
  const Seconds settled = settled_load([&](TileId tile) {
    const Replica* replica = replicas_.find(tile);
    const bool has_run = replica != nullptr && replica->step == step + 1;
    return std::min(cost_at(tile, step, *weight), has_run ? replica->latest[0] : kNever);
  });
  return Loads{now.seconds(), settled};
}

/// Each replica needs its neighbours' faces, so they go through the supersteps together.
Seconds Workload::backlog(Step step) const {
  std::set<Step> stages{step + 1};
  replicas_.for_each([&](const Replica& replica) {
    if (replica.step <= step) stages.insert({replica.step, replica.step + 1});
  });
  // The last few are priced one by one.
  for (Step back = 0; back < tuning::kAveragedSteps && *stages.begin() + back <= step; ++back)
    stages.insert(step - back);
  Seconds sum = 0;
  for (auto stage = stages.begin(); std::next(stage) != stages.end(); ++stage) {
    Load load(context_.threads());
    const double weight = weight_of(*stage).value_or(1);
    replicas_.for_each([&](const Replica& replica) {
      if (replica.step > *stage) return;
      const Seconds cost = cost_at(replica.id, *stage, weight);
      if (replica.step < *stage || !replica.is_running()) return load.add(cost);
      load.add_running(std::max(0.0, replica.running_since + cost - context_.now()));
    });
    sum += load.seconds() * static_cast<double>(*std::next(stage) - *stage);
  }
  return sum;
}

Seconds Workload::end_after_owners(Step step, Seconds elapsed) const {
  const Seconds negligible = tuning::kLongestKernelInTurn * stall_budget(context_.settings());
  Seconds end = 0;
  for (const auto& [tile, shadow] : shadows_) {
    const auto& standing = comparisons_.of(tile);
    if (shadow.runs_after_owner(context_.order()) && standing.owners_step <= step &&
        standing.owners_cost >= negligible)
      end = std::max(end, std::max(elapsed, standing.owners_cost) + cost_of(tile));
  }
  return end;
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
