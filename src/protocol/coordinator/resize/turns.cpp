#include "protocol/coordinator/resize/turns.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <tuple>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

using plan::NodeIndex;

Turns turns_in(const CoordinatorState& state, const Situation& situation) {
  const auto& record = state.draft();
  std::set<NodeId> seeding;
  for (const auto& resize : record.resizes())
    seeding.insert(resize.nodes().begin(), resize.nodes().end());
  std::multimap<Seconds, NodeIndex> by_age;
  for (const auto& member : record.members()) {
    const NodeIndex node = situation.index_of(member.info().id());
    if (!member.working() && node != plan::kNobody && !seeding.contains(member.info().id()))
      by_age.emplace(member.joined_at(), node);
  }
  if (by_age.empty() || by_age.rbegin()->first <= by_age.begin()->first + tuning::kSeniority)
    return {};
  Turns turns{.repair_bytes = std::vector<double>(situation.ids.size())};
  for (const auto& [joined_at, node] : by_age) turns.oldest_first.push_back(node);
  if (!is_repairing(state.order())) return turns;
  const auto holders = state.catalog.holders(cut_of(state.order().kept()));
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    const NodeIndex node =
        holders[tile].size() == 1 ? situation.index_of(holders[tile][0]) : plan::kNobody;
    if (node != plan::kNobody)
      turns.repair_bytes[node] += static_cast<double>(situation.problem.bytes[tile]);
  }
  return turns;
}

void deal_shares_by_age(const plan::Problem& problem, const Turns& turns,
                        plan::Assignment& target) {
  const auto& oldest_first = turns.oldest_first;
  if (oldest_first.empty()) return;
  std::vector<std::map<NodeIndex, double>> seeds(problem.nodes.size());  // Bytes, by their owner.
  for (TileId tile = 0; tile < target.size(); ++tile) {
    if (target[tile] != problem.owners[tile])
      seeds[target[tile]][problem.owners[tile]] += static_cast<double>(problem.bytes[tile]);
  }
  std::map<std::uint32_t, int> on_host;
  for (const auto& node : problem.nodes) ++on_host[node.host];
  const auto kind_of = [&](NodeIndex index) {
    const plan::Node& node = problem.nodes[index];
    const bool shares_host = on_host.at(node.host) > 1;
    return std::tuple(node.speed, node.threads, node.capacity_bytes, node.preemptible, node.rack,
                      shares_host, shares_host ? node.host : 0);
  };
  std::map<decltype(kind_of(0)), std::vector<NodeIndex>> shares;
  for (const NodeIndex node : oldest_first) {
    if (!seeds[node].empty()) shares[kind_of(node)].push_back(node);
  }

  std::vector<double> queued = turns.repair_bytes;
  const auto longest_queue = [&](NodeIndex share) {
    double most = 0;
    for (const auto& [owner, bytes] : seeds[share]) most = std::max(most, queued[owner] + bytes);
    return most;
  };
  std::vector<NodeIndex> goes_to(problem.nodes.size());
  std::iota(goes_to.begin(), goes_to.end(), 0);
  for (const NodeIndex node : oldest_first) {
    if (seeds[node].empty()) continue;
    auto& left = shares.at(kind_of(node));
    const auto share = std::ranges::min_element(left, {}, longest_queue);
    for (const auto& [owner, bytes] : seeds[*share]) queued[owner] += bytes;
    goes_to[*share] = node;
    left.erase(share);
  }
  for (NodeIndex& node : target) node = goes_to[node];
}

}  // namespace bellows::protocol
