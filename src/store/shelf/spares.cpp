#include "store/shelf/spares.hpp"

#include <algorithm>
#include <utility>

namespace bellows::store {
namespace {

/// Malloc reuses anything smaller well enough.
constexpr std::size_t kLeastBytes = 4 << 10;

}  // namespace

std::shared_ptr<Bytes> Spares::take(std::size_t size) {
  if (size < kLeastBytes) return std::make_shared<Bytes>(size, '\0');
  std::unique_lock lock(mutex_);
  auto found = by_size_.extract(size);
  if (found) bytes_ -= size;
  const std::uint64_t others = bytes_;
  lock.unlock();
  // Sizes that are no longer asked for make way, so that spares never add to the peak.
  if (!found) free_beyond(others - std::min<std::uint64_t>(others, size));
  auto taken = found ? std::move(found.mapped()) : std::make_unique<Bytes>(size, '\0');
  return {taken.release(), [home = weak_from_this()](Bytes* bytes) {
            std::unique_ptr<Bytes> spare(bytes);
            if (const auto spares = home.lock()) spares->give_back(std::move(spare));
          }};
}

void Spares::give_back(std::unique_ptr<Bytes> spare) {
  const std::size_t size = spare->size();
  const std::lock_guard lock(mutex_);
  bytes_ += size;
  by_size_.emplace(size, std::move(spare));
}

void Spares::free_beyond(std::uint64_t bytes) {
  std::unique_lock lock(mutex_);
  while (bytes_ > bytes) {
    auto spare = by_size_.extract(by_size_.begin());
    bytes_ -= spare.key();
    lock.unlock();
    spare = {};
    lock.lock();
  }
}

std::uint64_t Spares::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

}  // namespace bellows::store
