#include "grid/tile/buffer.hpp"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <new>
#include <utility>
#include <vector>

namespace bellows::grid {
namespace {

constexpr std::align_val_t kCacheLine{64};

// A thread needs one spare for each field that a phase writes.
constexpr std::size_t kMaxSpares = 32;
thread_local std::vector<Buffer> spares;

}  // namespace

void Buffer::Free::operator()(std::byte* bytes) const {
  ::operator delete(bytes, kCacheLine);
}

Buffer Buffer::dirty(std::size_t size) {
  Buffer buffer;
  const auto spare = std::find_if(spares.rbegin(), spares.rend(),
                                  [=](const Buffer& other) { return other.size_ == size; });
  if (spare != spares.rend()) {
    buffer = std::move(*spare);
    spares.erase(std::next(spare).base());
  } else {
    buffer.bytes_.reset(static_cast<std::byte*>(::operator new(size, kCacheLine)));
    buffer.size_ = size;
  }
  return buffer;
}

Buffer Buffer::zeroed(std::size_t size) {
  Buffer buffer = dirty(size);
  std::memset(buffer.data(), 0, size);
  return buffer;
}

void Buffer::recycle(Buffer buffer) {
  if (spares.size() == kMaxSpares) spares.erase(spares.begin());
  spares.push_back(std::move(buffer));
}

}  // namespace bellows::grid
