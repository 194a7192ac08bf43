#pragma once

#include <map>
#include <set>
#include <string>

#include "store/disk/disk.hpp"
#include "store/publish/file_records.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/progress.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

/// What the rewinds that a publisher has not carried out yet do to the files.
struct Rewind {
  Progress after;
  std::set<std::string> cut_logs;  ///< To their length in `after`.
  std::set<std::string> gone;      ///< Logs of which nothing is left, and versions.
  /// For names among those, the version that is in place, if that was staged.
  std::map<std::string, wire::Event> staged;
  /// For names among those, the last version that was published and still stands.
  std::map<std::string, wire::Event> restored;
};

/// `records` are of the whole history. It changes nothing, and comes to the same again if the
/// rewind was interrupted. It may block, and throws Error when the disk fails.
Rewind plan_rewind(Disk& job, const OutputFolder& folder, const FileRecords& records,
                   const Progress& progress);

}  // namespace bellows::store
