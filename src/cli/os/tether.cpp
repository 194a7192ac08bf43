#include "cli/os/tether.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/check.hpp"

namespace bellows::cli {
namespace {

constexpr int kDeathWaitMs = 5000;

// An abstract name vanishes with its owner, and needs nothing of the job's file system.
sockaddr_un address_of(const std::filesystem::path& job) {
  struct stat folder{};
  if (stat(job.c_str(), &folder) != 0) {
    throw Error("cannot read {}: {}", job.string(), std::strerror(errno));
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string name = fmt::format("bellows-run-{}-{}", folder.st_dev, folder.st_ino);
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  return address;
}

// Abstract names have no permissions, so both ends look at who the other is. Zero for a stranger.
pid_t trusted_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  const bool known = getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0;
  return known && peer.uid == geteuid() ? peer.pid : 0;
}

int connect_to_holder(const std::filesystem::path& job) {
  const sockaddr_un address = address_of(job);
  const int tie = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
  if (connect(tie, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      trusted_peer(tie) != 0) {
    return tie;
  }
  close(tie);
  return -1;
}

bool hung_up(int socket, int wait_ms) {
  pollfd watched{.fd = socket};
  return poll(&watched, 1, wait_ms) > 0;
}

}  // namespace

Tether::Tether(const std::filesystem::path& job) {
  const sockaddr_un address = address_of(job);
  listener_ = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener_, SOMAXCONN) != 0) {
    const int error = errno;
    close(listener_);
    if (error != EADDRINUSE) throw Error("cannot open a local socket: {}", std::strerror(error));
    throw Error("{0} is still running; give it more nodes with `bellows add {0}`", job.string());
  }
}

Tether::~Tether() {
  cut();
  close(listener_);
  for (const auto& [pid, socket] : tied_) {
    hung_up(socket, kDeathWaitMs);
    close(socket);
  }
}

void Tether::cut() {
  for (const auto& [pid, socket] : tied()) shutdown(socket, SHUT_WR);
}

const std::map<pid_t, int>& Tether::tied() {
  std::erase_if(tied_, [](const auto& entry) {
    const bool dead = hung_up(entry.second, 0);
    if (dead) close(entry.second);
    return dead;
  });
  for (int socket; (socket = accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    const pid_t pid = trusted_peer(socket);
    if (pid == 0 || hung_up(socket, 0) || !tied_.emplace(pid, socket).second) close(socket);
  }
  return tied_;
}

bool tether_is_held(const std::filesystem::path& job) {
  const int tie = connect_to_holder(job);
  if (tie >= 0) close(tie);
  return tie >= 0;
}

void tie_to_tether(const std::filesystem::path& job) {
  const int tie = connect_to_holder(job);
  const bool armed = tie >= 0 && fcntl(tie, F_SETOWN, getpid()) == 0 &&
                     fcntl(tie, F_SETSIG, SIGKILL) == 0 && fcntl(tie, F_SETFL, O_ASYNC) == 0;
  // Whatever happened before the socket was armed has sent no signal.
  pollfd watched{.fd = tie, .events = POLLIN};
  if (!armed || poll(&watched, 1, 0) != 0) throw Error("the job's `bellows run` has ended");
}

}  // namespace bellows::cli
