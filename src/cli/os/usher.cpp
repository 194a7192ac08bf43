#include "cli/os/usher.hpp"

#include <fmt/core.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kRoundEvery{100};

constexpr std::uint8_t kEstablished = 1;  // Its name is in a header that clashes with linux/tcp.h.

struct Guest {
  bool has_spoken = false;
  std::int64_t heard_at_ms = 0;  ///< Relative to now.
  int descriptor = -1;           ///< The child's number for it.

  auto operator<=>(const Guest&) const = default;
};

std::vector<int> descriptors_of(pid_t child) {
  std::vector<int> numbers;
  std::error_code gone;
  for (fs::directory_iterator at(fmt::format("/proc/{}/fd", child), gone), end; !gone && at != end;
       at.increment(gone)) {
    numbers.push_back(std::stoi(at->path().filename()));
  }
  return numbers;
}

/// Calls `use` with our own copy of the child's descriptor, if that is an open TCP connection.
template <class Use>
void borrow(int pidfd, int descriptor, Use use) {
  const auto socket = static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, descriptor, 0));
  if (socket < 0) return;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
      info.tcpi_state == kEstablished) {
    use(socket, info);
  }
  close(socket);
}

void make_room(pid_t child, int pidfd) {
  rlimit files{};
  if (prlimit(child, RLIMIT_NOFILE, nullptr, &files) != 0) return;
  const std::size_t most = std::min<std::size_t>(files.rlim_cur / 2, kMaxGuests);
  const std::vector<int> descriptors = descriptors_of(child);
  if (descriptors.size() <= most) return;
  std::vector<Guest> guests;
  for (const int descriptor : descriptors) {
    borrow(pidfd, descriptor, [&](int, const tcp_info& info) {
      guests.push_back(
          {info.tcpi_bytes_received > 0, -std::int64_t{info.tcpi_last_data_recv}, descriptor});
    });
  }
  std::ranges::sort(guests);
  for (std::size_t nth = 0; nth + most < guests.size(); ++nth) {
    borrow(pidfd, guests[nth].descriptor,
           [](int socket, const tcp_info&) { shutdown(socket, SHUT_RDWR); });
  }
}

}  // namespace

bool Usher::can_borrow() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return false;
  const pid_t child = fork();
  if (child == 0) {
    close(ends[0]);
    char nothing = 0;
    _exit(static_cast<int>(read(ends[1], &nothing, 1)));
  }
  const auto pidfd = static_cast<int>(syscall(SYS_pidfd_open, child, 0));
  const auto borrowed = static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, ends[1], 0));
  shutdown(ends[0], SHUT_WR);
  for (const int descriptor : {borrowed, pidfd, ends[0], ends[1]}) close(descriptor);
  while (child > 0 && waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
  return borrowed >= 0;
}

Usher::Usher(pid_t child) {
  // Unlike the process's number, this can never come to mean another.
  const auto pidfd = static_cast<int>(syscall(SYS_pidfd_open, child, 0));
  if (pidfd < 0) return;
  thread_ = std::jthread([child, pidfd](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any alarm;
    while (!alarm.wait_for(lock, stop, kRoundEvery, [&] { return stop.stop_requested(); })) {
      make_room(child, pidfd);
    }
    close(pidfd);
  });
}

}  // namespace bellows::cli
