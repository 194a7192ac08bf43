#pragma once

#include <filesystem>

#include "node/timed_calls.hpp"

namespace bellows::node {

/// A folder of this process's own, which goes when it does. A node that is killed cannot remove
/// its folder, so the next one to start on that machine does.
class ScratchFolder {
 public:
  /// Throws Error.
  explicit ScratchFolder(const std::filesystem::path& parent);
  ~ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;

  const std::filesystem::path& path() const { return path_; }

  /// Every use of the folder goes through these, so that none waits for ever.
  const TimedCalls& calls() const { return calls_; }

  /// For a process that exits without running destructors.
  void remove() const;

 private:
  std::filesystem::path path_;
  int lock_ = -1;
  TimedCalls calls_;
};

}  // namespace bellows::node
