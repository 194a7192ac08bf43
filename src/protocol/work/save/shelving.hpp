#pragma once

#include <cstdint>

#include "grid/engine.hpp"
#include "protocol/bulk/cargo.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/message.pb.h"

// A saved tile's way onto the shelf and off it. A field that has not changed since `earlier` is
// shared with it. These may block and may throw, so they run off the protocol's thread.
namespace bellows::protocol {

store::Copy shelve(TileId id, const grid::Tile& tile, std::uint32_t field_count,
                   const store::Copy& earlier, store::Shelf& shelf);
store::Copy shelve(TileId id, const Cargo& cargo, const store::Copy& earlier, store::Shelf& shelf);

/// Checks the bytes even if they never left memory.
SharedBytes fetch_checked(TileId tile, const store::Blob& blob);

/// Leaves out the fields that the pull says it has, and checks the others.
Cargo fetch(const store::Copy& copy, const wire::Pull& pull);

}  // namespace bellows::protocol
