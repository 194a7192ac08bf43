#include "base/owners.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace bellows {

namespace fs = std::filesystem;

bool is_colleagues(const fs::path& folder) {
  struct stat status{};
  return stat(folder.c_str(), &status) == 0 && status.st_uid != 0 && status.st_uid != geteuid();
}

std::error_code keep_to_owner(const fs::path& folder) {
  std::error_code why;
  const fs::perms before = fs::status(folder, why).permissions();
  if (!why) fs::permissions(folder, fs::perms::owner_all | (before & fs::perms::set_gid), why);
  return why;
}

OpenFile open_secret(const fs::path& job, const fs::path& file) {
  OpenFile opened(std::fopen(file.c_str(), "re"), std::fclose);
  if (!opened) return opened;
  struct stat folder{};
  struct stat secret{};
  const bool is_known =
      stat(job.c_str(), &folder) == 0 && fstat(fileno(opened.get()), &secret) == 0;
  if (is_known && !S_ISCHR(secret.st_mode) &&
      (secret.st_uid == folder.st_uid || !is_colleagues(job)))
    return opened;
  const int why = is_known ? EACCES : errno;
  opened.reset();
  errno = why;
  return opened;
}

}  // namespace bellows
