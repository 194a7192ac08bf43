#include "plan/keeper_rules.hpp"

#include <algorithm>
#include <map>
#include <tuple>

namespace bellows::plan {
namespace {

/// For the sake of racks, a keeper may hold this many times an even share. A save lasts as long as
/// its busiest link, and a deep shrink has little time to spare.
constexpr double kRackOverload = 1.15;
/// But to outlive a rack is worth a save this much longer, if the keepers have the memory for it.
constexpr double kMostRackOverload = 4.5;
/// The same, for the sake of keeping preemptible nodes' copies on nodes that are not.
constexpr double kStableOverload = 1.5;

}  // namespace

KeeperRules::KeeperRules(const Problem& problem, const Assignment& owners)
    : nodes_(problem.nodes), owned_(nodes_.size()), least_flaws_(nodes_.size(), ~0u) {
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    Owned& owned = owned_[owners[tile]];
    ++owned.tiles;
    owned.bytes += std::max<double>(1, problem.bytes[tile]);
    owned.live_bytes += problem.live_bytes[tile];
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (owned_[node].tiles > 0) ring_.push_back(node);
  }
  std::ranges::sort(ring_, {}, [&](NodeIndex node) {
    return std::tuple(nodes_[node].rack, nodes_[node].host, node);
  });
  racks_ = rack_rule(problem.keep_across_racks);
  for (const NodeIndex owner : ring_) {
    unsigned& least = least_flaws_[owner];
    for (auto keeper = ring_.begin(); keeper != ring_.end() && least > 0; ++keeper) {
      least = std::min(least, flaws(owner, *keeper));
    }
  }
}

// All or nothing: one tile with both copies in a rack is enough to lose the save with that rack.
KeeperRules::Racks KeeperRules::rack_rule(bool across) const {
  struct Rack {
    double bytes = 0;
    std::size_t nodes = 0;
  };
  std::map<std::uint32_t, Rack> racks;
  double total = 0;
  for (const NodeIndex node : ring_) {
    racks[nodes_[node].rack].bytes += owned_[node].bytes;
    ++racks[nodes_[node].rack].nodes;
    total += owned_[node].bytes;
  }
  const double share = total / ring_.size();
  const bool is_possible = std::ranges::all_of(racks, [&](const auto& entry) {
    const Rack& rack = entry.second;
    const std::size_t keepers = across ? ring_.size() - rack.nodes : rack.nodes;
    if (rack.bytes <= kRackOverload * share * keepers) return true;
    if (!across || rack.bytes > kMostRackOverload * share * keepers) return false;
    return std::ranges::all_of(ring_, [&](NodeIndex node) {
      return nodes_[node].rack == entry.first || has_memory_to_keep(node, rack.bytes / keepers);
    });
  });
  return !is_possible ? Racks::kAny : across ? Racks::kOther : Racks::kSame;
}

/// While a save is made, the one before it is still held.
bool KeeperRules::has_memory_to_keep(NodeIndex node, double bytes) const {
  return owned_[node].live_bytes + 2 * (owned_[node].bytes + bytes) <=
         static_cast<double>(nodes_[node].capacity_bytes);
}

std::map<std::uint32_t, double> KeeperRules::at_risk_across_racks() const {
  if (racks_ != Racks::kOther) return {};
  std::map<std::uint32_t, double> at_risk;
  std::map<std::uint32_t, double> stable;
  double all_stable = 0;
  for (const NodeIndex index : ring_) {
    const Node& node = nodes_[index];
    const bool is_stable = !node.preemptible && !node.leaving;
    if (node.preemptible) at_risk[node.rack] += owned_[index].bytes;
    stable[node.rack] += is_stable;
    all_stable += is_stable;
  }
  std::map<std::uint32_t, double> shares;
  for (const auto& [from, bytes] : at_risk) {
    const double keepers = all_stable - stable.at(from);
    for (const auto& [to, count] : stable) {
      if (to != from && count > 0) shares[to] += bytes / keepers;
    }
  }
  return shares;
}

std::vector<double> KeeperRules::quotas(bool preemptible_only) const {
  double total = 0;
  double at_risk = 0;
  double stable = 0;
  double preemptible = 0;
  for (const NodeIndex node : ring_) {
    total += owned_[node].bytes;
    if (nodes_[node].preemptible) at_risk += owned_[node].bytes;
    if (!nodes_[node].leaving) ++(nodes_[node].preemptible ? preemptible : stable);
  }
  const double even = total / std::max(1.0, stable + preemptible);
  std::vector<double> quotas(nodes_.size());
  auto across_racks = at_risk_across_racks();
  double rest = preemptible_only ? at_risk : total;
  for (const NodeIndex node : ring_) {
    if (nodes_[node].leaving || nodes_[node].preemptible) continue;
    const double room = nodes_[node].capacity_bytes - owned_[node].live_bytes;
    const double wanted = std::max(at_risk / stable, across_racks[nodes_[node].rack]);
    quotas[node] = std::max(even, std::min({wanted, room, kStableOverload * even}));
    rest -= quotas[node];
  }
  for (const NodeIndex node : ring_) {
    if (nodes_[node].leaving || !nodes_[node].preemptible) continue;
    quotas[node] = std::max(0.0, rest) / preemptible;
  }
  return quotas;
}

}  // namespace bellows::plan
