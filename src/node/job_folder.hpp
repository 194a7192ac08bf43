#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "store/disk/disk.hpp"
#include "store/disk/folder.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// The job's folder, for as long as it is the one that this node came in by.
///
/// A node outlives what its path means. The folder may be moved, its mount may vanish, it may be
/// deleted and made again for another job, or the job may be amended by someone who cannot reach
/// the node. Whatever the node then wrote would be lost, or be taken for that other computation's.
/// So each use first looks for the folder of the job's program, whose name no other computation
/// has, or failing that for its name in the settings. A folder that colleagues could move is
/// pinned, and followed wherever it goes.
class JobFolder {
 public:
  JobFolder(const store::Folder& folder, const wire::Settings& settings);

  /// Every call of it fails, like a disk that is away, while the folder is not there.
  const std::shared_ptr<store::Disk>& disk() const { return disk_; }

  /// Throws Error once a call has found another computation there, since this one cannot come back.
  void check_not_replaced() const;

 private:
  std::filesystem::path path_;
  std::shared_ptr<std::atomic<bool>> is_replaced_ = std::make_shared<std::atomic<bool>>(false);
  std::shared_ptr<store::Disk> disk_;
};

/// The folder that the node was started for, which `program` is in. Throws Error if a colleague has
/// put another in its place.
store::Folder find_job_folder(const std::filesystem::path& path, const std::string& program);

/// What a node exits with that finds another computation in the folder than it was started for.
Error replaced_error(const std::filesystem::path& job);

}  // namespace bellows::node
