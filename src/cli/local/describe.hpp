#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/job.pb.h"

namespace bellows::cli {

/// What the settings of a job record about its program.
struct Description {
  wire::Schema schema;
  std::uint64_t binary_hash = 0;
};

/// Runs `command` (an absolute path, and arguments) in `directory`, only to have it describe
/// itself. `tile` overrides the extent of a tile, and may be empty. Throws Error with the program's
/// own complaint if it has one.
Description describe_program(const std::vector<std::string>& command, const std::string& directory,
                             const std::vector<std::int64_t>& tile);

}  // namespace bellows::cli
