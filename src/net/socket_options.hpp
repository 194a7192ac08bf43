#pragma once

#include <cstddef>
#include <span>

#include "base/types.hpp"

namespace bellows::net {

/// For a connection that sends: no delay, quick retransmission, and no giving up. That is left
/// to its Link.
void tune_dialled(int socket);

/// Before such a connection is closed. No Link watches it then, and the kernel would go on sending
/// to a silent peer for weeks.
void tune_abandoned(int socket);

/// False before Linux 6.15, where a lost packet at the end of a message costs 200 ms or more.
bool can_retransmit_quickly();

/// Before it connects, so that the other end is told too.
void limit_segments(int socket, int bytes);

/// For one that sends in bursts, as all do but those of tiles. To be called once it is made, since
/// a route's choice of congestion control is applied only then.
void tune_connected(int socket);

/// For a connection that receives: it ends by itself if the machine that dialled it vanishes.
void tune_accepted(int socket);

/// For both ends of a channel. What it has not sent when it is closed goes another way, so that is
/// dropped.
void tune_channel(int socket);

/// Of the bytes written to it, those that the other end has yet to acknowledge.
std::size_t unacknowledged_bytes(int socket);

/// Whether both ends of a connection have one address.
bool stays_on_this_machine(int socket);

/// Has the system note when each packet reaches this machine.
void stamp_arrivals(int socket);

struct Stamped {
  std::ptrdiff_t size = 0;  ///< As recv() gives it.
  Seconds age_s = 0;        ///< Since the last of the bytes came. Zero if that was not noted.
};
Stamped read_with_age(int socket, std::span<char> room);

}  // namespace bellows::net
