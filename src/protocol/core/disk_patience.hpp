#pragma once

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// A call to the shared disk that has not returned after this long is said to hang. That costs
/// nothing but a second opinion, so it need not outlast a busy file server.
inline Seconds hang_time(const Context& context) {
  return 2 * context.failure_timeout();
}

}  // namespace bellows::protocol
