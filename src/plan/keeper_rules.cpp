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
/// The part of its memory from which a small keeper is spared. It is dealt somewhat more.
constexpr double kSmallKeepersFill = 0.6;

/// What nodes with so much room hold, if each is filled to `level` or is full.
double filled_to(double level, const std::vector<double>& rooms) {
  double bytes = 0;
  for (const double room : rooms) bytes += std::min(room, level);
  return bytes;
}

/// The lowest level at which `held` reaches `bytes`. None is higher than that.
template <class Held>
double level_for(double bytes, Held held) {
  double low = 0;
  double high = bytes;
  for (int i = 0; i < 40; ++i) {
    const double middle = (low + high) / 2;
    (held(middle) < bytes ? low : high) = middle;
  }
  return high;
}

}  // namespace

KeeperRules KeeperRules::best(const Problem& problem, const Assignment& owners) {
  KeeperRules among_owners(problem, owners, false);
  if (among_owners.ring_.size() == problem.nodes.size()) return among_owners;
  const KeeperRules among_all(problem, owners, true);
  return among_all.apartness_ > among_owners.apartness_ ? among_all : among_owners;
}

KeeperRules::KeeperRules(const Problem& problem, const Assignment& owners, bool with_idle_nodes)
    : nodes_(problem.nodes), owned_(nodes_.size()), least_flaws_(nodes_.size(), ~0u) {
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    Owned& owned = owned_[owners[tile]];
    ++owned.tiles;
    owned.bytes += std::max<double>(1, problem.bytes[tile]);
    owned.live_bytes += problem.live_bytes[tile];
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    Owned& owned = owned_[node];
    owned.is_in_ring =
        owned.tiles > 0 || (with_idle_nodes && nodes_[node].may_only_keep && !nodes_[node].leaving);
    if (owned.is_in_ring) ring_.push_back(node);
    share_bytes_ += owned.bytes;
  }
  share_bytes_ /= std::ranges::count_if(owned_, [](const Owned& it) { return it.tiles > 0; });
  std::ranges::sort(ring_, {}, [&](NodeIndex node) {
    return std::tuple(nodes_[node].rack, nodes_[node].host, node);
  });
  racks_ = rack_rule(problem.keep_across_racks);
  try_to_avoid_preemptible();
  if (!avoids_preemptible_ && racks_ == Racks::kOther) {
    // To outlive a preemption comes first, if only one of the two can be had.
    racks_ = Racks::kAny;
    try_to_avoid_preemptible();
    if (!avoids_preemptible_) racks_ = Racks::kOther;
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    // The stable nodes of its own rack may be the small ones.
    const bool goes_where_room_is =
        racks_ == Racks::kSame && !uneven_shares_.empty() && nodes_[node].preemptible;
    owned_[node].racks = goes_where_room_is ? Racks::kAny : racks_;
  }
  if (problem.keep_across_racks && racks_ == Racks::kAny) keep_small_racks_elsewhere();
  bool is_at_risk = false;
  for (const NodeIndex owner : ring_) {
    if (owned_[owner].tiles == 0) continue;
    unsigned& least = least_flaws_[owner];
    for (auto keeper = ring_.begin(); keeper != ring_.end() && least > 0; ++keeper) {
      least = std::min(least, flaws(owner, *keeper));
    }
    apartness_ = std::min(
        apartness_, plan::apartness((least & kSameHost) != 0,
                                    racks_ != Racks::kOther || (least & kWrongRack) != 0, false));
    is_at_risk = is_at_risk || (nodes_[owner].preemptible &&
                                (!avoids_preemptible_ || (least & kPreemptible) != 0));
  }
  apartness_.outlives_preemption = !is_at_risk;
  if (ring_.size() == 1) apartness_ = {Apartness::kSameNode, false};
}

// All or nothing: one tile with both copies in a rack is enough to lose the save with that rack.
KeeperRules::Racks KeeperRules::rack_rule(bool across) {
  struct Rack {
    double bytes = 0;
    std::size_t nodes = 0;
  };
  std::map<std::uint32_t, Rack> racks;
  std::uint64_t most_capacity = 0;
  for (const NodeIndex node : ring_) {
    most_capacity = std::max(most_capacity, nodes_[node].capacity_bytes);
    racks[nodes_[node].rack].bytes += owned_[node].bytes;
    ++racks[nodes_[node].rack].nodes;
  }
  bool is_uneven = false;
  const bool is_possible = std::ranges::all_of(racks, [&](const auto& entry) {
    const Rack& rack = entry.second;
    const std::size_t keepers = across ? ring_.size() - rack.nodes : rack.nodes;
    if (rack.bytes <= kRackOverload * share_bytes_ * keepers) return true;
    if (!across || rack.bytes > kMostRackOverload * share_bytes_ * keepers) return false;
    bool even_shares_fit = true;
    double room = 0;
    for (const NodeIndex node : ring_) {
      if (nodes_[node].rack == entry.first) continue;
      const bool fits = rack.bytes / keepers <= memory_to_keep(node);
      even_shares_fit = even_shares_fit && fits;
      if (!fits && nodes_[node].capacity_bytes < most_capacity) {
        const double memory = std::max(memory_to_keep(node), share_bytes_);
        owned_[node].fill = kSmallKeepersFill * memory / room_to_keep(node);
      }
      room += owned_[node].fill *
              std::clamp(memory_to_keep(node), share_bytes_, kMostRackOverload * share_bytes_);
    }
    is_uneven = is_uneven || !even_shares_fit;
    return even_shares_fit || rack.bytes <= room;
  });
  follows_memory_ = is_possible && is_uneven;
  return !is_possible ? Racks::kAny : across ? Racks::kOther : Racks::kSame;
}

