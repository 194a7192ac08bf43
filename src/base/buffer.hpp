#pragma once

#include <atomic>
#include <cstddef>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/protection_keys.hpp"

namespace bellows {

/// Memory for the cells of one field of one tile, be that live, saved, or on its way between nodes.
/// It is aligned to a cache line, and comes from the BufferPool.
///
/// A copy of a Buffer shares its memory. That is how a saved tile is sent without being copied.
/// The rule for all holders is that what another may be reading is not written.
class Buffer {
 public:
  Buffer() = default;
  Buffer(const Buffer& other) noexcept;
  Buffer(Buffer&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  Buffer& operator=(Buffer other) noexcept;
  ~Buffer();

  /// Holds anything. It is the last buffer of this size that the thread recycled, if there is one:
  /// that is the previous tile's old values, so it is likely still in the cache.
  static Buffer dirty(std::size_t size, ProtectionKey key = 0);
  /// The same, for a copy that is soon dropped. It may block: see BufferPool::take_in_turn.
  static Buffer in_turn(std::size_t size);
  static Buffer zeroed(std::size_t size, ProtectionKey key = 0);
  static Buffer copy_of(std::string_view bytes);

  /// Keeps the memory for this thread's next buffer, unless it has another holder.
  static void recycle(Buffer buffer);

  explicit operator bool() const { return block_ != nullptr; }
  std::byte* data() const { return block_ != nullptr ? block_->data : nullptr; }
  char* chars() const { return reinterpret_cast<char*>(data()); }
  std::size_t size() const { return block_ != nullptr ? block_->size : 0; }
  std::string_view text() const { return {chars(), size()}; }

  /// If not, every earlier holder has done with it, on whichever thread, and it may be written.
  bool is_shared() const {
    return block_ != nullptr && block_->holders.load(std::memory_order_acquire) > 1;
  }

 private:
  struct Block {
    std::byte* data = nullptr;
    std::size_t size = 0;
    std::atomic<int> holders = 1;
    ProtectionKey key = 0;
  };

  Block* block_ = nullptr;
};

/// Some bytes of a buffer, which they keep alive.
struct Slice {
  Buffer buffer;
  std::size_t offset = 0;
  std::size_t size = 0;

  std::string_view text() const { return buffer.text().substr(offset, size); }
};

/// So many bytes from an offset, with the buffers taken as lying end to end. Empty if they end
/// sooner.
std::vector<Slice> slices_of(std::span<const Buffer> buffers, std::size_t offset, std::size_t size);

}  // namespace bellows
