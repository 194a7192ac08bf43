#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "plan/problem.hpp"

namespace bellows::plan {

/// Who may keep whose second copies, and how many bytes each node should keep.
class KeeperRules {
 public:
  /// Nodes that own nothing keep copies only if those then lie further apart.
  static KeeperRules best(const Problem& problem, const Assignment& owners);

  /// The nodes that own tiles or can keep them, by rack and host.
  const std::vector<NodeIndex>& ring() const { return ring_; }

  /// Whether no node is a better place than `keeper` for the copies of `owner`.
  bool allows(NodeIndex owner, NodeIndex keeper) const {
    return flaws(owner, keeper) == least_flaws_[owner];
  }
  /// Of the owner that is worst off, from the keepers that it is allowed.
  Apartness apartness() const { return apartness_; }

  /// The bytes that each node should hold once the copies of the preemptible owners are placed,
  /// which go first, or once all are.
  std::vector<double> quotas(bool preemptible_only) const;
  /// Where shares follow memory: by how much a node that keeps `bytes` would be past its own.
  double beyond_room(NodeIndex node, double bytes) const {
    return follows_memory_ ? std::max(0.0, bytes - owned_[node].fill * room_to_keep(node)) : 0;
  }

 private:
  /// Bits, the worst highest.
  enum Flaw : unsigned {
    kWrongRack = 1,
    kPreemptible = 2,
    kLeaving = 4,
    kSameHost = 8,
    kSelf = 16,
    kOutside = 32
  };
  enum class Racks { kAny, kSame, kOther };

  KeeperRules(const Problem& problem, const Assignment& owners, bool with_idle_nodes);

  unsigned flaws(NodeIndex owner, NodeIndex keeper) const {
    const Node& a = nodes_[owner];
    const Node& b = nodes_[keeper];
    const bool wrong_rack =
        owned_[owner].racks == (a.rack == b.rack ? Racks::kOther : Racks::kSame);
    return (avoids_preemptible_ && a.preemptible && b.preemptible) * kPreemptible |
           wrong_rack * kWrongRack | b.leaving * kLeaving | (a.host == b.host) * kSameHost |
           (owner == keeper) * kSelf | (owned_[keeper].is_in_ring ? 0U : kOutside);
  }
  Racks rack_rule(bool across);
  void keep_small_racks_elsewhere();
  bool is_stable(NodeIndex node) const {
    return !nodes_[node].preemptible && !nodes_[node].leaving;
  }
  void try_to_avoid_preemptible();
  /// The most bytes that a node may be given to keep.
  double room_to_keep(NodeIndex node) const;
  /// By node: its part of those bytes. Empty if the stable nodes together have no room for them.
  std::vector<double> shares_by_room(double at_risk) const;
  double memory_to_keep(NodeIndex node) const;
  /// By rack: the bytes of other racks' preemptible owners that fall to each of its stable nodes.
  /// Empty unless copies must cross racks.
  std::map<std::uint32_t, double> at_risk_across_racks() const;

  struct Owned {
    std::uint32_t tiles = 0;
    double bytes = 0;
    double live_bytes = 0;
    double fill = 1;  ///< Of its room. Less if another rack's copies would press it past that.
    bool is_in_ring = false;
    Racks racks = Racks::kAny;  ///< Where its copies belong.
  };

  const std::vector<Node>& nodes_;
  std::vector<Owned> owned_;
  std::vector<NodeIndex> ring_;
  double share_bytes_ = 0;  ///< What an owner has, on average.
  Racks racks_;             ///< What holds for every owner.
  bool avoids_preemptible_ = false;
  bool follows_memory_ = false;        ///< Even shares would not fit on some keeper.
  std::vector<double> uneven_shares_;  ///< Empty unless that takes shares_by_room().
  Apartness apartness_;
  std::vector<unsigned> least_flaws_;
};

}  // namespace bellows::plan
