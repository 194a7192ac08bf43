#pragma once

#include <atomic>
#include <filesystem>
#include <string>
#include <thread>

#include "base/types.hpp"
#include "cli/client/job.hpp"

namespace bellows::cli::slurm {

/// Picks one of a job's batch scripts as its leader, with nothing but the shared disk.
///
/// There is one empty file, named after the leader, who keeps touching it. Whoever sees it
/// untouched for some seconds renames it, and of several only one can. That needs no free space,
/// no locks and no agreement between clocks. A leader that was paused may act for a moment after it
/// has been replaced, so all that a leader does must bear being done twice.
class Lease {
 public:
  /// Sees to it that there is just one file.
  static void offer(const Job& job);

  /// Takes the lease only after it has been untouched for `patience` looks, a second apart.
  Lease(const Job& job, std::string holder, int patience);
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  ~Lease() { give_up(); }

  /// Whether this process holds it now. Call it often.
  bool hold();

  void give_up();

 private:
  bool try_to_take();
  void keep_touching(const std::stop_token& stop);

  const std::filesystem::path folder_;
  const std::string holder_;
  const int patience_;
  std::string last_seen_;  ///< The file's name and time.
  int looks_unchanged_ = 0;
  Seconds next_look_ = 0;
  std::atomic<bool> is_held_ = false;
  std::jthread toucher_;  ///< Apart, because the leader waits for Slurm's commands.
};

}  // namespace bellows::cli::slurm
