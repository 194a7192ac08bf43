#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/lazy_buffer.hpp"
#include "grid/tile/array_shape.hpp"

namespace bellows::grid {

/// The copies of one tile's fields that have been promised, and may not have been made yet.
///
/// It is the copy that gets new memory, and never the tile. So the tile stays on its huge pages and
/// its socket, and the copies of one save lie together and can go back to the system together.
class Pins {
 public:
  /// Gives the field's own cells as they are now, whenever and on whichever thread it is called.
  std::shared_ptr<const LazyBuffer> add(std::uint32_t field, const ArrayShape& shape, Buffer cells);

  /// Returns once these fields may be changed, and says whether any was pinned. A copy that fails
  /// is a matter for its holder.
  bool copy_out(std::span<const std::uint32_t> fields);
  bool empty() const { return pins_.empty(); }

 private:
  struct Pin {
    std::uint32_t field = 0;
    std::weak_ptr<const LazyBuffer> copy;
  };

  std::vector<Pin> pins_;
  /// Orders a copy before the next write, which the expiry of its pin does not.
  std::shared_ptr<std::atomic<unsigned>> copies_ = std::make_shared<std::atomic<unsigned>>();
};

}  // namespace bellows::grid
