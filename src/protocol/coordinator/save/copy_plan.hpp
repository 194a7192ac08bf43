#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Chooses who takes over the leavers' saved copies. A tile's future owner comes first, and then
/// its future keeper, since a rollback brings tiles to life where their copies lie. What those
/// could not fetch in good time is spread over the others.
class CopyPlan {
 public:
  CopyPlan(const CoordinatorState& state, double link_bytes_per_s);

  /// Gives every tile of that cut two holders that stay, as far apart as its layout has them. Moves
  /// that are under way go on. Returns false, and adds nothing, if there are no such nodes.
  /// Nothing is expected of `slow_keepers` but the copies that they have.
  bool add(const wire::Goal& goal, const std::set<NodeId>& slow_keepers);

  bool has_new_moves() const { return has_new_moves_; }
  std::vector<wire::CopyMove> moves() const;

 private:
  /// All that the tiles of one CopyMove have in common: its cut, deadline, receiver and sources.
  using Route = std::tuple<std::uint64_t, Seconds, NodeId, std::vector<NodeId>>;
  using Routes = std::map<Route, std::vector<TileId>>;
  /// The nodes that hold one tile, or are about to.
  struct Holders {
    std::vector<NodeId> staying;
    std::vector<NodeId>
        sources;  ///< First those that have it and stay: leavers have seeds to send.
    Seconds due = kNever;
    bool is_only_on_leaver = false;
  };

  bool stays(NodeId node) const;
  bool is_apart_from_any(NodeId node, const std::vector<NodeId>& others) const;
  bool has_pair(const std::vector<NodeId>& nodes) const;
  Holders holders_of(TileId tile, const wire::Goal& goal, const wire::Layout& layout,
                     std::vector<NodeId> nodes) const;
  std::optional<Route> route_to_keeper(TileId tile, const wire::Goal& goal,
                                       const wire::Layout& layout,
                                       std::vector<NodeId> holders) const;
  bool is_in_record(const Route& route, TileId tile) const;
  std::optional<NodeId> choose(TileId tile, const Holders& holders);
  std::optional<NodeId> least_busy(const Holders& holders);

  const CoordinatorState& state_;
  const View& view_ = state_.context.view();
  const double link_bytes_per_s_;
  std::vector<NodeId> staying_;  ///< The working members with no deadline.
  std::unordered_map<NodeId, double> to_fetch_bytes_;
  plan::Apartness apartness_;
  std::set<NodeId> slow_keepers_;
  NodeId last_chosen_ = 0;  ///< It takes a few tiles in a row, which keeps the record small.
  int taken_in_a_row_ = 0;
  Routes routes_;
  bool has_new_moves_ = false;
};

}  // namespace bellows::protocol
