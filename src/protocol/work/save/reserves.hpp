#pragma once

#include <vector>

#include "protocol/core/view.hpp"

namespace bellows::protocol {

/// For each tile of a drain's early cut, the node that is to hold its *reserve*, or zero. That is a
/// second copy on a leaver, whose link is idle. It lasts until the nodes that stay have theirs, and
/// only a recovery counts it.
///
/// A reserve is on another host or rack than its owner if a save's second copy would be. It keeps
/// off the hosts of those who stay, whose links are full.
std::vector<NodeId> holders_of_reserves(const View& view, const wire::Layout& source,
                                        const wire::Layout& target);

}  // namespace bellows::protocol
