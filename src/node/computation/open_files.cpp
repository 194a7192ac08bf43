#include "node/computation/open_files.hpp"

#include <unistd.h>

#include <cctype>
#include <filesystem>
#include <fstream>
#include <string_view>

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

bool is_written_by(const fs::path& process, const std::string& path) {
  const auto is_meant = [&](std::string_view name) {
    return name.starts_with(path) && (name.size() == path.size() || name[path.size()] == '/');
  };
  std::error_code gone;
  for (fs::directory_iterator link(process / "fd", gone), end; !gone && link != end;
       link.increment(gone)) {
    std::error_code closed;
    if (!is_meant(fs::read_symlink(*link, closed).native())) continue;
    const fs::perms rights = fs::symlink_status(*link, closed).permissions();
    if (!closed && (rights & fs::perms::owner_write) != fs::perms::none) return true;
  }
  std::ifstream maps(process / "maps");
  for (std::string line; std::getline(maps, line);) {
    const std::string rights = line.substr(line.find(' ') + 1, 4);
    const auto name = line.find('/');
    if (rights[1] == 'w' && rights[3] == 's' && name != std::string::npos &&
        is_meant(line.substr(name)))
      return true;
  }
  return false;
}

}  // namespace

bool is_written_here(const std::string& path) {
  return is_written_by("/proc/self", path);
}

bool is_written_elsewhere(const std::string& path) {
  std::error_code error;
  for (fs::directory_iterator process("/proc", error), end; !error && process != end;
       process.increment(error)) {
    const std::string id = process->path().filename();
    if (std::isdigit(id[0]) != 0 && id != std::to_string(getpid()) && is_written_by(*process, path))
      return true;
  }
  return false;
}

}  // namespace bellows::node
