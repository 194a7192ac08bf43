#pragma once

#include <memory>

#include "grid/engine.hpp"
#include "protocol/bulk/cargo.hpp"

// A seed is a live tile as cargo: its fields, and then its rim.
namespace bellows::protocol {

Cargo pack_seed(const grid::Tile& tile, std::uint32_t field_count);
std::shared_ptr<grid::Tile> unpack_seed(const grid::Engine& engine, TileId tile, const Cargo& seed);

}  // namespace bellows::protocol
