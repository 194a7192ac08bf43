#pragma once

#include "base/types.hpp"

namespace bellows::net {

/// For a connection that sends: no delay, quick retransmission, and an error once data has gone
/// unacknowledged for `failure_timeout`.
void tune_dialled(int socket, Seconds failure_timeout);

/// For a connection that receives: it ends by itself if the machine that dialled it vanishes.
void tune_accepted(int socket);

}  // namespace bellows::net
