#pragma once

#include <map>
#include <set>

#include "protocol/core/view.hpp"

namespace bellows::protocol {

/// What a node has been told to fetch, in seconds of an ordinary link.
struct Backlog {
  Seconds whole_s = 0;
  Seconds left_s = 0;
};
using Backlogs = std::map<NodeId, Backlog>;

/// Those who have far to go when most have all but finished. The others' links are then free for
/// their work, whatever has held them up. See journal/a-survivor-falls-behind.md.
std::set<NodeId> far_behind(const Backlogs& backlogs, Seconds stall_budget_s);

}  // namespace bellows::protocol
