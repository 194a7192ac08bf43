#include "protocol/work/save/shelving.hpp"

#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "grid/slip.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {
namespace {

bool has_version(const store::Copy& copy, std::size_t field, Step version) {
  return field < copy.fields.size() && copy.fields[field].version == version;
}

/// Whether a field of that version is unlikely to change soon after that step.
bool is_quiet(Step version, Step step) {
  return version == 0 || step - version >= tuning::kQuietSteps;
}

}  // namespace

PinnedTile::PinnedTile(TileId id, const grid::Tile& tile, std::uint32_t field_count,
                       const store::Copy& earlier)
    : copy{id, tile.step()} {
  for (std::uint32_t field = 0; field < field_count; ++field) {
    grid::PinnedField pinned = tile.pin(field);
    if (pinned.is_frame) {
      copy.fields.push_back({pinned.version, std::move(pinned.blob)});
    } else if (has_version(earlier, field, pinned.version)) {
      copy.fields.push_back(earlier.fields[field]);
      unchanged[field] = std::move(pinned.blob);
    } else {
      copy.fields.push_back({pinned.version, nullptr});
      changed[field] = std::move(pinned);
    }
  }
}

bool PinnedTile::may_borrow(std::uint32_t field, const Blob& pinned) {
  if (!pinned.is_borrowed() || !is_quiet(copy.fields[field].version, copy.step) ||
      about_to_change.contains(field) || pinned.size() > borrowable_bytes)
    return false;
  borrowable_bytes -= pinned.size();
  return true;
}

void check_unchanged(PinnedTile& pinned_tile) {
  const store::Copy& copy = pinned_tile.copy;
  for (const auto& [field, live] : pinned_tile.unchanged) {
    const auto& [version, earlier] = copy.fields[field];
    if (live->hash() == earlier->hash()) {
      if (!earlier->is_blank() && pinned_tile.may_borrow(field, *live))
        store::Shelf::replace(*earlier, live);
      else
        earlier->detach();
      continue;
    }
    // Neither a damaged copy nor a wrong hash is the program's doing.
    const Buffer saved =
        earlier->is_borrowed() ? earlier->fetch() : fetch_checked(copy.tile, *earlier);
    if (earlier->is_known_damaged() || saved.text() != live->fetch().text())
      throw grid::overwritten(copy.tile, field, version, copy.step);
  }
}

store::Copy shelve(PinnedTile pinned_tile, store::Shelf& shelf) {
  pinned_tile.room.reset();
  for (auto& [field, pinned] : pinned_tile.changed) {
    store::Copy& copy = pinned_tile.copy;
    if (pinned.is_discarded) {
      if (!pinned.is_blank()) throw grid::overwritten(copy.tile, field, pinned.version, copy.step);
      copy.fields[field].blob = blank_blob(std::exchange(pinned.blob, nullptr)->size());
      continue;
    }
    if (!pinned_tile.may_borrow(field, *pinned.blob)) pinned.blob->detach();
    copy.fields[field].blob = shelf.put_pinned(std::move(pinned.blob));
  }
  return std::move(pinned_tile.copy);
}

store::Copy leave_in_place(PinnedTile pinned_tile) {
  for (auto& [field, pinned] : pinned_tile.changed) {
    std::ignore = pinned.blob->hash();  // Here, and not on the protocol's thread.
    pinned_tile.copy.fields[field].blob = std::move(pinned.blob);
  }
  return std::move(pinned_tile.copy);
}

store::Copy shelve(TileId id, const Cargo& cargo, const store::Copy& earlier, store::Shelf& shelf) {
  store::Copy copy{id, cargo.step};
  for (const auto& piece : cargo.pieces) {
    if (piece.bytes) {
      copy.fields.push_back({piece.version, shelf.put(piece.bytes, piece.hash)});
      continue;
    }
    if (piece.blank_bytes > 0) {
      copy.fields.push_back({piece.version, blank_blob(piece.blank_bytes)});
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
    if (has_it) continue;
    if (blob->is_blank()) {
      piece.blank_bytes = blob->size();
    } else {
      piece.bytes = pull.came_damaged() ? fetch_checked(copy.tile, *blob) : blob->fetch();
    }
  }
  return cargo;
}

}  // namespace bellows::protocol
