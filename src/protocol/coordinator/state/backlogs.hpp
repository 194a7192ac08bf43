#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// What a node has been told to fetch, in seconds of an ordinary link.
struct Backlog {
  Seconds whole_s = 0;
  Seconds left_s = 0;
};
using Backlogs = std::map<NodeId, Backlog>;

/// A node with more left than this is far behind. Nothing until most have all but finished: their
/// links are then free for its work, whatever has held it up.
/// See journal/a-survivor-falls-behind.md.
std::optional<Seconds> most_usual_backlog(const Backlogs& backlogs, Seconds stall_budget_s);

/// Whether the last seeds of its slowest receivers may yet be dealt to the others.
bool may_be_redealt(const CoordinatorState& state, const wire::Resize& drain);

/// Of the seeds that each of its nodes is to get, in their order.
std::vector<std::uint64_t> bytes_to_fetch(const Context& context, const wire::Resize& resize);

}  // namespace bellows::protocol
