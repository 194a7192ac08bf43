#pragma once

#include <string>
#include <vector>

#include "store/disk/disk.hpp"
#include "store/publish/file_records.hpp"

namespace bellows::store {

/// A restored job's folder may have files from after its history. Gives the names that are newer
/// than that, and unknown to it, but differ from one of its own only in their numbers. Any other
/// file is the user's business. It may block, and throws Error when the disk fails.
std::vector<std::string> find_strays(Disk& job, const FileRecords& records);

}  // namespace bellows::store
