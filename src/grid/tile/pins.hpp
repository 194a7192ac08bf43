#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/blob.hpp"
#include "grid/tile/array_shape.hpp"

namespace bellows::grid {

/// The blobs that borrow from one tile's fields.
///
/// It is the copy that gets new memory, and never the tile. So the tile stays on its huge pages and
/// its socket, and the copies of one save lie together and can go back to the system together.
class Pins {
 public:
  /// Gives the field's own cells as they are now, whenever and on whichever thread it is read.
  SharedBlob add(std::uint32_t field, const ArrayShape& shape, Buffer cells);

  /// If not, these fields may be changed.
  bool hold_any(std::span<const std::uint32_t> fields);
  /// Detaches their blobs, as far as there is memory.
  void copy_out(std::span<const std::uint32_t> fields);

  /// A field that was found to have changed while a blob borrowed it.
  std::optional<std::uint32_t> overwritten() const;

 private:
  struct Pin {
    std::uint32_t field = 0;
    std::weak_ptr<const Blob> blob;
  };
  /// What the blobs tell the tile, from any thread.
  struct News {
    /// Orders a reading before the next write, which the expiry of its pin does not.
    std::atomic<unsigned> readings = 0;
    std::atomic<std::int64_t> overwritten = -1;
  };

  std::vector<Pin> pins_;
  std::shared_ptr<News> news_ = std::make_shared<News>();
};

}  // namespace bellows::grid
