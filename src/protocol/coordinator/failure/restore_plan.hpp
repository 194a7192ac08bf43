#pragma once

#include <optional>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"

// The pure part of a recovery, which runs off the protocol's thread: where each tile comes to life.
namespace bellows::protocol {

struct RestorePlan {
  std::optional<wire::Layout> layout;
  bool fits = true;
  std::vector<wire::Restore::Holder> holders;  ///< Of the tiles that their owners must fetch.
  Seconds fetching_s = 0;
};

/// What is left of the earliest notice among the leavers.
struct Notice {
  Seconds to_drain_s = kNever;  ///< A drain that takes longer leaves too little in hand.
  Seconds at_most_s = kNever;
  plan::Pulse pulse;
};

/// Each tile comes to life on one of its `holders`, so that none has to move. But if leavers would
/// then have tiles, and no time for a drain, the nodes that stay fetch those first. `room` is each
/// node's memory for live tiles, at a pinch.
RestorePlan plan_from_memory(Situation situation, const plan::Holders& holders,
                             std::vector<std::uint64_t> room, const std::optional<Notice>& notice);

/// For tiles that any node can read from disk, or make. It has no layout if they do not fit.
RestorePlan plan_afresh(Situation situation);

}  // namespace bellows::protocol
