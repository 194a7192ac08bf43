#include "node/resources.hpp"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "node/address_space.hpp"
#include "node/computation/private_folder.hpp"
#include "node/machine.hpp"
#include "store/disk/safe_path.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kForLargeFiles = "/var/tmp";

/// Of the nearest folder that exists.
std::uint32_t file_system_of(fs::path folder) {
  struct statfs found{};
  while (statfs(folder.c_str(), &found) != 0 && folder.has_relative_path())
    folder = folder.parent_path();
  return static_cast<std::uint32_t>(found.f_type);
}

/// An overlay does not count, since on a machine without a disk it lies over memory.
bool is_usable_local_disk(const fs::path& folder) try {
  constexpr std::uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<std::uint32_t, 5> kOnDisks{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                                  BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, kZfs};
  store::check_safe_folder(folder);
  return access(folder.c_str(), W_OK) == 0 &&
         std::ranges::count(kOnDisks, file_system_of(folder)) > 0;
} catch (const Error&) {
  return false;
}

fs::path temporary_folder() {
  const std::string chosen = machines_temporary_folder();
  return chosen.empty() ? "/tmp" : chosen;
}

}  // namespace

std::optional<std::string> memory_file_system(const fs::path& folder) {
  const std::uint32_t kind = file_system_of(folder);
  if (kind == TMPFS_MAGIC) return "tmpfs";
  if (kind == RAMFS_MAGIC) return "ramfs";
  return std::nullopt;
}

fs::path default_scratch() {
  const fs::path usual = temporary_folder();
  return memory_file_system(usual) && is_usable_local_disk(kForLargeFiles) ? kForLargeFiles : usual;
}

std::optional<ScratchLimit> scratch_limit(const Options& given) {
  const Options node = with_defaults(given);
  const auto kind = memory_file_system(node.scratch);
  if (!kind) return std::nullopt;
  const std::uint64_t spare =
      node.memory_allowance_bytes - std::min(node.memory_allowance_bytes, node.memory_bytes);
  const std::uint64_t bytes = given.scratch.empty() ? 0 : spare;
  return ScratchLimit{
      bytes,
      fmt::format("{} is a {}, whose files take memory, so {}; give --scratch a folder on a disk",
                  node.scratch, *kind,
                  bytes == 0 ? "saved copies must fit in --memory"
                             : fmt::format("saved copies may take up to {} MiB beyond --memory",
                                           bytes >> 20))};
}

std::vector<std::string> shortcomings(const Options& given) {
  const Options node = with_defaults(given);
  std::vector<std::string> all;
  if (node.threads > granted_cores()) {
    all.push_back(fmt::format(
        "{} threads have only {} of this machine's cores; see how the node is bound, and its quota",
        node.threads, granted_cores()));
  }
  if (const auto space = space_limit();
      space && node.memory_bytes == memory_within(*space, node.threads + node.lanes)) {
    all.push_back(fmt::format("--memory is taken as {} MiB, which is what {} of {} MiB leaves",
                              node.memory_bytes >> 20, space->name, space->bytes >> 20));
  } else if (node.memory_bytes < given.memory_bytes) {
    all.push_back(fmt::format("--memory is taken as {} MiB, the limit of the node's control group",
                              node.memory_bytes >> 20));
  }
  if (const auto limit = scratch_limit(given)) {
    all.push_back(limit->why);
  } else if (const auto kind = memory_file_system(temporary_folder());
             kind && given.scratch.empty()) {
    all.push_back(fmt::format("{} is a {}, whose files take memory, so scratch is in {}",
                              temporary_folder().string(), *kind, node.scratch));
  }
  return all;
}

}  // namespace bellows::node
