#pragma once

#include <cstdint>
#include <optional>

#include "base/types.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// What a node is doing, for metrics, and for tests that aim a fault.
struct NodeGauges {
  std::uint64_t era = 0;
  Step step = 0;
  Step saved_step = 0;
  std::optional<Seconds> save_age_s;
  Seconds step_s = 0;
  Seconds busy_s = 0;  ///< In a superstep, of each compute thread.
  std::uint64_t layout = 0;
  std::uint32_t tiles = 0;
  std::uint32_t shadows = 0;
  std::uint32_t transfers = 0;
  std::uint64_t window_bytes = 0;
  bool coordinating = false;
  wire::Traffic sent;  ///< Since the node started.
};

}  // namespace bellows::protocol
