#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>

namespace bellows::cli {

/// Ties the nodes that `add` starts to the `run` of their job on the same machine, whose children
/// they are not. Each inherits a socket connected to `run`, and has asked the kernel for SIGKILL
/// when anything happens on it. That needs no helper process, and works when `run` is killed.
class Tether {
 public:
  /// Throws Error if another process of this user's holds the job's tether.
  explicit Tether(const std::filesystem::path& job);
  Tether(const Tether&) = delete;
  Tether& operator=(const Tether&) = delete;

  /// Kills the processes that are tied, and waits for them.
  ~Tether();

  /// Kills them, without waiting.
  void cut();

  /// The sockets of those that are alive, by process id: a negative one, if it has none here.
  const std::map<pid_t, int>& tied();

 private:
  void add_private_listener(const std::string& usual);

  int listener_;
  int private_listener_ = -1;  ///< No stranger can fill its queue. Negative if it cannot be had.
  int private_file_ = -1;
  std::map<pid_t, int> tied_;
};

/// Whether a `run` on this machine holds the job's tether.
bool tether_is_held(const std::filesystem::path& job);

/// Ties this process, and the program that it becomes. Throws Error if nobody holds the tether.
void tie_to_tether(const std::filesystem::path& job);

}  // namespace bellows::cli
