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
  return std::make_shared<Bytes>(std::move(bytes));
}

/// The bytes that share() was given, which are copied only if someone else holds them too. No other
/// thread may be reading them.
inline Bytes unshare(SharedBytes shared) {
  if (shared.use_count() > 1) return *shared;
  return std::move(*std::const_pointer_cast<Bytes>(std::move(shared)));
}

}  // namespace bellows
