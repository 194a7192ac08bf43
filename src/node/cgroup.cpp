#include "node/cgroup.hpp"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// A scheduler often limits a group above the process's own, and a container may see its own group
/// as the topmost. So this gives each ancestor too.
std::vector<fs::path> groups_of(const fs::path& root, const std::string& controller) {
  std::vector<fs::path> folders;
  std::ifstream table(root / "proc/self/cgroup");
  std::string number;
  std::string controllers;
  std::string path;
  while (std::getline(table, number, ':') && std::getline(table, controllers, ':') &&
         std::getline(table, path)) {
    fs::path mount = root / "sys/fs/cgroup";
    if (!controllers.empty()) {
      if (("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
      mount /= controller;
    }
    folders.push_back(mount);
    for (const fs::path& part : fs::path(path).relative_path()) folders.push_back(mount /= part);
  }
  return folders;
}

/// Zero for a file that is absent, or says "max".
std::int64_t number_in(const fs::path& file) {
  std::int64_t number = 0;
  std::ifstream(file) >> number;
  return number;
}

}  // namespace

CgroupLimits cgroup_limits(const fs::path& root) {
  CgroupLimits limits;
  for (const fs::path& group : groups_of(root, "memory")) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (const std::int64_t bytes = number_in(group / file); bytes > 0)
        limits.memory_bytes = std::min<std::uint64_t>(limits.memory_bytes, bytes);
    }
  }
  for (const fs::path& group : groups_of(root, "cpu")) {
    std::int64_t quota = number_in(group / "cpu.cfs_quota_us");
    std::int64_t period = number_in(group / "cpu.cfs_period_us");
    std::ifstream(group / "cpu.max") >> quota >> period;
    if (quota <= 0 || period <= 0) continue;
    limits.cores = static_cast<std::uint32_t>(
        std::min<std::int64_t>(limits.cores, (quota + period - 1) / period));
  }
  return limits;
}

}  // namespace bellows::node
