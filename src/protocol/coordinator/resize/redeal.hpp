#pragma once

#include <map>

#include "protocol/coordinator/costs/survey.hpp"

namespace bellows::protocol {

/// A deep drain waits for its slowest receiver. So once most have their seeds, the last seeds of
/// those who are far behind are dealt to the others. This gives each such
/// tile's new receiver.
///
/// A drain is redealt once at most. Every tile keeps its keeper, so its cut can go on.
std::map<TileId, NodeId> redeal(const CoordinatorState& state, const Survey& survey);

}  // namespace bellows::protocol
