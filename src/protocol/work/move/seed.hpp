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
/// Leaves only the hashes of the frames that this superstep does not load. It is then good for no
/// other.
void omit_idle_frames(const grid::Engine& engine, const wire::Cursor& superstep, PinnedSeed& seed);
Cargo pack_seed(PinnedSeed seed);

/// The tile takes over the cargo's memory where it can.
std::shared_ptr<grid::Tile> unpack_seed(const grid::Engine& engine, TileId tile, Cargo seed,
                                        const grid::Shelver& shelver = resident_blob);

}  // namespace bellows::protocol
