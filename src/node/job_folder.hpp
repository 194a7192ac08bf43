#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// The job's folder, for as long as it is the one that this node came in by.
///
/// A node outlives what its path means. The folder may be moved, its mount may vanish, it may be
/// deleted and made again for another job, or the job may be amended by someone who cannot reach
/// the node. Whatever the node then wrote would be lost, or be taken for that other computation's.
/// So each use first looks for the folder of the job's program, whose name no other computation
/// has.
class JobFolder {
 public:
  JobFolder(const std::filesystem::path& path, const wire::Settings& settings);

  /// Every call of it fails, like a disk that is away, while the folder is not there.
  const std::shared_ptr<store::Disk>& disk() const { return disk_; }

  /// Throws Error once a call has found another computation there, since this one cannot come back.
  void check_not_replaced() const;

 private:
  std::filesystem::path path_;
  std::shared_ptr<std::atomic<bool>> is_replaced_ = std::make_shared<std::atomic<bool>>(false);
  std::shared_ptr<store::Disk> disk_;
};

/// What a node exits with that finds another computation in the folder than it was started for.
Error replaced_error(const std::filesystem::path& job);

}  // namespace bellows::node