/// Though the save cannot outlive every rack, it outlives each that the others can keep at no cost.
void KeeperRules::keep_small_racks_elsewhere() {
  struct Rack {
    double bytes = 0;
    int keepers = 0;
    int stable_keepers = 0;
    bool needs_stable_keepers = false;
  };
  std::map<std::uint32_t, Rack> racks;
  Rack all;
  for (const NodeIndex index : ring_) {
    const Node& node = nodes_[index];
    for (Rack* rack : {&racks[node.rack], &all}) {
      rack->bytes += owned_[index].bytes;
      rack->keepers += !node.leaving;
      rack->stable_keepers += !node.leaving && !node.preemptible;
      rack->needs_stable_keepers |= node.preemptible && avoids_preemptible_;
    }
  }
  for (const NodeIndex index : ring_) {
    const Rack& rack = racks.at(nodes_[index].rack);
    const int keepers = rack.needs_stable_keepers ? all.stable_keepers - rack.stable_keepers
                                                  : all.keepers - rack.keepers;
    if (rack.bytes <= kRackOverload * share_bytes_ * keepers) owned_[index].racks = Racks::kOther;
  }
}

/// All or nothing too, since preemptible nodes are taken together.
void KeeperRules::try_to_avoid_preemptible() {
  const auto stable = std::ranges::count_if(ring_, [&](NodeIndex node) { return is_stable(node); });
  double at_risk = 0;
  for (const NodeIndex node : ring_) at_risk += nodes_[node].preemptible ? owned_[node].bytes : 0;
  if (stable == 0 || at_risk == 0) return;
  auto across_racks = at_risk_across_racks();
  const bool even_shares_fit = std::ranges::all_of(ring_, [&](NodeIndex node) {
    return !is_stable(node) ||
           std::max(at_risk / stable, across_racks[nodes_[node].rack]) <= room_to_keep(node);
  });
  if (!even_shares_fit) uneven_shares_ = shares_by_room(at_risk);
  avoids_preemptible_ = even_shares_fit || !uneven_shares_.empty();
  follows_memory_ = follows_memory_ || !uneven_shares_.empty();
}

/// An even share is asked of any node, and a little more of one that can hold it once.
double KeeperRules::room_to_keep(NodeIndex node) const {
  const double spare = static_cast<double>(nodes_[node].capacity_bytes) - owned_[node].live_bytes;
  return std::max(
      {share_bytes_, std::min(spare, kStableOverload * share_bytes_), memory_to_keep(node)});
}

/// All are filled to one level, but for those that are full before it.
std::vector<double> KeeperRules::shares_by_room(double at_risk) const {
  // A host, or a rack if copies are to cross racks.
  struct Place {
    std::vector<NodeIndex> keepers;
    std::vector<double> rooms;
    double at_risk = 0;
  };
  std::map<std::uint32_t, Place> places;
  for (const NodeIndex index : ring_) {
    const Node& node = nodes_[index];
    Place& place = places[racks_ == Racks::kOther ? node.rack : node.host];
    if (node.preemptible) place.at_risk += owned_[index].bytes;
    if (!is_stable(index)) continue;
    place.keepers.push_back(index);
    place.rooms.push_back(room_to_keep(index));
  }
  std::erase_if(places, [](const auto& entry) { return entry.second.keepers.empty(); });
  // A place keeps none of its own tiles, unless no other has a stable node.
  const auto held_in = [&](const Place& place, double level) {
    return std::min(filled_to(level, place.rooms), at_risk - (places.size() > 1) * place.at_risk);
  };
  const auto held = [&](double level) {
    double bytes = 0;
    for (const auto& [id, place] : places) bytes += held_in(place, level);
    return bytes;
  };
  if (held(at_risk) < at_risk) return {};
  const double level = level_for(at_risk, held);
  std::vector<double> shares(nodes_.size());
  for (const auto& entry : places) {
    const Place& place = entry.second;
    const double own_level =
        level_for(held_in(place, level), [&](double to) { return filled_to(to, place.rooms); });
    for (const NodeIndex node : place.keepers)
      shares[node] = std::min(room_to_keep(node), own_level);
  }
  return shares;
}

/// While a save is made, the one before it is still held.
double KeeperRules::memory_to_keep(NodeIndex node) const {
  const double spare = static_cast<double>(nodes_[node].capacity_bytes) - owned_[node].live_bytes;
  return spare / 2 - owned_[node].bytes;
}

std::map<std::uint32_t, double> KeeperRules::at_risk_across_racks() const {
  if (racks_ != Racks::kOther) return {};
  std::map<std::uint32_t, double> at_risk;
  std::map<std::uint32_t, double> stable;
  double all_stable = 0;
  for (const NodeIndex index : ring_) {
    const Node& node = nodes_[index];
    if (node.preemptible) at_risk[node.rack] += owned_[index].bytes;
    stable[node.rack] += is_stable(index);
    all_stable += is_stable(index);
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
    quotas[node] =
        std::max(even, uneven_shares_.empty() ? std::min({wanted, room, kStableOverload * even})
                                              : uneven_shares_[node]);
    rest -= quotas[node];
  }
  for (const NodeIndex node : ring_) {
    if (nodes_[node].leaving || !nodes_[node].preemptible) continue;
    quotas[node] = std::max(0.0, rest) / preemptible;
  }
  return quotas;
}

}  // namespace bellows::plan
