#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/types.hpp"
#include "store/history/history_reader.hpp"
#include "store/publish/file_records.hpp"

namespace bellows::store {

inline constexpr const char* kProgressFile = "staged/progress";

struct LogMark {
  std::uint64_t length = 0;
  /// FileCrc::partial() of those bytes. A rewind leaves it open, and format 5 noted none.
  std::optional<std::uint32_t> crc = 0;

  bool operator==(const LogMark&) const = default;
};

/// How far the files have been published, durably. Without it, all that the history has is
/// published again.
struct Progress {
  HistoryReader::Bookmark place;  ///< The end of the last batch that had anything for the files.
  std::uint64_t rewinds = 0;      ///< How many of the history's have been carried out.
  /// The logs up to that place. They hold even if the history is damaged before it.
  std::map<std::string, LogMark> logs;
  Step step = 0;               ///< Of the last record up to there.
  std::set<std::string> owed;  ///< Replaced files whose last version could not be put in place.
  std::string refusal;         ///< Of the first record that was refused since the last rewind.

  bool operator==(const Progress&) const = default;
};

Bytes encode(const Progress& progress);
/// Nothing if the bytes are damaged.
std::optional<Progress> decode_progress(Bytes bytes);
/// Likewise if the file is absent.
std::optional<Progress> read_progress(Disk& job);

/// False if it is of another history, as when JOB has been put back from a copy. `records` are of
/// the whole history, and have sought its place.
bool fits(const Progress& progress, const FileRecords& records, Disk& job);

}  // namespace bellows::store
