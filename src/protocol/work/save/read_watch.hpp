#pragma once

#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// While this node's tiles are being read from a checkpoint, says so if none has come for long.
class ReadWatch {
 public:
  explicit ReadWatch(Context& context) : context_(context) {}

  void advance(const std::vector<TileId>& owned, Replicas& replicas);

 private:
  Context& context_;
  std::size_t restored_ = 0;
  Seconds hangs_at_ = kNever;
};

}  // namespace bellows::protocol
