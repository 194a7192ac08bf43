#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/file_crc.hpp"
#include "grid/selection.hpp"
#include "store/disk/disk.hpp"

// A snapshot or an export is a file in which each field is one plain array. So once a skeleton says
// where the arrays lie, any number of writers can fill them in, with no library and no lock.
//
// The file has no checksums, and nothing can take a descriptor away from a writer that has stalled.
// So a draft is published only if every writer that was given a share of it has been heard to end,
// and all of it has then been compared with the checksummed cells that it was made from.
namespace bellows::store {

/// Gives what a snapshot takes of its nth field from a tile.
using Cells = std::function<SharedBytes(int nth, TileId tile)>;

/// All of the file but the fields' cells and the lists' items.
struct Skeleton {
  std::vector<std::pair<std::uint64_t, Bytes>> pieces;  ///< Each with its offset.
  /// Of each field or list, and after those, of each list's table. A table is part of the skeleton.
  /// It has the number of items before each tile, and then of all, as 64-bit integers.
  std::vector<std::uint64_t> offsets;
  std::uint64_t size = 0;        ///< Of the whole file.
  std::uint64_t list_bytes = 0;  ///< Of all lists' items.
  /// Where each axis's coordinates begin and end. They lie within one of the pieces.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> coordinates{};
};

/// FileCrc::partial() of some of each array, by the array's offset.
using ArrayCrcs = std::map<std::uint64_t, std::uint32_t>;

/// How many of Skeleton::offsets there are.
std::size_t count_offsets(const grid::Selection& selection);

/// The file format. It needs the cells only for the lists' lengths.
using Format = std::function<Skeleton(const wire::Manifest&, const Cells&)>;

/// Begins the file afresh.
void write_skeleton(Disk& disk, const std::string& path, const Skeleton& skeleton);

/// Throws Error unless the file still has that skeleton.
void check_skeleton(Disk& disk, const std::string& path, const Skeleton& skeleton);

/// Copies one share of the tiles into the file. Tiles that lie side by side go together, so that a
/// write is whole rows of the grid and not a tile's short one. For one thread at a time.
class Assembler {
 public:
  struct Share {
    std::uint64_t index = 0;
    std::uint64_t count = 1;
    bool is_written = false;  ///< Then it is only compared with the file.
  };

  /// Touches no disk.
  Assembler(std::shared_ptr<Disk> disk, std::string path, grid::Selection selection,
            std::vector<std::uint64_t> offsets, Share share);

  /// Writes some more, and with the last piece makes the share durable. Throws Error.
  void write(const Cells& cells);
  bool is_done() const { return done_; }
  /// FileCrc::partial() of what it has compared. Zero for a share that it writes.
  std::uint32_t crc() const;
  ArrayCrcs array_crcs() const;

 private:
  bool has_cells_to_write() const { return next_ < end_ || !unwritten_.empty(); }
  void write_fields(const Cells& cells);
  void take_next_run(const Cells& cells);
  void write_lists(const Cells& cells);
  std::uint64_t items_before(std::size_t table, TileId tile) const;
  TileId end_of_run() const;
  void gather(int nth, const Box& run, TileId end, const Cells& cells);
  void cut_run(int nth, const Box& run);
  void put(const std::vector<std::pair<std::uint64_t, std::string_view>>& pieces);

  std::shared_ptr<Disk> disk_;
  std::string path_;
  grid::Selection selection_;
  std::vector<std::uint64_t> offsets_;
  bool only_compares_;
  std::unique_ptr<Disk::Patcher> file_;
  TileId next_;
  TileId next_listed_ = next_;
  TileId end_;
  int next_field_ = 0;
  Bytes run_;
  std::deque<std::pair<std::uint64_t, std::string_view>> unwritten_;  ///< Pieces of `run_`.
  std::map<std::uint64_t, FileCrc> crcs_;                             ///< By the array's offset.
  bool done_ = false;
};

}  // namespace bellows::store
