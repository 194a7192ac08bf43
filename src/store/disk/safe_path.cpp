#include "store/disk/safe_path.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <optional>

#include "base/check.hpp"

namespace bellows::store {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxLinks = 40;  // As in the kernel.

/// How far a walk down a path has come.
struct Place {
  fs::path path;  ///< Without links.
  mode_t mode = 0;
  bool is_public = false;  ///< Everyone can get here.

  bool is_open_to_all() const { return is_public && S_ISDIR(mode) && (mode & S_IWOTH) != 0; }
};

void check_keeps_its_names(const Place& folder) {
  if (!folder.is_open_to_all() || (folder.mode & S_ISVTX) != 0) return;
  throw Error(
      "another user could swap what is in {0}, since everyone may write there; choose another "
      "folder, or `chmod +t {0}`",
      folder.path.string());
}

bool is_strangers(const struct stat& file) {
  if (file.st_uid == geteuid() || file.st_uid == 0) return false;
  const bool is_our_groups = file.st_gid == getegid() || group_member(file.st_gid) != 0;
  return !is_our_groups || !S_ISDIR(file.st_mode) || (file.st_mode & S_IWOTH) != 0;
}

/// Gives nothing if the path leads nowhere. That is for whoever uses it to report.
std::optional<Place> walk(const fs::path& path, int links_left) {
  Place at{.is_public = true};
  for (const fs::path& name : path) {
    if (name.empty() || name == ".") continue;
    check_keeps_its_names(at);
    const fs::path next = at.path / name;
    struct stat file{};
    if (lstat(next.c_str(), &file) != 0) return std::nullopt;
    if (name != ".." && at.is_open_to_all() && is_strangers(file)) {
      throw Error("{} belongs to another user, and anyone could have made it; choose another path",
                  next.string());
    }
    if (name != ".." && !S_ISLNK(file.st_mode)) {
      at = {next, file.st_mode, at.is_public && (file.st_mode & S_IXOTH) != 0};
      continue;
    }
    std::error_code error;
    const fs::path target =
        name == ".." ? at.path.parent_path() : at.path / fs::read_symlink(next, error);
    const auto reached = error || links_left == 0 ? std::nullopt : walk(target, links_left - 1);
    if (!reached) return std::nullopt;
    at = *reached;
  }
  return at;
}

}  // namespace

bool check_safe_path(const fs::path& path) {
  return walk(fs::absolute(path), kMaxLinks).has_value();
}

void check_safe_folder(const fs::path& folder) {
  if (const auto place = walk(fs::absolute(folder), kMaxLinks)) check_keeps_its_names(*place);
}

}  // namespace bellows::store
