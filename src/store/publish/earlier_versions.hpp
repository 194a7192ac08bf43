#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "store/publish/output_folder.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

/// An amendment goes back to a checkpoint, and a file must then be as it was at that superstep. The
/// history has the versions that records carry. A staged version that is replaced stays in
/// JOB/staged instead, for as long as it spans a checkpoint or a superstep that may yet get one.
/// Every call may block, and throws Error when the disk fails.
class EarlierVersions {
 public:
  /// Both must outlive it.
  EarlierVersions(Disk& job, OutputFolder& folder) : job_(&job), folder_(&folder) {}

  /// For each replacement that stands, in order. One that `is_new` is not in place yet, and the
  /// version before it is put away.
  void follow(const wire::Event& record, bool is_new);

  /// Keeps the version from `source`, if the job may go back to before `until`.
  void put_away(const std::string& name, const std::string& source, Step until);

  /// The path of that version, if it was put away and is sound.
  std::optional<std::string> find(const wire::Event& record);

  /// Removes those that are no longer needed, or all. The next call looks at the disk afresh.
  void tidy(bool needs_none);

 private:
  struct Stock {
    std::map<std::string, Step> kept;  ///< By source, the step of the version that followed.
    std::vector<Step> checkpoints;     ///< Also those that are being written.
    Step saved = 0;                    ///< No new checkpoint is older.

    bool needs(Step from, Step until) const;
  };

  Stock& stock();

  Disk* job_;
  OutputFolder* folder_;
  /// The source of each name's last version, if that was staged, by the hash of the name.
  std::unordered_map<std::uint64_t, std::string> current_;
  std::optional<Stock> stock_;
};

}  // namespace bellows::store
