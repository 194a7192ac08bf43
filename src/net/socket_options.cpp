#include "net/socket_options.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <limits>
#include <string_view>

namespace bellows::net {
namespace {

// TCP_RTO_MIN_US, from Linux 6.15 on. With the usual 200 ms, one lost packet at the end of a face
// would hold up a whole superstep for that long.
constexpr int kMinRetransmitOption = 45;
constexpr int kMinRetransmitMicroseconds = 20'000;

// TCP_RTO_MAX_MS, of the same age. Backing off for longer would outlast the queue or the partition
// that caused the loss, and make a live node look silent.
constexpr int kMaxRetransmitOption = 44;
constexpr int kMaxRetransmitMilliseconds = 1000;

// Long enough for a leaver's last words to get through a congested link.
constexpr int kAbandonedMilliseconds = 30'000;

constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbes = 6;

// A kernel that lacks an option still carries the traffic, so a refusal is no error.
bool set_option(int socket, int level, int name, int value) {
  return setsockopt(socket, level, name, &value, sizeof value) == 0;
}

}  // namespace

void tune_dialled(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // With a real timeout here, Linux 6.18 ends healthy connections on a congested link.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, std::numeric_limits<int>::max());
  set_option(socket, IPPROTO_TCP, kMinRetransmitOption, kMinRetransmitMicroseconds);
  set_option(socket, IPPROTO_TCP, kMaxRetransmitOption, kMaxRetransmitMilliseconds);
}

void tune_abandoned(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kAbandonedMilliseconds);
}

bool can_retransmit_quickly() {
  const int trial = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (trial < 0) return true;  // Nothing is known.
  const bool can =
      set_option(trial, IPPROTO_TCP, kMinRetransmitOption, kMinRetransmitMicroseconds) ||
      errno != ENOPROTOOPT;
  close(trial);
  return can;
}

void limit_segments(int socket, int bytes) {
  set_option(socket, IPPROTO_TCP, TCP_MAXSEG, bytes);
}

// Faces come in bursts, which a thin uplink's queue cuts short. BBR takes such losses for a
// policer, and holds the connection to the rate that got through for 48 round trips. That was as
// little as a hundredth of the link, for up to 8 s. Any other choice of the site's is left alone.
void tune_connected(int socket) {
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (!std::string_view(name.data()).starts_with("bbr")) return;
  // Only Reno is always open to a user without privileges.
  for (const std::string_view other : {"cubic", "reno"}) {
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, other.data(), other.size()) == 0) return;
  }
}

void tune_accepted(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, kMinRetransmitOption, kMinRetransmitMicroseconds);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbes);
}

std::size_t unacknowledged_bytes(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 ? static_cast<std::size_t>(bytes) : 0;
}

}  // namespace bellows::net
