#pragma once

#include <cstddef>
#include <memory>

namespace bellows::grid {

/// Memory for one field of one tile, aligned to a cache line.
class Buffer {
 public:
  Buffer() = default;

  /// Holds anything. It is the last buffer of this size that the thread recycled, if there is one:
  /// that is the previous tile's old values, so its pages are mapped and likely still in the cache.
  static Buffer dirty(std::size_t size);
  static Buffer zeroed(std::size_t size);

  /// Keeps the memory for this thread's next dirty() or zeroed().
  static void recycle(Buffer buffer);

  std::byte* data() const { return bytes_.get(); }

 private:
  struct Free {
    void operator()(std::byte* bytes) const;
  };

  std::unique_ptr<std::byte, Free> bytes_;
  std::size_t size_ = 0;
};

}  // namespace bellows::grid
