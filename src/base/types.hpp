#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace bellows {

using TileId = std::uint32_t;

/// A count of supersteps. A tile "at step n" holds the result of the first n.
using Step = std::uint64_t;

/// One incarnation of a node: random, never zero, never reused. A node that restarts or is fenced
/// off comes back under a new one.
using NodeId = std::uint64_t;

using Seconds = double;
using Bytes = std::string;
using SharedBytes = std::shared_ptr<const Bytes>;

inline SharedBytes share(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

}  // namespace bellows
