#pragma once

#include <set>

#include "protocol/coordinator/office/office.hpp"

namespace bellows::protocol {

/// The nodes that are known to have been given a copy of this tile of the kept save, or of the one
/// that is being restored. Some may have left the job since.
std::set<NodeId> holders_of(const Office& office, const View& view, TileId tile);

}  // namespace bellows::protocol
