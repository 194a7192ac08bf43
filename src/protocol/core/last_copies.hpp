#pragma once

#include <vector>

#include "protocol/core/view.hpp"

// The saved tiles that would die with the leavers. If those may be killed before they are drained,
// one copy of each goes to a node that stays, ahead of the seeds. Every node works out its own
// share from the record, so that needs no write to the ledger.
namespace bellows::protocol {

/// Of a save on that layout, in rising order.
std::vector<TileId> tiles_only_on_leavers(const View& view, const wire::Layout& layout);

/// The ones that this node is to fetch. Each working member that stays takes an equal run of them.
std::vector<TileId> last_copies_for(NodeId node, const View& view, const wire::Layout& layout);

}  // namespace bellows::protocol
