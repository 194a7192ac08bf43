#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

// What the coordinator's parts ask the catalog with.
namespace bellows::protocol {

/// What a loss would go back to: the kept cut, or the one that is being restored.
Cut kept_cut(const CoordinatorState& state);

/// Whether each tile has two copies on working members that are at least that far apart.
bool are_copies_apart(const CoordinatorState& state, Cut cut, plan::Apartness least);
bool are_copies_apart(const CoordinatorState& state, Cut cut, plan::Apartness least,
                      const Catalog::Counts& counts);

/// The same for the tiles that this node holds, if it were gone.
bool are_copies_apart_without(const CoordinatorState& state, Cut cut, plan::Apartness least,
                              NodeId node);

/// For a cut whose copies move: each tile of it that this node holds is on two other working
/// members, as far apart as its layout would have them, and no keeper has yet to fetch one from it.
bool has_moved_from(const CoordinatorState& state, const wire::Goal& goal, NodeId node);

/// The same of all nodes of its layout that work no more.
bool has_moved_from_the_gone(const CoordinatorState& state, const wire::Goal& goal);

/// The members whose copies a recovery would find.
Catalog::Counts working_members(const wire::Record& record);

}  // namespace bellows::protocol
