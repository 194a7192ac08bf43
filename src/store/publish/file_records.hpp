#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "store/history/history_reader.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

inline constexpr const char* kFileLost = "file_lost";

/// A part of the history, as far as the program's files go: their records, and the *rewinds*, which
/// take back the records beyond some superstep. Every call may block, and throws Error when the
/// disk fails.
class FileRecords {
 public:
  using Bookmark = HistoryReader::Bookmark;

  struct Entry {
    const wire::Event& record;
    const Bookmark& place;  ///< The end of its batch.
    /// The rewind that takes it back, counted from one in this part. Zero if it stands.
    std::uint64_t rewind = 0;
  };

  /// All that readers are given now, from `from` on. `job` must outlive it.
  FileRecords(Disk& job, Bookmark from, const Bookmark& sought = {});

  /// Reads them from the disk again, oldest first.
  void for_each(const std::function<void(const Entry&)>& handle) const;

  std::uint64_t rewinds() const { return rewinds_.size(); }
  const Bookmark& end() const { return end_; }
  /// Of the last batch with a record or a rewind. Empty if there is none.
  const Bookmark& last_place() const { return last_place_; }
  /// Whether `sought` is the end of such a batch.
  bool has_sought() const { return has_sought_; }
  /// Of the last `checkpoint` event, unless a rewind has followed it.
  Step checkpoint() const { return checkpoint_; }
  /// The versions that the user does without, by name and step.
  const std::set<std::pair<std::string, Step>>& given_up() const { return given_up_; }
  /// Whether the user does without a part of the history.
  bool has_lost_events() const { return has_lost_events_; }

 private:
  Disk* job_;
  Bookmark from_;
  Bookmark end_;
  std::vector<Step> rewinds_;
  Bookmark last_place_;
  bool has_sought_ = false;
  Step checkpoint_ = 0;
  std::set<std::pair<std::string, Step>> given_up_;
  bool has_lost_events_ = false;
};

}  // namespace bellows::store
