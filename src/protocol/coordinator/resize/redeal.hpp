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

/// Whether that may yet happen to it.
bool may_be_redealt(const CoordinatorState& state, const wire::Resize& drain);

/// Of the seeds that each of its nodes is to get, in their order.
std::vector<std::uint64_t> bytes_to_fetch(const Context& context, const wire::Resize& resize);

}  // namespace bellows::protocol
