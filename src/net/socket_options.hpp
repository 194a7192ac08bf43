#pragma once

#include <cstddef>

namespace bellows::net {

/// For a connection that sends: no delay, quick retransmission, and no giving up. That is left
/// to its Link.
void tune_dialled(int socket);

/// Before it connects, so that the other end is told too.
void limit_segments(int socket, int bytes);

/// For one that sends in bursts, as all do but those of tiles. To be called once it is made, since
/// a route's choice of congestion control is applied only then.
void tune_connected(int socket);

/// For a connection that receives: it ends by itself if the machine that dialled it vanishes.
void tune_accepted(int socket);

/// Of the bytes written to it, those that the other end has yet to acknowledge.
std::size_t unacknowledged_bytes(int socket);

}  // namespace bellows::net
