#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>

#include "grid/engine.hpp"
#include "protocol/bulk/cargo.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/message.pb.h"

// A saved tile's way onto the shelf and off it. A field that has not changed since `earlier` is
// shared with it. These may block and may throw, so they run off the protocol's thread.
namespace bellows::protocol {

/// A tile as of one step, on its way to the shelf.
struct PinnedTile {
  /// Takes no time, and so may be called anywhere.
  PinnedTile(TileId id, const grid::Tile& tile, std::uint32_t field_count,
             const store::Copy& earlier);

  /// If so, it is counted.
  bool may_borrow(std::uint32_t field, const Blob& pinned);

  store::Copy copy;  ///< Lacks the blobs of the fields that have changed.
  std::map<std::uint32_t, grid::PinnedField> changed;
  std::map<std::uint32_t, SharedBlob> unchanged;
  /// Of its quiet fields, so much is not copied, but borrowed from the tile until that changes it.
  std::uint64_t borrowable_bytes = 0;
  std::set<std::uint32_t> about_to_change;

  std::shared_ptr<void> room;  ///< On the shelf, if it was claimed.
};

/// Throws a slip if a field that no phase has changed is no longer what its earlier copy holds. The
/// arrays of C and Fortran can be written whatever a phase declares, and the save would not have
/// it. An earlier copy that agrees may then borrow from the tile.
void check_unchanged(PinnedTile& pinned_tile);

store::Copy shelve(PinnedTile pinned_tile, store::Shelf& shelf);
/// For a tile that has stopped computing, on a node whose shelf will take nothing more.
store::Copy leave_in_place(PinnedTile pinned_tile);
store::Copy shelve(TileId id, const Cargo& cargo, const store::Copy& earlier, store::Shelf& shelf);

/// Checks the bytes even if they never left memory.
Buffer fetch_checked(TileId tile, const Blob& blob);

/// Leaves out the fields that the pull says it has. The receiver checks the others, so they are
/// checked here only once it has found damage.
Cargo fetch(const store::Copy& copy, const wire::Pull& pull);

}  // namespace bellows::protocol
