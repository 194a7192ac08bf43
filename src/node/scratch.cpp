#include "node/scratch.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "base/check.hpp"
#include "node/machine.hpp"
#include "store/disk/safe_path.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

// A folder younger than this may be one whose maker has yet to lock it.
constexpr std::time_t kYoungSeconds = 60;

// For one file. A busy disk can take seconds, but a drain must still fit in a leaver's two minutes.
constexpr Seconds kPatience = 20;

int open_folder(const fs::path& path) {
  return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
}

void remove_if_abandoned(const fs::path& path) {
  const int folder = open_folder(path);
  if (folder < 0) return;
  struct stat status{};
  if (fstat(folder, &status) == 0 && status.st_uid == geteuid() &&
      std::time(nullptr) - status.st_mtime > kYoungSeconds &&
      flock(folder, LOCK_EX | LOCK_NB) == 0) {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  }
  close(folder);
}

}  // namespace

ScratchFolder::ScratchFolder(const fs::path& parent)
    : calls_("the scratch folder " + parent.string(), kPatience) {
  // Locks may not reach across machines, so each machine looks only at its own folders.
  const std::string prefix = fmt::format("bellows-scratch-{}.", host_name());
  std::error_code error;
  fs::create_directories(parent, error);
  store::check_safe_folder(parent);  // From here on, the folder is used by name.
  for (fs::directory_iterator at(parent, error), end; !error && at != end; at.increment(error)) {
    if (at->path().filename().string().starts_with(prefix)) remove_if_abandoned(at->path());
  }
  std::string name = parent / (prefix + "XXXXXX");
  if (mkdtemp(name.data()) == nullptr) {
    throw Error("cannot make a folder in {}: {}; choose another --scratch", parent.string(),
                std::strerror(errno));
  }
  path_ = name;
  lock_ = open_folder(path_);
  flock(lock_, LOCK_EX);
}

ScratchFolder::~ScratchFolder() {
  remove();
  close(lock_);
}

void ScratchFolder::remove() const try {
  calls_([path = path_] { fs::remove_all(path); });
} catch (const std::exception&) {
  return;  // The next node to start on this machine tries again.
}

}  // namespace bellows::node
