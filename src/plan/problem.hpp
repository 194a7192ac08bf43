#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "grid/tiling.hpp"
#include "plan/apartness.hpp"

namespace bellows::plan {

/// A position in Problem::nodes.
using NodeIndex = std::uint32_t;
inline constexpr NodeIndex kNobody = std::numeric_limits<NodeIndex>::max();

/// One node for each tile.
using Assignment = std::vector<NodeIndex>;
/// For each tile, the nodes that have a saved copy.
using Holders = std::vector<std::vector<NodeIndex>>;

struct Node {
  double speed = 1;  ///< Work done in a second, by all its threads.
  std::uint32_t threads = 1;
  std::uint64_t capacity_bytes = std::numeric_limits<std::uint64_t>::max();  ///< For live tiles.
  std::uint32_t host = 0;
  std::uint32_t rack = 0;
  bool leaving = false;
  bool may_receive = true;  ///< If false it can keep or lose tiles, but gains none.
  bool preemptible = false;
  bool is_timed = true;        ///< If false, `speed` is a guess.
  bool may_only_keep = false;  ///< It can hold second copies even if it owns no tile.

  bool receives() const { return may_receive && !leaving; }

  /// For work that cannot be shared between threads, as one tile's cannot.
  Seconds time_on_one_thread(double work) const { return work * threads / speed; }
};

struct Problem {
  grid::Tiling tiling;
  std::vector<double> work;               ///< For each tile, in a superstep.
  std::vector<std::uint64_t> bytes;       ///< For each tile: what moving it sends.
  std::vector<std::uint64_t> live_bytes;  ///< For each tile: the memory that its owner needs.
  std::vector<Node> nodes;
  Assignment owners;         ///< Empty for a fresh layout.
  Assignment keepers;        ///< Who holds the second copies now. May be empty or hold kNobody.
  Assignment shadows;        ///< Where a tile can go for free. May be empty or hold kNobody.
  std::vector<bool> frozen;  ///< Tiles that must stay with their owner. May be empty.
  /// Second copies go to another rack where its nodes can bear them. A save then survives
  /// the loss of a rack, but crosses the uplinks. If false, they stay in the owner's rack.
  bool keep_across_racks = true;

  /// If that is more than there are, nodes that own nothing get only their share among so many.
  double expected_nodes = 0;

  /// How many times as much a cut across x costs as one of the same area across y or z.
  double cost_of_cutting_rows = 1;

  NodeIndex owner_of(TileId tile) const { return owners.empty() ? kNobody : owners[tile]; }
  bool expects_more() const { return expected_nodes > static_cast<double>(nodes.size()); }
  bool is_frozen(TileId tile) const { return !frozen.empty() && frozen[tile]; }

  /// Racks count only if copies are meant to cross them.
  Apartness apartness_of(NodeIndex owner, NodeIndex keeper) const {
    const Node& a = nodes[owner];
    const Node& b = nodes[keeper];
    if (owner == keeper) return {Apartness::kSameNode};
    return apartness(a.host == b.host, a.rack == b.rack || !keep_across_racks,
                     a.preemptible && b.preemptible);
  }
};

}  // namespace bellows::plan
