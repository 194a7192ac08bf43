#include "node/sockets.hpp"

#include <linux/mempolicy.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// The 3 of a file called "cpu3", for the prefix "cpu".
std::optional<int> number_after(std::string_view prefix, const fs::path& path) {
  const std::string name = path.filename();
  if (!name.starts_with(prefix)) return std::nullopt;
  int number = 0;
  const char* const end = name.data() + name.size();
  const auto [after, error] = std::from_chars(name.data() + prefix.size(), end, number);
  return error == std::errc() && after == end ? std::optional(number) : std::nullopt;
}

}  // namespace

Sockets Sockets::of_this_process(const fs::path& folder) {
  std::vector<Socket> sockets;
  cpu_set_t usable;
  if (sched_getaffinity(0, sizeof usable, &usable) != 0) return Sockets({});
  std::error_code unknown;
  for (const auto& entry : fs::directory_iterator(folder, unknown)) {
    const auto number = number_after("node", entry);
    if (!number) continue;
    Socket socket{*number};
    for (const auto& member : fs::directory_iterator(entry, unknown)) {
      const auto core = number_after("cpu", member);
      if (core && *core < CPU_SETSIZE && CPU_ISSET(*core, &usable)) socket.cores.push_back(*core);
    }
    if (!socket.cores.empty()) sockets.push_back(std::move(socket));
  }
  std::ranges::sort(sockets, {}, &Socket::number);
  return Sockets(std::move(sockets));
}

std::size_t Sockets::core_count() const {
  std::size_t cores = 0;
  for (const Socket& socket : sockets_) cores += socket.cores.size();
  return cores;
}

bool Sockets::matter_to(std::uint32_t threads) const {
  return sockets_.size() > 1 && threads >= sockets_.size() &&
         2 * std::size_t{threads} >= core_count();
}

const Sockets::Socket& Sockets::of_thread(std::uint32_t thread, std::uint32_t threads) const {
  BELLOWS_CHECK(thread < threads && !sockets_.empty());
  std::size_t core = thread * core_count() / threads;
  auto socket = sockets_.begin();
  for (; core >= socket->cores.size(); ++socket) core -= socket->cores.size();
  return *socket;
}

void Sockets::bind_this_thread(const Socket& socket) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (const int core : socket.cores) CPU_SET(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

// Unlike mbind(), this sets no policy, and so does not cut the process's mappings into pieces.
void Sockets::move_memory(std::span<const std::byte> bytes, const Socket& socket) {
  const auto page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  std::vector<const void*> pages;
  for (std::size_t offset = 0; offset < bytes.size(); offset += page_bytes)
    pages.push_back(&bytes[offset]);
  const std::vector<int> targets(pages.size(), socket.number);
  std::vector<int> outcomes(pages.size());
  syscall(SYS_move_pages, 0, pages.size(), pages.data(), targets.data(), outcomes.data(),
          MPOL_MF_MOVE);
}

}  // namespace bellows::node
