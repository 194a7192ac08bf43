#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/buffer.hpp"
#include "base/hash.hpp"
#include "base/types.hpp"
#include "wire/message.pb.h"

namespace bellows::net {

/// The memory that one transfer's bytes go to: some buffers, taken as lying end to end.
/// Thread-safe.
class Landing {
 public:
  explicit Landing(std::vector<Buffer> places);

  std::uint64_t size() const { return size_; }

  /// They must fit. If they are the next of their buffer, they are hashed while they are in the
  /// cache.
  void put(std::uint64_t offset, std::string_view bytes);

  /// For each buffer, its hash_bytes(), if all its bytes came in order and no others.
  std::vector<std::optional<std::uint64_t>> hashes() const;

 private:
  struct Place {
    Buffer buffer;
    std::uint64_t end = 0;  ///< As an offset in the transfer.
    mutable std::mutex mutex;
    std::size_t hashed = 0;  ///< Or kOutOfOrder.
    std::unique_ptr<RunningHash> running;
    std::uint64_t hash = 0;

    void note(std::size_t offset, std::string_view bytes);
  };
  static constexpr std::size_t kOutOfOrder = SIZE_MAX;

  std::vector<Place> places_;
  std::uint64_t size_ = 0;
};

/// The landings that this node has open, by transfer. Thread-safe.
class Landings {
 public:
  void open(NodeId from, std::uint64_t transfer, std::vector<Buffer> places);
  /// Gives what it was, or null.
  std::shared_ptr<Landing> close(std::uint64_t transfer);

  /// Where a chunk's bytes go. Nowhere, unless that node was asked for them and they fit.
  std::shared_ptr<Landing> find(NodeId from, const wire::Chunk& chunk) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::pair<NodeId, std::shared_ptr<Landing>>> landings_;
};

}  // namespace bellows::net
