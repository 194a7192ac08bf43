#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "cli/os/process.hpp"
#include "cli/os/tether.hpp"
#include "node/options.hpp"

namespace bellows::cli {

/// The nodes that must not outlive a `run`: its own, and those that `add` starts on this machine.
class Crew {
 public:
  struct Exit {
    std::string name;
    std::string complaint;
    bool was_killed = false;
  };

  /// The job must outlive this. Throws Error if it has a crew on this machine already.
  explicit Crew(const Job& job) : job_(job), tether_(job.path) {}
  ~Crew();

  void start(const std::vector<std::string>& names, node::Options node);

  /// Notes who has come and gone. Gives those of its own that have since failed or been killed.
  std::vector<Exit> take_roll();

  /// Sends SIGTERM to all, and does so again now and then, for those that have only just started.
  void give_notice();

  bool empty();

  /// Whether the process is, or ever was, one of these nodes.
  bool includes(pid_t pid) const { return known_.contains(pid); }
  /// Whether it has started that node, and has not seen it end. A wrapper has another process id.
  bool runs(const std::string& name) const { return own_.contains(name); }

 private:
  const Job& job_;
  Tether tether_;
  std::map<std::string, Child> own_;
  std::set<pid_t> known_;
  std::optional<Seconds> notified_at_;
};

}  // namespace bellows::cli
