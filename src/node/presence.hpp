#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "wire/job.pb.h"

// Who is at work on a job, as all can tell who see its folder, whatever the network lets them
// reach. Each process keeps a file there, holds a lock on it, and changes it at a steady beat. On
// its own machine the lock tells at once whether it lives, even if it is paused. Elsewhere a lock
// may not show, so it is taken for dead only once its beat has been missed for long enough.
namespace bellows::node {

/// The nodes, and the `run` that is about to start some.
inline constexpr const char* kRunnersFolder = "runners";
/// The commands that are changing the job, or are about to.
inline constexpr const char* kWritersFolder = "writers";

/// This process's file. Only the constructor and is_shown() wait for the disk.
class Presence {
 public:
  /// What to do if the file cannot be made, or has been removed.
  enum class IfAbsent : std::uint8_t { kMakeAgain, kStayAbsent };

  /// Throws Error only if the file cannot be made, and will not be made again.
  Presence(const std::filesystem::path& folder, const wire::Settings& job, IfAbsent if_absent);
  Presence(const Presence&) = delete;
  Presence& operator=(const Presence&) = delete;
  ~Presence();

  /// These two are for one that stays absent. It is shown until another takes it for dead.
  const std::string& name() const;
  bool is_shown() const;

 private:
  class File;
  std::shared_ptr<File> file_;  ///< Shared with the beating thread, which is never joined.
};

/// Whether a lock that is taken on one machine shows on the others, by a mount's type and options.
bool locks_reach_across(std::string_view type, const std::string& options);

/// Watches a folder of such files. Every call may block, and throws Error when the disk fails.
class Lookout {
 public:
  struct Other {
    std::string name;       ///< Of its file.
    std::string who;        ///< "process 12 on host".
    bool is_alive = false;  ///< Otherwise that is not known yet.
    /// Its silence will never tell: it is on another machine, and either its lock stays, as a file
    /// server may keep a dead machine's, or no lock of its would show here.
    bool is_in_doubt = false;
  };

  Lookout(std::filesystem::path folder, const wire::Settings& job);

  /// Those that are not known to be dead, by name. It removes the files of the others.
  std::vector<Other> look();

  /// Looks until all are dead, or those that remain have had time to exit. Gives those.
  std::vector<Other> wait_until_deserted();

  /// At once, and with no change: one that seems alive by this machine's clock.
  std::optional<Other> guess() const;

  /// Whether one is alive for certain.
  bool sees_a_lock() const;

  /// Promptly: how many files there are, if no lock is seen to be held. With `for_certain`, only if
  /// each one's would show here.
  std::optional<std::size_t> count_unlocked(bool for_certain) const;

  /// Whether nothing changes for as long as a silence takes to mean death. It removes no file.
  bool stands_still() const;

  /// Whether a node could have made its file here. So it could in the original of a read-only copy.
  bool has_room() const;

 private:
  struct Watch {
    std::string beat;
    Seconds silence = 0;
    bool has_beaten = false;
  };

  const std::filesystem::path folder_;
  const bool do_locks_reach_;
  const bool may_write_;  ///< In a colleague's job, the folder could be a link to one of our own.
  const Seconds patience_;
  std::map<std::string, Watch> watches_;
  Seconds looked_at_ = 0;
};

}  // namespace bellows::node
