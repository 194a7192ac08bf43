#include "base/spare_bytes.hpp"

#include <algorithm>
#include <deque>
#include <mutex>
#include <new>
#include <utility>

namespace bellows {
namespace {

constexpr std::size_t kLeastBytes = 64 << 10;
constexpr std::size_t kMostSpareBytes = 256 << 20;

struct Spares {
  std::mutex mutex;       ///< Nobody waits for it, since it may have been held at a fork.
  std::deque<Bytes> all;  ///< The oldest first.
  std::size_t bytes = 0;
};

Spares& spares() {
  static auto* const kept = new Spares();  // Threads may outlive main().
  return *kept;
}

void keep(Bytes& bytes) try {
  Spares& kept = spares();
  const std::unique_lock lock(kept.mutex, std::try_to_lock);
  if (!lock || bytes.size() < kLeastBytes || kept.bytes + bytes.size() > kMostSpareBytes) return;
  kept.bytes += kept.all.emplace_back(std::move(bytes)).size();
} catch (const std::bad_alloc&) {
  bytes = Bytes();
}

}  // namespace

Bytes take_spare_bytes(std::size_t size) {
  if (size < kLeastBytes) return Bytes(size, '\0');
  Spares& kept = spares();
  std::deque<Bytes> to_free;
  if (const std::unique_lock lock(kept.mutex, std::try_to_lock); lock) {
    const auto found = std::ranges::find(kept.all.rbegin(), kept.all.rend(), size, &Bytes::size);
    if (found != kept.all.rend()) {
      Bytes bytes = std::move(*found);
      kept.all.erase(std::prev(found.base()));
      kept.bytes -= size;
      return bytes;
    }
    for (std::size_t freed = 0; freed < size && !kept.all.empty(); kept.all.pop_front()) {
      freed += to_free.emplace_back(std::move(kept.all.front())).size();
      kept.bytes -= to_free.back().size();
    }
  }
  to_free.clear();
  return Bytes(size, '\0');
}

SharedBytes share_and_reuse(Bytes bytes) {
  if (bytes.size() < kLeastBytes) return share(std::move(bytes));
  const auto give_back = [](Bytes* used) {
    keep(*used);
    delete used;
  };
  return std::shared_ptr<Bytes>(new Bytes(std::move(bytes)), give_back);
}

void free_spare_bytes() {
  Spares& kept = spares();
  std::deque<Bytes> to_free;
  if (const std::unique_lock lock(kept.mutex, std::try_to_lock); lock) {
    to_free.swap(kept.all);
    kept.bytes = 0;
  }
}

}  // namespace bellows
