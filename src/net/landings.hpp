#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "base/buffer.hpp"
#include "base/types.hpp"
#include "wire/message.pb.h"

namespace bellows::net {

/// The memory that this node has opened to chunks, by transfer. Thread-safe.
class Landings {
 public:
  void open(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) {
    const std::lock_guard lock(mutex_);
    landings_[transfer] = {from, std::move(places)};
  }

  void close(std::uint64_t transfer) {
    const std::lock_guard lock(mutex_);
    landings_.erase(transfer);
  }

  /// Where a chunk's bytes go. Nowhere, unless that node was asked for them and they fit.
  std::vector<Slice> places_for(NodeId from, const wire::Chunk& chunk) const {
    const std::lock_guard lock(mutex_);
    const auto found = landings_.find(chunk.transfer());
    if (found == landings_.end() || found->second.from != from) return {};
    return slices_of(found->second.places, chunk.offset(), chunk.size());
  }

 private:
  struct Landing {
    NodeId from = 0;
    std::vector<Buffer> places;
  };

  mutable std::mutex mutex_;
  std::map<std::uint64_t, Landing> landings_;
};

}  // namespace bellows::net
