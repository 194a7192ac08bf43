#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "plan/problem.hpp"

namespace bellows::plan {

/// Who may keep whose second copies, and how many bytes each node should keep.
class KeeperRules {
 public:
  KeeperRules(const Problem& problem, const Assignment& owners);

  /// The nodes that own tiles, and so can keep them, by rack and host.
  const std::vector<NodeIndex>& ring() const { return ring_; }

  /// Whether no node is a better place than `keeper` for the copies of `owner`.
  bool allows(NodeIndex owner, NodeIndex keeper) const {
    return flaws(owner, keeper) == least_flaws_[owner];
  }
  /// The same, racks aside: good enough for a copy that is there already.
  bool tolerates(NodeIndex owner, NodeIndex keeper) const {
    return (flaws(owner, keeper) | kWrongRack) == (least_flaws_[owner] | kWrongRack);
  }

  /// The bytes that each node should hold once the copies of the preemptible owners are placed,
  /// which go first, or once all are.
  std::vector<double> quotas(bool preemptible_only) const;

 private:
  /// Bits, the worst highest.
  enum Flaw : unsigned { kWrongRack = 1, kLeaving = 2, kSameHost = 4, kSelf = 8, kIdle = 16 };
  enum class Racks { kAny, kSame, kOther };

  unsigned flaws(NodeIndex owner, NodeIndex keeper) const {
    const Node& a = nodes_[owner];
    const Node& b = nodes_[keeper];
    const bool wrong_rack = racks_ == (a.rack == b.rack ? Racks::kOther : Racks::kSame);
    return wrong_rack * kWrongRack | b.leaving * kLeaving | (a.host == b.host) * kSameHost |
           (owner == keeper) * kSelf | (owned_[keeper].tiles == 0) * kIdle;
  }
  Racks rack_rule(bool across) const;
  bool has_memory_to_keep(NodeIndex node, double bytes) const;
  /// By rack: the bytes of other racks' preemptible owners that fall to each of its stable nodes.
  /// Empty unless copies must cross racks.
  std::map<std::uint32_t, double> at_risk_across_racks() const;

  struct Owned {
    std::uint32_t tiles = 0;
    double bytes = 0;
    double live_bytes = 0;
  };

  const std::vector<Node>& nodes_;
  std::vector<Owned> owned_;
  std::vector<NodeIndex> ring_;
  Racks racks_;
  std::vector<unsigned> least_flaws_;
};

}  // namespace bellows::plan
