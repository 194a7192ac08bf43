#include "protocol/work/move/seed.hpp"

#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::protocol {

PinnedSeed pin_seed(const grid::Tile& tile, std::uint32_t field_count) {
  PinnedSeed seed{tile.step()};
  for (std::uint32_t field = 0; field < field_count; ++field)
    seed.pieces.push_back(tile.pin(field));
  const auto rim = [bytes = Buffer::copy_of(tile.pack_rim())] { return bytes; };
  seed.pieces.push_back({tile.step(), std::make_shared<const LazyBuffer>(rim)});
  return seed;
}

Cargo pack_seed(PinnedSeed seed) {
  Cargo cargo{seed.step};
  for (auto& piece : seed.pieces) {
    Buffer bytes = std::exchange(piece.copy, nullptr)->get();
    cargo.pieces.push_back({piece.version, hash_bytes(bytes.text()), std::move(bytes)});
  }
  return cargo;
}

std::shared_ptr<grid::Tile> unpack_seed(const grid::Engine& engine, TileId tile, Cargo seed) {
  BELLOWS_CHECK(seed.pieces.size() == engine.field_count() + 1);
  std::vector<grid::FieldBuffer> fields;
  for (auto& piece : seed.pieces) fields.push_back({piece.version, std::move(piece.bytes)});
  const Buffer rim = std::move(fields.back().bytes);
  fields.pop_back();
  return engine.adopt(tile, seed.step, fields, rim.text());
}

}  // namespace bellows::protocol
