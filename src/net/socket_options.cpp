#include "net/socket_options.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <limits>
#include <string_view>

#include "base/clock.hpp"
#include "base/knob.hpp"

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

void tune_channel(int socket) {
  tune_dialled(socket);
  tune_connected(socket);
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

bool stays_on_this_machine(int socket) {
  // The port lies at the same place in both kinds of address.
  std::array<sockaddr_in6, 2> ends{};
  std::array<socklen_t, 2> sizes{sizeof ends[0], sizeof ends[1]};
  if (getsockname(socket, reinterpret_cast<sockaddr*>(ends.data()), sizes.data()) != 0 ||
      getpeername(socket, reinterpret_cast<sockaddr*>(&ends[1]), &sizes[1]) != 0)
    return false;
  ends[0].sin6_port = ends[1].sin6_port = 0;
  return std::memcmp(ends.data(), &ends[1], sizeof ends[0]) == 0;
}

void stamp_arrivals(int socket) {
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (KNOB("RCV", 0) > 0) set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, KNOB("RCV", 0) * 1024);
}

Stamped read_with_age(int socket, std::span<char> room) {
  iovec part{room.data(), room.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> notes{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = notes.data(),
                 .msg_controllen = notes.size()};
  const ssize_t size = recvmsg(socket, &message, 0);
  const cmsghdr* note = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (note == nullptr || note->cmsg_level != SOL_SOCKET || note->cmsg_type != SCM_TIMESTAMPNS)
    return {size};
  timespec came{};
  std::memcpy(&came, CMSG_DATA(note), sizeof came);
  const Seconds came_at =
      static_cast<double>(came.tv_sec) + 1e-9 * static_cast<double>(came.tv_nsec);
  return {size, std::max(0.0, unix_seconds() - came_at)};
}

std::size_t unacknowledged_bytes(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 ? static_cast<std::size_t>(bytes) : 0;
}

}  // namespace bellows::net
