#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/geometry.hpp"
#include "plan/problem.hpp"

namespace bellows::plan {

/// A layout in the making. Tiles are *admitted* to it, costliest first, and only those that have
/// been count toward a node's load. The stages of choose_owners each improve it in turn.
class Draft {
 public:
  /// Starts from the present owners, less the leavers, with the shadows that are worth keeping.
  /// Admits the tiles that are pinned.
  explicit Draft(const Problem& problem);

  const Problem& problem() const { return problem_; }
  const Geometry& geometry() const { return geometry_; }
  const Assignment& owners() const { return owners_; }
  NodeIndex node_count() const { return static_cast<NodeIndex>(loads_.size()); }

  /// Never zero, so that tiles which cost nothing are still shared out.
  const std::vector<double>& work() const { return work_; }

  /// The step time if work could be cut as finely as one liked.
  Seconds fair_time() const { return fair_time_; }
  /// No layout beats this: the fair time, or the costliest tile on the fastest thread.
  Seconds least_time() const { return least_time_; }

  double load(NodeIndex node) const { return loads_[node].work; }
  std::uint64_t live_bytes(NodeIndex node) const { return loads_[node].live_bytes; }
  /// Those that are admitted and not pinned, in no order.
  const std::vector<TileId>& movable(NodeIndex node) const { return loads_[node].movable; }
  bool pinned(TileId tile) const { return pinned_[tile]; }

  /// How long `node` would take over `work`, in which the costliest tile is `costliest`. That tile
  /// counts only if it would hold the job up, so that nodes with idle threads still share evenly.
  Seconds time(NodeIndex node, double work, double costliest) const;

  bool receives(NodeIndex node) const;
  /// Whether `node` may own `tile`, memory aside.
  bool accepts(NodeIndex node, TileId tile) const;
  bool has_room(NodeIndex node, std::uint64_t more_bytes, std::uint64_t freed_bytes = 0) const;

  NodeIndex old_owner(TileId tile) const { return problem_.owner_of(tile); }
  bool crosses_racks(TileId tile, NodeIndex node) const {
    const NodeIndex source = old_owner(tile);
    return source != kNobody && problem_.nodes[source].rack != problem_.nodes[node].rack;
  }
  bool has_racks() const { return has_racks_; }
  /// How much more surface there would be between racks if `tile` went to `node`.
  float extra_rack_surface(TileId tile, NodeIndex node) const;
  /// How many more bytes would cross if `tile` went to `node` instead.
  double extra_bytes(TileId tile, NodeIndex node) const;
  double moved_bytes() const { return moved_bytes_; }

  /// Counts work that is yet to be admitted toward a node's load. A negative amount undoes that.
  void reserve(NodeIndex node, double work) { loads_[node].work += work; }
  void admit(std::span<const TileId> tiles);
  /// `tile` must be admitted. `node` may be kNobody.
  void assign(TileId tile, NodeIndex node);

 private:
  struct Load {
    double work = 0;
    std::uint64_t live_bytes = 0;
    std::vector<TileId> movable;
  };

  void keep_shadows();
  void add(TileId tile);
  void remove(TileId tile);

  const Problem& problem_;
  Geometry geometry_;
  std::vector<double> work_;
  Assignment owners_;
  std::vector<bool> pinned_;
  std::vector<std::uint32_t> place_;  ///< Of each tile in its owner's `movable`.
  std::vector<Load> loads_;
  bool has_racks_ = false;
  Seconds fair_time_ = 0;
  Seconds least_time_ = 0;
  double moved_bytes_ = 0;
};

}  // namespace bellows::plan
