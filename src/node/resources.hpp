#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "node/options.hpp"

// The cores, memory and scratch space that a node has been given.
namespace bellows::node {

/// "tmpfs" or "ramfs", if files in that folder would take memory. It need not exist yet.
std::optional<std::string> memory_file_system(const std::filesystem::path& folder);

/// TMPDIR, or else /tmp. If that is in memory and /var/tmp is on a local disk, it is /var/tmp.
std::filesystem::path default_scratch();

/// What a scratch folder in memory may hold, and a sentence for when that is not enough.
struct ScratchLimit {
  std::uint64_t bytes = 0;
  std::string why;
};

// These two take the options as they were given, before with_defaults().

/// Nothing for a folder on a disk. One in memory holds nothing, so that the node stays within
/// --memory; but if the user chose it, it holds what the node's allowance leaves beyond --memory.
std::optional<ScratchLimit> scratch_limit(const Options& given);

/// A sentence for each way in which the node has less than its user may think.
std::vector<std::string> shortcomings(const Options& given);

}  // namespace bellows::node
