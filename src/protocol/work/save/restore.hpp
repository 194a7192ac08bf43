#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

struct Restored {
  TileId id = 0;
  std::shared_ptr<grid::Tile> tile;
  std::vector<grid::Face> faces;
};

/// Brings this node's tiles to life at the start of an era, from where the record says, and calls
/// `each` for every one. What goes wrong goes into the node's report.
void restore_tiles(Context& context, Tasks& tasks, Copies& copies, const std::vector<TileId>& tiles,
                   const std::function<void(Restored)>& each);

}  // namespace bellows::protocol
