#include "node/computation/file_names.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/environment.hpp"
#include "node/computation/caller.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr std::array kMachineFolders{"/proc/",
                                     "/sys/",
                                     "/etc/",
                                     "/dev/",
                                     "/run/",
                                     "/usr/lib/ssl/",
                                     "/usr/lib/locale/",
                                     "/usr/share/locale/",
                                     "/usr/share/zoneinfo/"};
/// Within those, these hold a user's files, even while nothing is mounted there.
constexpr std::array kUsersFolders{"/dev/shm/", "/run/media/"};
/// And these are mounts that do not.
constexpr std::array kMachineMounts{"/run/lock/", "/run/secrets/", "/run/credentials/"};

/// Links are not followed, so that one which is pointed elsewhere is like a file that is edited.
/// But ".." after a link leads out of the link's target, which only the file system knows.
std::string normal(const fs::path& path) {
  fs::path name;
  for (const fs::path& part : path) {
    std::error_code unknown;
    if (part == ".." && fs::is_symlink(name, unknown)) name = fs::weakly_canonical(name, unknown);
    name = (name / part).lexically_normal();
    if (!name.has_filename()) name = name.parent_path();
  }
  return name;
}

/// Whether it lies, or would lie, on a file system that is mounted or linked below /run.
bool is_mounted_in_run(fs::path name) {
  const Inside inside;
  struct stat run{};
  struct stat found{};
  if (stat("/run", &run) != 0) return false;
  for (; stat(name.c_str(), &found) != 0; name = name.parent_path()) {
    const bool has_failed = errno != ENOENT && errno != ENOTDIR && errno != EACCES;
    if (has_failed || !name.has_relative_path()) return has_failed;
  }
  return found.st_dev != run.st_dev;
}

/// Where the environment has the C library look for locales, messages and time zones.
std::vector<std::string> find_libc_folders() {
  std::vector<std::string> folders;
  for (const char* const name : {"TZ", "TZDIR", "LOCPATH", "GCONV_PATH", "NLSPATH"}) {
    std::istringstream list(variable(name));
    for (std::string folder; std::getline(list, folder, ':');) {
      folder.resize(std::min(folder.size(), folder.find("/%")));
      if (folder.starts_with('/')) folders.push_back(normal(folder) + "/");
    }
  }
  return folders;
}

}  // namespace

std::string name_of(int folder, const char* path) {
  if (path[0] == '/') return normal(path);
  std::error_code ignored;
  const fs::path base =
      folder == AT_FDCWD ? fs::current_path(ignored) : fs::read_symlink(path_of(folder), ignored);
  return normal(base / path);
}

bool matches_any(std::span<const char* const> patterns, const char* text) {
  return std::ranges::any_of(patterns,
                             [&](const char* pattern) { return fnmatch(pattern, text, 0) == 0; });
}

std::string target_of(const std::string& name) {
  std::error_code unknown;
  const fs::path target = fs::weakly_canonical(name, unknown);
  return unknown ? name : target.native();
}

std::string entry_of(const std::string& name) {
  return target_of(fs::path(name).parent_path()) / fs::path(name).filename();
}

std::string path_of(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

bool is_the_machines(const std::string& name) {
  static const auto* const libc_folders = new std::vector(find_libc_folders());  // Never freed.
  const std::string plain = (name.starts_with("/var/run/") ? name.substr(4) : name) + "/";
  const auto holds_it = [&](std::string_view folder) { return plain.starts_with(folder); };
  if (std::ranges::any_of(*libc_folders, holds_it) || holds_it("/dev/shm/sem.")) return true;
  if (std::ranges::none_of(kMachineFolders, holds_it) ||
      std::ranges::any_of(kUsersFolders, holds_it))
    return false;
  return !holds_it("/run/") || std::ranges::any_of(kMachineMounts, holds_it) ||
         !is_mounted_in_run(plain);
}

bool is_installed(const std::string& name) {
  constexpr std::array kFolders{"/lib/",        "/lib64/",        "/usr/lib",
                                "/usr/share/",  "/usr/local/lib", "/usr/local/share/",
                                "/var/lib/sss/"};
  return std::ranges::any_of(kFolders,
                             [&](const char* folder) { return name.starts_with(folder); });
}

std::optional<std::set<std::string>> names_in_use() {
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator at("/proc/self/fd", error), end; !error && at != end;
       at.increment(error)) {
    std::error_code closed;
    names.insert(fs::read_symlink(*at, closed).filename());
  }
  std::ifstream maps("/proc/self/maps");
  if (error || !maps) return std::nullopt;
  for (std::string line; std::getline(maps, line);) {
    if (const auto slash = line.rfind('/'); slash != std::string::npos)
      names.insert(line.substr(slash + 1));
  }
  return names;
}

}  // namespace bellows::node
