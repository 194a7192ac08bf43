#pragma once

#include <functional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "grid/engine.hpp"
#include "store/disk.hpp"
#include "store/shelf.hpp"
#include "wire/part.pb.h"

// One node's share of a checkpoint: its tiles' fields end to end, an index with a checksum for
// each, the index's own checksum, and its length. That checksum covers the file's path.
namespace bellows::store {

/// Writes the file atomically and durably, holding one field in memory at a time. Throws Error, and
/// leaves nothing, as soon as `is_wanted` says no.
void write_part_file(Disk& job, const std::string& path, std::span<const Copy> copies,
                     const std::function<bool()>& is_wanted = {});

/// Every call throws Error, naming the file, if it is not as it was written. Thread-safe.
class PartFile {
 public:
  /// Reads the index. `job` must outlive this.
  PartFile(Disk& job, std::string path);

  std::vector<grid::PackedField> read(TileId tile, Step step) const;

 private:
  Disk* job_;
  std::string path_;
  std::uint64_t data_bytes_ = 0;
  std::unordered_map<TileId, wire::PartIndex::Tile> tiles_;
};

}  // namespace bellows::store
