#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/copies/cut.hpp"

namespace bellows::protocol {

/// Fetches a tile of a cut onto this node's shelf, but for the fields that `earlier` has already.
/// The caller adds its purpose and its sources.
Errand errand_for_copy(const Context& context, Tasks& tasks, Cut cut, TileId tile,
                       const store::Copy& earlier, std::function<void(Result<store::Copy>)> hold);

/// The leavers that have each tile, in a restore that does without them. They take turns to be
/// first.
std::map<TileId, std::vector<NodeId>> holders_in(const wire::Restore& restore);

}  // namespace bellows::protocol
