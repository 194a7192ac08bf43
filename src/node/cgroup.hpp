#pragma once

#include <cstdint>
#include <filesystem>

namespace bellows::node {

/// The tightest limits of a process's control groups and their ancestors, in version 1 or 2. A
/// cpuset is not among them, since it shows in the process's affinity.
struct CgroupLimits {
  std::uint64_t memory_bytes = UINT64_MAX;
  std::uint32_t cores = UINT32_MAX;  ///< Its quota of processor time, rounded up.
};

/// Of this process, by the /proc and /sys under `root`.
CgroupLimits cgroup_limits(const std::filesystem::path& root = "/");

}  // namespace bellows::node
