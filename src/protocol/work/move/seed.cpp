#include "protocol/work/move/seed.hpp"

#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::protocol {

Cargo pack_seed(const grid::Tile& tile, std::uint32_t field_count) {
  Cargo cargo{tile.step()};
  const auto add = [&](Step version, Bytes bytes) {
    const auto hash = hash_bytes(bytes);
    cargo.pieces.push_back({version, hash, share(std::move(bytes))});
  };
  for (std::uint32_t field = 0; field < field_count; ++field) {
    add(tile.version(field), tile.pack(field));
  }
  add(tile.step(), tile.pack_rim());
  return cargo;
}

std::shared_ptr<grid::Tile> unpack_seed(const grid::Engine& engine, TileId tile,
                                        const Cargo& seed) {
  BELLOWS_CHECK(seed.pieces.size() == engine.field_count() + 1);
  std::vector<grid::PackedField> fields;
  for (const auto& piece : seed.pieces) fields.push_back({piece.version, piece.bytes});
  const auto rim = fields.back().bytes;
  fields.pop_back();
  return engine.unpack(tile, seed.step, fields, *rim);
}

}  // namespace bellows::protocol
