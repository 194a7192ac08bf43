#pragma once

#include <cstdint>
#include <string>

#include "base/types.hpp"

namespace bellows::wire {

struct Peer {
  NodeId id = 0;
  std::string address;  ///< Empty for a client, which is answered on the connection it opened.
};

/// Each lane has its own connections, so that nothing urgent queues behind something large.
enum class Lane : std::uint8_t { kControl, kHalo, kBulk };

}  // namespace bellows::wire
