#include "protocol/work/save/shelving.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::protocol {
namespace {

bool has_version(const store::Copy& copy, std::size_t field, Step version) {
  return field < copy.fields.size() && copy.fields[field].version == version;
}

}  // namespace

Snapshot::Snapshot(TileId id, const grid::Tile& tile, std::uint32_t field_count,
                   const store::Copy& earlier)
    : copy{id, tile.step()} {
  for (std::uint32_t field = 0; field < field_count; ++field) {
    if (has_version(earlier, field, tile.version(field))) {
      copy.fields.push_back(earlier.fields[field]);
    } else {
      copy.fields.push_back({tile.version(field), nullptr});
      changed[field] = tile.pin(field);
    }
  }
}

store::Copy shelve(Snapshot snapshot, store::Shelf& shelf) {
  snapshot.room.reset();
  for (auto& [field, pinned] : snapshot.changed) {
    Buffer bytes = std::exchange(pinned.pack, nullptr)();
    const auto hash = hash_bytes(bytes.text());
    snapshot.copy.fields[field].blob = shelf.put(std::move(bytes), hash);
  }
  return std::move(snapshot.copy);
}

store::Copy shelve(TileId id, const Cargo& cargo, const store::Copy& earlier, store::Shelf& shelf) {
  store::Copy copy{id, cargo.step};
  for (const auto& piece : cargo.pieces) {
    if (piece.bytes) {
      copy.fields.push_back({piece.version, shelf.put(piece.bytes, piece.hash)});
      continue;
    }
    const auto& same = earlier.fields.at(copy.fields.size());
    if (same.blob->hash() != piece.hash) throw Error("two copies of tile {} differ", id);
    copy.fields.push_back(same);
  }
  return copy;
}

Buffer fetch_checked(TileId tile, const store::Blob& blob) {
  auto bytes = blob.fetch();
  if (!blob.is_intact(bytes)) throw Damage("the saved copy of tile {} is damaged", tile);
  return bytes;
}

Cargo fetch(const store::Copy& copy, const wire::Pull& pull) {
  Cargo cargo{copy.step};
  for (const auto& [version, blob] : copy.fields) {
    const int field = static_cast<int>(cargo.pieces.size());
    const bool has_it = field < pull.have_size() && pull.have(field) == version + 1;
    auto& piece = cargo.pieces.emplace_back(Cargo::Piece{version, blob->hash()});
    if (!has_it)
      piece.bytes = pull.came_damaged() ? fetch_checked(copy.tile, *blob) : blob->fetch();
  }
  return cargo;
}

}  // namespace bellows::protocol
