#pragma once

#include <cstdint>
#include <string>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "wire/record.pb.h"

// A file that is too large for a record to carry waits in JOB/staged until it is published. Whoever
// repeats a call stages its files again, so there are some that no record names.
namespace bellows::store {

inline constexpr const char* kStagedFolder = "staged";

struct Staging {
  std::string folder = kStagedFolder;
  bool is_durable = true;

  /// Copies a file from another disk, and has `record` name the copy. `tag` is one that no other
  /// call has. Throws Error, and then leaves nothing behind.
  void stage(Disk& from, const std::string& path, Disk& to, Step step, std::uint64_t tag,
             wire::Event& record) const;
};

/// Whether a record's `source` is a name that stage() gives in a job.
bool is_staged_path(const std::string& path);

}  // namespace bellows::store
