#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/writings.hpp"

namespace bellows::protocol {

/// Keeps the cells of a snapshot on two nodes that stay, while its file is slow in coming.
///
/// Once a later save counts, no rollback comes by the snapshot's superstep again. If the disk then
/// destroys its parts, only nodes that hold the cells can write them anew. A second copy is an
/// extra that is fetched and held, and is written only in that case.
class SecondCopies {
 public:
  /// The order must have a snapshot of that name.
  SecondCopies(CoordinatorState& state, std::string name) : state_(state), name_(std::move(name)) {}

  /// The snapshot must have its manifest.
  void review();

 private:
  using Extra = wire::Writing::Extra;
  /// Of one tile.
  struct Holders {
    NodeId source = 0;                         ///< A member that has it, if there is any.
    std::vector<const wire::Member*> staying;  ///< Also those that are fetching it.
  };

  const wire::Writing& order() const { return writing_named(state_.order(), name_); }
  wire::Writing& edit_order() { return writing_named(&state_.edit_order(), name_); }
  void follow_fetches();
  std::map<TileId, Holders> find_holders() const;
  NodeId choose_node(const Holders& holders, const std::map<NodeId, int>& loads) const;
  void add_copies();

  CoordinatorState& state_;
  std::string name_;
  std::set<NodeId> unfit_;  ///< They have failed to fetch.
};

}  // namespace bellows::protocol
