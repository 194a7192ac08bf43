#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/core/memory.hpp"

namespace bellows::protocol {

/// What decides whether nodes can hold both copies of one save, beside the live tiles.
struct SaveRoom {
  struct Node {
    std::uint64_t memory_bytes = 0;
    std::optional<std::uint64_t> scratch_bytes;
    bool is_leaving = false;
  };

  std::vector<Node> nodes;
  std::uint64_t live_bytes = 0;
  std::uint64_t save_bytes = 0;  ///< Of one copy. Zero if the job makes no saves.

  bool suffices() const {
    std::uint64_t memory = 0;
    std::uint64_t scratch = 0;
    std::uint64_t copies = 0;
    for (const Node& node : nodes) {
      if (node.is_leaving) continue;
      if (!node.scratch_bytes) return true;
      memory += node.memory_bytes;
      scratch += *node.scratch_bytes;
      copies = std::min<std::uint64_t>(copies + 1, 2);
    }
    return memory - std::min(memory, memory_for(live_bytes)) + scratch >= copies * save_bytes;
  }
};

}  // namespace bellows::protocol
