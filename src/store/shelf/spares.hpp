#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "base/types.hpp"

namespace bellows::store {

/// Memory that copies of tiles have done with, kept for the next ones. Each save needs the same
/// sizes as the last, and fresh pages cost more than all else that it does with them. Freeing a
/// whole save would also hold up the dropping thread for 0.2 s a GiB. Thread-safe.
class Spares : public std::enable_shared_from_this<Spares> {
 public:
  /// `size` bytes that hold anything. They come back here when their last holder lets go.
  std::shared_ptr<Bytes> take(std::size_t size);

  /// May block.
  void free_beyond(std::uint64_t bytes);

  std::uint64_t bytes() const;

 private:
  void give_back(std::unique_ptr<Bytes> spare);

  mutable std::mutex mutex_;
  std::multimap<std::size_t, std::unique_ptr<Bytes>> by_size_;
  std::uint64_t bytes_ = 0;
};

}  // namespace bellows::store
