#pragma once

#include <functional>
#include <string>
#include <vector>

#include "store/disk/disk.hpp"

namespace bellows::store {

/// Of the published files, by their paths.
struct Inspection {
  std::vector<std::string> changed;
  std::vector<std::string> missing;
};

/// Reads JOB/files against the history. A log may have more bytes at its end. Files that are
/// replaced are read only if the job `is_at_rest`. It may block, and throws Error when the disk
/// fails.
Inspection inspect_files(Disk& job, bool is_at_rest, const std::function<void()>& on_headway);

}  // namespace bellows::store
