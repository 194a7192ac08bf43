#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

/// What the history says of one replacement, less the bytes that its record may carry.
struct Version {
  Step step = 0;
  std::uint64_t size = 0;
  std::string crc;
  std::string source;     ///< Empty unless it was staged.
  std::int64_t date = 0;  ///< Of its record, in whole seconds since 1970.
};

Version version_of(const wire::Event& record);
std::int64_t date_of(const wire::Event& record);

/// A file as it was found at one moment. A folder counts as absent. Every call may block, and
/// throws Error when the disk fails.
class Sight {
 public:
  /// `disk` must outlive it.
  Sight(Disk& disk, std::string path, std::function<void()> on_headway = [] {});

  const std::string& path() const { return path_; }
  bool exists() const { return status_.has_value(); }
  std::uint64_t size() const { return status_ ? status_->size : 0; }
  bool has_other_names() const { return status_ && status_->has_other_names; }

  /// By the checksum, which is read once.
  bool is(const Version& version) const;
  /// Whether it has that version's size, and the date that publishing gave it. Any write changes
  /// that. It spares reading terabytes at each stop, and never permits a change to the file.
  bool seems_to_be(const Version& version) const;
  bool is_older_than(std::int64_t date) const;

  Bytes read(std::uint64_t offset, std::uint64_t size) const;
  std::string crc_of_first(std::uint64_t size) const;

  /// Throws Error if a file is there now, and is not as it was.
  void check_unchanged() const;

 private:
  Disk* disk_;
  std::string path_;
  std::function<void()> on_headway_;
  std::optional<Disk::Status> status_;
  mutable std::optional<std::string> crc_;
};

}  // namespace bellows::store
