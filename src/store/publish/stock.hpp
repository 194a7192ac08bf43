#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/version.hpp"

namespace bellows::store {

/// The supersteps that a job may go back to.
struct Outlook {
  std::vector<Step> points{};  ///< Of saves and checkpoints, also those that are being made.
  Step settled = 0;            ///< No other comes to be older, unless by a replay.

  bool covers(Step from, Step until) const;
};

/// The large versions in JOB/staged. Each is known by its checksum, so one that a replay has staged
/// again serves as well as the one that the record names.
///
/// A job that goes back needs its files as they were at that superstep. So a version that is
/// replaced stays for as long as it spans a checkpoint, a save, or a superstep that may yet get
/// one. Every call may block, and throws Error when the disk fails.
class Stock {
 public:
  /// `job` must outlive it.
  explicit Stock(Disk& job) : job_(&job) {}

  /// The next call looks at the disk afresh, and adds what it finds to what the coordinator knows.
  void begin_round(Outlook known);

  /// The path of a sound copy.
  std::optional<std::string> find(const Version& version);

  /// For each staged version that was followed by another at `until`.
  void note_end(const Version& version, Step until);
  /// Keeps such a version if the job may need it, and otherwise removes its source. `in_place` is
  /// the file that has its name.
  void put_away(const Version& version, Step until, const Sight& in_place,
                const OutputFolder& folder);

  /// Removes the versions that are no longer needed, and what was staged before `checkpoint` and
  /// is no such version. With no `checkpoint` the job has finished. `check` may throw Error.
  void tidy(std::optional<Step> checkpoint, const std::function<void()>& check);

 private:
  const Outlook& needs();

  Disk* job_;
  /// The latest end of the versions that were staged at a step with a size.
  std::map<std::pair<Step, std::uint64_t>, Step> ends_;
  Outlook known_;
  std::optional<Outlook> needs_;
  std::optional<std::multimap<Step, std::string>> paths_;
  std::map<std::string, Sight> sights_;
};

}  // namespace bellows::store
