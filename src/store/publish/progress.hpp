#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/types.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::store {

inline constexpr const char* kProgressFile = "staged/progress";

/// How far the files have been published, durably. It only spares work: without it, all that the
/// history has is published again.
struct Progress {
  HistoryReader::Bookmark place;  ///< The end of the last batch that had anything for the files.
  std::uint64_t rewinds = 0;      ///< How many of the history's have been carried out.
  /// The logs' lengths up to that place. They hold even if the history is damaged before it.
  std::map<std::string, std::uint64_t> logs;
  std::string refusal;  ///< Of the first record that was refused since the last rewind.

  bool operator==(const Progress&) const = default;
};

Bytes encode(const Progress& progress);
/// Nothing if the bytes are damaged.
std::optional<Progress> decode_progress(Bytes bytes);
/// Likewise if the file is absent.
std::optional<Progress> read_progress(Disk& job);

}  // namespace bellows::store
