#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

// What the coordinator's parts ask the catalog with.
namespace bellows::protocol {

/// What a loss would go back to: the kept cut, or the one that is being restored.
Cut kept_cut(const CoordinatorState& state);

/// Whether each tile has two copies on working members that are at least that far apart.
bool are_copies_apart(const CoordinatorState& state, Cut cut, plan::Apartness least);

/// The same for the tiles that this node holds, if it were gone.
bool are_copies_apart_without(const CoordinatorState& state, Cut cut, plan::Apartness least,
                              NodeId node);

/// The members whose copies a recovery would find.
Catalog::Counts working_members(const wire::Record& record);

}  // namespace bellows::protocol
