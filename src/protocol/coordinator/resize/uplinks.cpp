#include "protocol/coordinator/resize/uplinks.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/coordinator/resize/tuning.hpp"

namespace bellows::protocol {

void Uplinks::review() {
  if (put_off_.empty()) return void(search_ = {});
  // What an uplink had left beside a save says nothing of what it has without one.
  const bool is_saving = has_open_goal(state_.order());
  if (std::exchange(search_.has_met_a_save, is_saving) && !is_saving) search_.has_overshot = false;
  if (search_.next_look == 0) search_.next_look = state_.context.after(tuning::kUplinkLook);
  const double rate = state_.context.due(search_.next_look) ? mean_rate() : 0;
  if (rate == 0) return;
  search_.next_look = state_.context.after(tuning::kUplinkLook);
  const bool is_rising = tuning::kUplinkKeepsUp * rate > search_.best_rate;
  search_.best_rate = std::max(search_.best_rate, rate);
  if (is_rising) {
    // Flows start slowly, and behind a save. Against such a rate, any would seem to keep up.
    search_.next_look = state_.context.after(tuning::kUplinkLook / 2);
  } else if (rate < tuning::kUplinkIsFull * search_.best_rate) {
    search_.shares = std::max(search_.shares / 2, Search{}.shares);
    search_.has_overshot = true;
    // Those who were let in already must be given time to finish.
    search_.next_look = state_.context.after(4 * tuning::kUplinkLook);
  } else if (rate > tuning::kUplinkKeepsUp * search_.best_rate && !search_.has_overshot) {
    search_.shares *= 2;
    next_try_ = 0;
  }
}

/// Of the newcomers that are seeding; zero if none has said.
double Uplinks::mean_rate() const {
  double sum = 0;
  int count = 0;
  for (const auto& wave : state_.context.record().resizes()) {
    for (const NodeId node : wave.nodes()) {
      const auto& seeding = state_.seeding_of(wave, node);
      if (seeding.seeded() || seeding.bytes_per_s() == 0) continue;
      sum += seeding.bytes_per_s();
      ++count;
    }
  }
  return count > 0 ? sum / count : 0;
}

bool Uplinks::recall_plan(Situation& situation, const std::set<NodeId>& waiting) const {
  std::set<NodeId> planned_for;
  for (const auto& [tile, node] : put_off_) planned_for.insert(node);
  if (planned_for.empty() || !std::ranges::includes(planned_for, waiting)) return false;
  auto& shadows = situation.problem.shadows;
  shadows.resize(situation.problem.owners.size(), plan::kNobody);
  for (const auto& [tile, node] : put_off_) {
    if (shadows[tile] == plan::kNobody) shadows[tile] = situation.index_of(node);
  }
  return true;
}

std::optional<plan::Ration> Uplinks::ration(const Situation& situation) const {
  const auto& problem = situation.problem;
  const auto is_elsewhere = [&](const auto& node) { return node.rack != problem.nodes[0].rack; };
  if (std::ranges::none_of(problem.nodes, is_elsewhere)) return std::nullopt;

  plan::Ration ration{search_.shares};
  for (const auto& wave : state_.draft().resizes()) {
    std::map<NodeId, double> bytes;
    for_each_move(wave, [&](TileId tile, NodeId to) { bytes[to] += problem.bytes[tile]; });
    for_each_move(wave, [&](TileId tile, NodeId to) {
      const auto source = situation.index_of(owner_of(state_.draft().layout(), tile));
      const auto receiver = situation.index_of(to);
      if (source == plan::kNobody || receiver == plan::kNobody) return;
      const double done = state_.seeding_of(wave, to).bytes_done() / bytes[to];
      ration.waiting.add(problem.nodes[source], problem.nodes[receiver],
                         std::max(0.0, 1 - done) * problem.bytes[tile]);
      ration.seeding.insert(receiver);
    });
  }
  return ration;
}

void Uplinks::planned(Moves put_off) {
  put_off_ = std::move(put_off);
  next_try_ = put_off_.empty() ? 0 : state_.context.after(tuning::kUplinkRetry);
}

}  // namespace bellows::protocol
