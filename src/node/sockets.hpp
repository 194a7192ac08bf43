#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <utility>
#include <vector>

namespace bellows::node {

/// The machine's sockets, or more exactly its NUMA nodes: groups of cores with memory of their own,
/// which is slower for the other groups to reach.
class Sockets {
 public:
  struct Socket {
    int number = 0;
    std::vector<int> cores;  ///< Those that this process may use. Never empty.
  };

  /// As the kernel lists them in `folder`. A machine that does not say has none.
  static Sockets of_this_process(const std::filesystem::path& folder = "/sys/devices/system/node");
  explicit Sockets(std::vector<Socket> sockets) : sockets_(std::move(sockets)) {}

  /// Whether it matters where threads run. Threads that leave half of the cores unused are left
  /// alone: other nodes may be sharing the machine, and all would choose the same sockets.
  bool matter_to(std::uint32_t threads) const;

  /// Threads that are next to each other in number share one, as their tiles are neighbours.
  const Socket& of_thread(std::uint32_t thread, std::uint32_t threads) const;

  /// These two are for speed alone, so they do what the kernel allows and never fail.
  static void bind_this_thread(const Socket& socket);
  static void move_memory(std::span<const std::byte> bytes, const Socket& socket);

 private:
  std::size_t core_count() const;

  std::vector<Socket> sockets_;
};

}  // namespace bellows::node
