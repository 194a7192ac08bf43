#pragma once

#include <memory>
#include <vector>

#include "grid/engine.hpp"
#include "protocol/bulk/cargo.hpp"

// A seed is a live tile as cargo: its fields, and then its rim.
namespace bellows::protocol {

struct PinnedSeed {
  Step step = 0;
  std::vector<grid::PinnedField> pieces;
};

/// Copies only the rim, and so is brief. The tile may then compute on.
PinnedSeed pin_seed(const grid::Tile& tile, std::uint32_t field_count);
Cargo pack_seed(PinnedSeed seed);

/// The tile takes over the cargo's memory where it can.
std::shared_ptr<grid::Tile> unpack_seed(const grid::Engine& engine, TileId tile, Cargo seed);

}  // namespace bellows::protocol
