#include "protocol/work/save/shelving.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/slip.hpp"

namespace bellows::protocol {
namespace {

bool has_version(const store::Copy& copy, std::size_t field, Step version) {
  return field < copy.fields.size() && copy.fields[field].version == version;
}

/// A field that is read from its tile whenever it is needed, and so takes up no room.
class InPlace final : public Blob {
 public:
  explicit InPlace(std::shared_ptr<const LazyBuffer> pinned) : pinned_(std::move(pinned)) {
    const Buffer bytes = pinned_->peek();
    size_ = bytes.size();
    hash_ = hash_bytes(bytes.text());
  }

  std::uint64_t size() const override { return size_; }
  std::uint64_t hash() const override { return hash_; }
  Buffer fetch() const override { return pinned_->peek(); }

 private:
  std::shared_ptr<const LazyBuffer> pinned_;
  std::uint64_t size_ = 0;
  std::uint64_t hash_ = 0;
};

}  // namespace

PinnedTile::PinnedTile(TileId id, const grid::Tile& tile, std::uint32_t field_count,
                       const store::Copy& earlier)
    : copy{id, tile.step()} {
  for (std::uint32_t field = 0; field < field_count; ++field) {
    grid::PinnedField pinned = tile.pin(field);
    if (pinned.blob) {
      copy.fields.push_back({pinned.version, std::move(pinned.blob)});
    } else if (has_version(earlier, field, pinned.version)) {
      copy.fields.push_back(earlier.fields[field]);
      unchanged[field] = std::move(pinned);
    } else {
      copy.fields.push_back({pinned.version, nullptr});
      changed[field] = std::move(pinned);
    }
  }
}

void check_unchanged(const PinnedTile& pinned_tile) {
  const store::Copy& copy = pinned_tile.copy;
  for (const auto& [field, pinned] : pinned_tile.unchanged) {
    const Buffer live = pinned.copy->peek();
    const Blob& earlier = *copy.fields[field].blob;
    if (hash_bytes(live.text()) == earlier.hash()) continue;
    // Neither a damaged copy nor a wrong hash is the program's doing.
    if (fetch_checked(copy.tile, earlier).text() == live.text()) continue;
    throw grid::slip(fmt::format(
        "field number {} (from 1, as declared) of tile {} changed between supersteps {} and {}, in "
        "which no phase changes it: if the node's memory is sound, a kernel writes what it only "
        "reads",
        field + 1, copy.tile, pinned.version, copy.step));
  }
}

store::Copy shelve(PinnedTile pinned_tile, store::Shelf& shelf) {
  pinned_tile.room.reset();
  for (auto& [field, pinned] : pinned_tile.changed) {
    Buffer bytes = std::exchange(pinned.copy, nullptr)->get();
    const auto hash = hash_bytes(bytes.text());
    pinned_tile.copy.fields[field].blob = shelf.put_pinned(std::move(bytes), hash);
  }
  return std::move(pinned_tile.copy);
}

store::Copy leave_in_place(PinnedTile pinned_tile) {
  for (auto& [field, pinned] : pinned_tile.changed)
    pinned_tile.copy.fields[field].blob = std::make_shared<InPlace>(std::move(pinned.copy));
  return std::move(pinned_tile.copy);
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

Buffer fetch_checked(TileId tile, const Blob& blob) {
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
