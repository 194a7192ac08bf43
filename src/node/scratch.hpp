#pragma once

#include <filesystem>
#include <memory>

#include "node/timed_calls.hpp"
#include "store/disk/disk.hpp"

namespace bellows::node {

/// A folder of this process's own, which goes when it does. A node that is killed cannot remove
/// its folder, so the next one to start on that machine does.
///
/// Others may rename it, or take its name once a cleaner of /tmp has removed it. So it is pinned.
class ScratchFolder {
 public:
  /// Throws Error.
  explicit ScratchFolder(const std::filesystem::path& parent);
  ~ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;

  /// Where it was made. Only for messages, and to ask about its file system.
  const std::filesystem::path& path() const;

  /// For saved copies. A folder that has been removed is replaced by a new one.
  std::shared_ptr<store::Disk> disk() const;

  /// The way to a folder in it for a member of the ledger. Throws Error.
  std::filesystem::path ledger_folder() const;

  /// Every use of the folder goes through these, so that none waits for ever.
  const TimedCalls& calls() const { return calls_; }

  /// For a process that exits without running destructors.
  void remove() const;

 private:
  class State;
  std::shared_ptr<State> state_;  ///< Shared with calls that hang.
  TimedCalls calls_;
};

}  // namespace bellows::node
