#include "store/disk/folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/check.hpp"

namespace bellows::store {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOthersWrite = S_IWGRP | S_IWOTH;

bool is_anothers(const struct stat& file) {
  return file.st_uid != geteuid() && file.st_uid != 0;
}

bool lets_others_rename(const fs::path& folder) {
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) return errno != ENOENT;
  return is_anothers(status) ||
         ((status.st_mode & kOthersWrite) != 0 && (status.st_mode & S_ISVTX) == 0);
}

bool is_below_a_shared_folder(const fs::path& path) {
  fs::path above;
  for (const fs::path& name : path) {
    if (!above.empty() && lets_others_rename(above)) return true;
    above /= name;
  }
  return false;
}

}  // namespace

struct Folder::Pin {
  explicit Pin(const fs::path& path)
      : descriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    if (descriptor >= 0 && fstat(descriptor, &first_status) != 0) first_status.st_ino = 0;
  }
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;
  ~Pin() {
    if (descriptor >= 0) close(descriptor);
  }

  const int descriptor;
  struct stat first_status{};
};

Folder::Folder(const fs::path& path) : path_(fs::absolute(path)), way_(path_) {}

Folder Folder::pinned(const fs::path& path) {
  Folder folder(path);
  folder.pin_ = std::make_shared<const Pin>(path);
  if (folder.pin_->descriptor < 0)
    throw Error("cannot open {}: {}", path.string(), std::strerror(errno));
  // Not getpid(), which in a container may be another number than /proc knows.
  std::error_code why;
  const fs::path process = fs::read_symlink("/proc/self", why);
  if (why) throw Error("cannot read /proc/self: {}", why.message());
  folder.way_ = "/proc" / process / "fd" / std::to_string(folder.pin_->descriptor);
  return folder;
}

Folder Folder::guarded(const fs::path& path) {
  return can_be_swapped(path) ? pinned(path) : Folder(path);
}

void Folder::check_is_ours() const {
  if (!pin_) return;
  struct stat status{};
  if (fstat(pin_->descriptor, &status) != 0)
    throw Error("cannot examine {}: {}", path_.string(), std::strerror(errno));
  if (is_anothers(status) || (status.st_mode & kOthersWrite) != 0)
    throw Error("another user can write in {}", path_.string());
}

void Folder::pin_to(const Folder& other) const {
  BELLOWS_CHECK(pin_ && other.pin_);
  dup3(other.pin_->descriptor, pin_->descriptor, O_CLOEXEC);
}

void Folder::follow_new_mount() const {
  if (!pin_ || faccessat(pin_->descriptor, ".", F_OK, 0) == 0) return;
  const Pin now(path_);
  const struct stat& then = pin_->first_status;
  if (then.st_ino != 0 && now.first_status.st_ino == then.st_ino &&
      now.first_status.st_uid == then.st_uid) {
    dup3(now.descriptor, pin_->descriptor, O_CLOEXEC);
  }
}

bool can_be_swapped(const fs::path& path) {
  std::error_code unknown;
  return is_below_a_shared_folder(fs::absolute(path)) ||
         is_below_a_shared_folder(fs::weakly_canonical(path, unknown));
}

}  // namespace bellows::store
