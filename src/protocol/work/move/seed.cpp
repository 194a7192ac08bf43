#include "protocol/work/move/seed.hpp"

#include <algorithm>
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

void omit_idle_frames(const grid::Engine& engine, const wire::Cursor& superstep, PinnedSeed& seed) {
  const auto loaded = engine.frames_loaded(superstep.phase(), superstep.globals());
  for (std::uint32_t field = 0; field < seed.pieces.size(); ++field) {
    if (seed.pieces[field].blob && std::ranges::count(loaded, field) == 0)
      seed.pieces[field].copy = nullptr;
  }
}

Cargo pack_seed(PinnedSeed seed) {
  Cargo cargo{seed.step};
  for (auto& piece : seed.pieces) {
    Buffer bytes = piece.copy ? std::exchange(piece.copy, nullptr)->get() : Buffer();
    const std::uint64_t hash = piece.blob ? piece.blob->hash() : hash_bytes(bytes.text());
    cargo.pieces.push_back({piece.version, hash, std::move(bytes)});
  }
  return cargo;
}

std::shared_ptr<grid::Tile> unpack_seed(const grid::Engine& engine, TileId tile, Cargo seed,
                                        const grid::Shelver& shelver) {
  BELLOWS_CHECK(seed.pieces.size() == engine.field_count() + 1);
  std::vector<grid::FieldBuffer> fields;
  const Buffer rim = std::move(seed.pieces.back().bytes);
  seed.pieces.pop_back();
  for (auto& [version, hash, bytes] : seed.pieces) {
    if (engine.is_frame(fields.size())) {
      const auto& keep = bytes.size() > 0 ? shelver : resident_blob;
      fields.push_back({version, {}, keep(std::move(bytes), hash)});
    } else {
      fields.push_back({version, std::move(bytes)});
    }
  }
  std::shared_ptr<grid::Tile> unpacked = engine.adopt(tile, seed.step, fields, rim.text());
  unpacked->shelve_frames_by(shelver);
  return unpacked;
}

}  // namespace bellows::protocol
