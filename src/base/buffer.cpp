#include "base/buffer.hpp"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <memory>
#include <vector>

#include "base/buffer_pool.hpp"

namespace bellows {
namespace {

// A thread needs one spare for each field that a phase writes.
constexpr std::size_t kMaxSpares = 32;
thread_local std::vector<Buffer> spares;

}  // namespace

Buffer::Buffer(const Buffer& other) noexcept : block_(other.block_) {
  if (block_ != nullptr) block_->holders.fetch_add(1, std::memory_order_relaxed);
}

Buffer& Buffer::operator=(Buffer other) noexcept {
  std::swap(block_, other.block_);
  return *this;
}

// NOLINTBEGIN(clang-analyzer-cplusplus.NewDelete): it cannot follow the count.
Buffer::~Buffer() {
  if (block_ == nullptr || block_->holders.fetch_sub(1, std::memory_order_acq_rel) > 1) return;
  const std::unique_ptr<Block> block(block_);
  buffer_pool().give_back(block->data, block->size, block->key);
}
// NOLINTEND(clang-analyzer-cplusplus.NewDelete)

Buffer Buffer::dirty(std::size_t size, ProtectionKey key) {
  Buffer buffer;
  const auto spare = std::find_if(spares.rbegin(), spares.rend(), [=](const Buffer& other) {
    return other.size() == size && other.block_->key == key;
  });
  if (spare != spares.rend()) {
    buffer = std::move(*spare);
    spares.erase(std::next(spare).base());
    return buffer;
  }
  auto block = std::make_unique<Block>();
  block->data = buffer_pool().take(size, key);
  block->key = key;
  block->size = size;
  buffer.block_ = block.release();
  return buffer;
}

Buffer Buffer::in_turn(std::size_t size) {
  const auto fits = [=](const Buffer& spare) {
    return spare.size() == size && spare.block_->key == 0;
  };
  if (std::ranges::any_of(spares, fits)) return dirty(size);
  auto block = std::make_unique<Block>();
  block->data = buffer_pool().take_in_turn(size);
  block->size = size;
  Buffer buffer;
  buffer.block_ = block.release();
  return buffer;
}

Buffer Buffer::zeroed(std::size_t size, ProtectionKey key) {
  Buffer buffer = dirty(size, key);
  std::memset(buffer.data(), 0, size);
  return buffer;
}

Buffer Buffer::copy_of(std::string_view bytes) {
  Buffer buffer = dirty(bytes.size());
  bytes.copy(buffer.chars(), bytes.size());
  return buffer;
}

void Buffer::recycle(Buffer buffer) {
  if (!buffer || buffer.is_shared()) return;
  if (spares.size() == kMaxSpares) spares.erase(spares.begin());
  spares.push_back(std::move(buffer));
}

std::vector<Slice> slices_of(std::span<const Buffer> buffers, std::size_t offset,
                             std::size_t size) {
  std::vector<Slice> slices;
  for (const Buffer& buffer : buffers) {
    const std::size_t skipped = std::min(offset, buffer.size());
    const std::size_t taken = std::min(size, buffer.size() - skipped);
    if (taken > 0) slices.push_back({buffer, skipped, taken});
    offset -= skipped;
    size -= taken;
  }
  if (size > 0) slices.clear();
  return slices;
}

}  // namespace bellows
