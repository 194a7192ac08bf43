#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// The way to the owner of each tile, under one layout. Immutable, so any thread may use it.
class Routes {
 public:
  Routes(const Context& context, std::shared_ptr<const wire::Layout> layout);

  /// Sends what the channels will take, and leaves the rest. Gives the bytes of cells that went.
  std::uint64_t send(std::vector<grid::Face>& faces) const;

  bool have_one_owner(TileId one, TileId other) const {
    return owner_of(*layout_, one) == owner_of(*layout_, other);
  }

  /// The first tile of each owner, in rising order.
  const std::vector<TileId>& first_tiles() const { return first_tiles_; }

 private:
  const std::shared_ptr<Channels> channels_;  ///< May be null.
  const std::uint64_t era_;
  const std::shared_ptr<const wire::Layout> layout_;
  std::map<NodeId, wire::Peer> peers_;
  std::vector<TileId> first_tiles_;
};

/// Those of their cells. Votes do not count.
std::uint64_t bytes_in(const std::vector<grid::Face>& faces);

}  // namespace bellows::protocol
