#include "protocol/work/save/shelving.hpp"

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::protocol {
namespace {

bool has_version(const store::Copy& copy, std::size_t field, Step version) {
  return field < copy.fields.size() && copy.fields[field].version == version;
}

}  // namespace

store::Copy shelve(TileId id, const grid::Tile& tile, std::uint32_t field_count,
                   const store::Copy& earlier, store::Shelf& shelf) {
  store::Copy copy{id, tile.step()};
  for (std::uint32_t field = 0; field < field_count; ++field) {
    if (has_version(earlier, field, tile.version(field))) {
      copy.fields.push_back(earlier.fields[field]);
    } else {
      const auto bytes = shelf.blank(tile.packed_size(field));
      tile.pack_into(field, bytes->data());
      copy.fields.push_back({tile.version(field), shelf.put(bytes, hash_bytes(*bytes))});
    }
  }
  return copy;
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

SharedBytes fetch_checked(TileId tile, const store::Blob& blob) {
  auto bytes = blob.fetch();
  if (hash_bytes(*bytes) != blob.hash()) throw Damage("the saved copy of tile {} is damaged", tile);
  return bytes;
}

Cargo fetch(const store::Copy& copy, const wire::Pull& pull) {
  Cargo cargo{copy.step};
  for (const auto& [version, blob] : copy.fields) {
    const int field = static_cast<int>(cargo.pieces.size());
    const bool has_it = field < pull.have_size() && pull.have(field) == version + 1;
    cargo.pieces.push_back(
        {version, blob->hash(), has_it ? nullptr : fetch_checked(copy.tile, *blob)});
  }
  return cargo;
}

}  // namespace bellows::protocol
