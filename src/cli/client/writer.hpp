#pragma once

#include <optional>

#include "cli/client/job.hpp"
#include "node/presence.hpp"

// JOB has one writer. While the job runs, that is its coordinator. Otherwise it is the command that
// holds the lock, has read the job again under it, and has made sure that no node is alive.
namespace bellows::cli {

/// It needs no lock of the file system's, since those may not hold across machines.
class JobLock {
 public:
  /// Waits for the command that holds it, and throws Error if that takes too long.
  explicit JobLock(const Job& job);

  /// False if this process has stood still for so long that another has taken it for dead.
  bool is_held() const { return presence_->is_shown(); }

  /// Both throw Error unless it is held.
  void check_held() const;
  void write_settings(const Job& job) const;

 private:
  const std::string job_name_;
  std::optional<node::Presence> presence_;
};

/// Returns once no command holds the lock. Throws Error if that takes too long.
void wait_for_writer(const Job& job);

/// What a command refuses with that cannot know whether the job runs. It says how to find out.
Error doubt_about(const Job& job, const node::Lookout::Other& runner, std::string_view why);

/// Whether some process is at work in this very folder. In a snapshot of its volume none is, though
/// the nodes that it names answer. A no may take a failure timeout.
bool has_live_runner(const Job& job);

/// A sentence about a process that is at work in this folder, whether or not it can be reached.
/// Nothing if the job has ended, or all are dead. That is known at once of those on this machine,
/// and of others after a failure timeout. Throws Error for one whose lock outlasts its beat.
std::optional<std::string> find_runner(const Job& job);

}  // namespace bellows::cli
