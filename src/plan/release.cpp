#include "plan/release.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

namespace bellows::plan {
namespace {

/// For planning, writes to the ledger, and messages up and down the tree.
constexpr Seconds kAllowance = 0.5;

std::vector<double> owned_bytes(const Problem& problem) {
  std::vector<double> bytes(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (problem.owners[tile] != kNobody) bytes[problem.owners[tile]] += problem.bytes[tile];
  }
  return bytes;
}

}  // namespace

ReleaseEstimate estimate_release(const Drain& drain) {
  // The last seed lands half way through a superstep, on average. It replays by the end of that
  // one or the next, and the switch follows at a boundary.
  const Seconds switched = drain.seeding_s + drain.new_step_s + kAllowance;
  // The save is of the next superstep to end.
  const Seconds saved = drain.seeding_s + drain.new_step_s / 2 + drain.saving_s + kAllowance;
  return {switched, std::max(switched, saved) + kAllowance};
}

ReleaseEstimate estimate_release(const Problem& problem, double link_bytes_per_s, Seconds step_s,
                                 bool with_save) {
  const std::vector<double> owned = owned_bytes(problem);
  double speed_before = 0;
  double speed_after = 0;
  double most_sent = 0;
  int survivors = 0;
  for (NodeIndex index = 0; index < owned.size(); ++index) {
    const Node& node = problem.nodes[index];
    if (owned[index] > 0) speed_before += node.speed;
    if (node.leaving) {
      most_sent = std::max(most_sent, owned[index]);
    } else {
      speed_after += node.speed;
      ++survivors;
    }
  }
  const double total = std::accumulate(owned.begin(), owned.end(), 0.0);
  double wanted = 0;
  double most_wanted = 0;
  double drained = 0;
  for (NodeIndex index = 0; index < owned.size(); ++index) {
    const Node& node = problem.nodes[index];
    const double lacks = node.leaving ? 0 : total * node.speed / speed_after - owned[index];
    wanted += std::max(0.0, lacks);
    most_wanted = std::max(most_wanted, lacks);
    if (node.leaving) drained += owned[index];
  }
  // Under a skewed load, bytes are uneven for good reason: only what the leavers own has to move.
  const double most_received = wanted > 0 ? most_wanted * std::min(1.0, drained / wanted) : 0;

  Drain drain;
  drain.seeding_s = std::max(most_sent, most_received) / link_bytes_per_s;
  if (with_save && survivors > 1) {
    drain.saving_s = std::max(most_sent, total / survivors) / link_bytes_per_s;
  }
  drain.new_step_s = survivors > 0 ? step_s * std::max(1.0, speed_before / speed_after) : step_s;
  return estimate_release(drain);
}

std::vector<NodeIndex> choose_leavers(const Problem& problem, std::size_t count, NodeIndex spared) {
  const std::vector<double> owned = owned_bytes(problem);
  std::map<std::uint32_t, int> on_host;
  std::map<std::uint32_t, int> in_rack;
  std::vector<NodeIndex> candidates;
  for (NodeIndex index = 0; index < owned.size(); ++index) {
    if (problem.nodes[index].leaving) continue;
    candidates.push_back(index);
    ++on_host[problem.nodes[index].host];
    ++in_rack[problem.nodes[index].rack];
  }
  std::vector<std::pair<const int*, const int*>> crowd;
  for (const Node& node : problem.nodes)
    crowd.emplace_back(&in_rack[node.rack], &on_host[node.host]);

  // A tile more or less matters little. It matters much that the survivors stay spread over racks
  // and hosts, because everything that moves has to come in through their uplinks.
  const double mean = std::accumulate(owned.begin(), owned.end(), 1.0) / owned.size();
  const auto cost = [&](NodeIndex index) {
    return std::tuple(index == spared, owned[index] > 0, !problem.nodes[index].preemptible,
                      owned[index] > mean * 0.6, owned[index] > mean * 1.5, -*crowd[index].first,
                      -*crowd[index].second, owned[index], ~index);
  };
  std::vector<NodeIndex> leavers;
  while (leavers.size() < count && !candidates.empty()) {
    const auto cheapest = std::ranges::min_element(candidates, {}, cost);
    leavers.push_back(*cheapest);
    --on_host[problem.nodes[*cheapest].host];
    --in_rack[problem.nodes[*cheapest].rack];
    candidates.erase(cheapest);
  }
  return leavers;
}

}  // namespace bellows::plan
