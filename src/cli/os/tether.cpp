#include "cli/os/tether.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <random>
#include <string>
#include <utility>

#include "base/check.hpp"

namespace bellows::cli {
namespace {

constexpr int kDeathWaitMs = 5000;

// An abstract name vanishes with its owner, and needs nothing of the job's file system. But anyone
// can take one, so a tether's may be this or any that begins so.
std::string usual_name(const std::filesystem::path& job) {
  struct stat folder{};
  if (stat(job.c_str(), &folder) != 0) {
    throw Error("cannot read {}: {}", job.string(), std::strerror(errno));
  }
  return fmt::format("bellows-run-{}-{}.", folder.st_dev, folder.st_ino);
}

/// Of a file if the name begins with a slash, and otherwise abstract.
sockaddr_un address_of(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + (name.starts_with('/') ? 0 : 1), sizeof address.sun_path - 1);
  return address;
}

bool listen_as(int socket, const std::string& name) {
  const sockaddr_un address = address_of(name);
  return bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
         listen(socket, SOMAXCONN) == 0;
}

// Abstract names have no permissions, so both ends look at who the other is. Zero for a stranger.
// One of ours outside this pid namespace has no id here, and gets a negative one.
pid_t trusted_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  const bool known = getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0;
  if (!known || peer.uid != geteuid()) return 0;
  return peer.pid != 0 ? peer.pid : -1 - socket;
}

int connect_if_trusted(const std::string& name) {
  const sockaddr_un address = address_of(name);
  const int tie = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
  if (connect(tie, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      trusted_peer(tie) != 0) {
    return tie;
  }
  close(tie);
  return -1;
}

// Anyone can also fill an abstract socket's queue. So there is a second socket, whose file is
// removed at once and stays open. Only its owner can reach that, by /proc/PID/fd/N, and the name
// that it was bound to, which /proc/net/unix goes on showing, ends in "PID.N".
bool listen_privately(int socket, int file, const std::string& usual, std::string folder) {
  if (mkdtemp(folder.data()) == nullptr) return false;
  const int inside = open(folder.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  std::error_code unknown;
  const std::string name =
      fmt::format("/proc/self/fd/{}/{}{}.{}", inside, usual,
                  std::filesystem::read_symlink("/proc/self", unknown).string(), file);
  const int opened = listen_as(socket, name) ? open(name.c_str(), O_PATH | O_CLOEXEC) : -1;
  const bool is_kept = opened >= 0 && dup3(opened, file, O_CLOEXEC) >= 0;
  unlink(name.c_str());
  rmdir(folder.c_str());
  close(opened);
  close(inside);
  return is_kept;
}

bool peer_is_named(int socket, const std::string& end) {
  sockaddr_un peer{};
  socklen_t size = sizeof peer - 1;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
         std::string_view(peer.sun_path).ends_with(end);
}

int connect_privately(const std::string& usual) {
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t at = line.find('/' + usual);
    if (at == std::string::npos) continue;
    const std::string place = line.substr(at + 1 + usual.size());
    const std::size_t dot = place.find('.');
    if (dot == std::string::npos || place.find_first_not_of("0123456789.") != std::string::npos)
      continue;
    const int tie = connect_if_trusted(
        fmt::format("/proc/{}/fd/{}", place.substr(0, dot), place.substr(dot + 1)));
    // A stranger's name may point at the tether of another job of ours.
    if (tie >= 0 && peer_is_named(tie, line.substr(at))) return tie;
    close(tie);
  }
  return -1;
}

/// Passes over `own_name`. Negative if there is no other holder.
int connect_to_holder(const std::filesystem::path& job, const std::string& own_name = "") {
  const std::string usual = usual_name(job);
  int tie = usual == own_name ? -1 : connect_if_trusted(usual);
  if (tie < 0) tie = connect_privately(usual);
  std::ifstream sockets("/proc/net/unix");  // It shows each zero byte of a name as '@'.
  for (std::string line; tie < 0 && std::getline(sockets, line);) {
    const std::size_t at = line.find(" @" + usual);
    if (at == std::string::npos) continue;
    const std::string name = line.substr(at + 2, line.find('@', at + 2) - at - 2);
    if (name != own_name) tie = connect_if_trusted(name);
  }
  return tie;
}

bool was_open(int tie) {
  if (tie >= 0) close(tie);
  return tie >= 0;
}

bool hung_up(int socket, int wait_ms) {
  pollfd watched{.fd = socket};
  return poll(&watched, 1, wait_ms) > 0;
}

}  // namespace

Tether::Tether(const std::filesystem::path& job) {
  std::string name = usual_name(job);
  listener_ = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  bool is_listening = listen_as(listener_, name);
  bool has_rival = !is_listening && tether_is_held(job);
  if (!is_listening && !has_rival) {
    std::random_device random;
    name += fmt::format("{:08x}{:08x}", random(), random());
    is_listening = listen_as(listener_, name);
  }
  const int error = errno;
  // Each listens before it looks, so of two with different names at least one finds the other.
  has_rival = has_rival || was_open(connect_to_holder(job, name));
  if (is_listening && !has_rival) {
    add_private_listener(usual_name(job));
    return;
  }
  close(listener_);
  if (!has_rival) throw Error("cannot open a local socket: {}", std::strerror(error));
  throw Error("{0} is still running; give it more nodes with `bellows add {0}`", job.string());
}

void Tether::add_private_listener(const std::string& usual) {
  private_file_ = fcntl(listener_, F_DUPFD_CLOEXEC, 0);  // Only to have a number.
  for (const char* folder : {"/dev/shm/bellows-XXXXXX", "/tmp/bellows-XXXXXX"}) {
    private_listener_ = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (listen_privately(private_listener_, private_file_, usual, folder)) return;
    close(std::exchange(private_listener_, -1));
  }
}

Tether::~Tether() {
  cut();
  for (const int own : {listener_, private_listener_, private_file_}) close(own);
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
  for (const int listener : {private_listener_, listener_}) {
    // No more than can have been waiting, or a flood would keep us here.
    for (int accepted = 0; accepted <= SOMAXCONN; ++accepted) {
      const int socket = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC);
      if (socket < 0) break;
      const pid_t pid = trusted_peer(socket);
      if (pid == 0 || hung_up(socket, 0) || !tied_.emplace(pid, socket).second) close(socket);
    }
  }
  return tied_;
}

bool tether_is_held(const std::filesystem::path& job) {
  return was_open(connect_to_holder(job));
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
