#pragma once

#include <cstdint>
#include <map>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// A tile that is to come to this node. Once its seed has arrived, it has a Replica too.
struct Shadow {
  NodeId source = 0;
  std::uint64_t resize = 0;
  std::uint64_t transfer = 0;  ///< That seeds it; zero until it has been pulled.
  Step pulled_at = 0;          ///< The seed is of this step or a later one.
  Step switched_at = kNoStep;  ///< From this step on, this node owns the tile.
  bool is_of_partner = false;  ///< This node and the source hold both copies of some saved tile.

  bool runs_after_owner(const wire::Order& order) const {
    return is_of_partner && order.kept().step() > order.checkpoint_step();
  }
};

/// Shadows writes it, and its parts read it.
using ShadowMap = std::map<TileId, Shadow>;

}  // namespace bellows::protocol
