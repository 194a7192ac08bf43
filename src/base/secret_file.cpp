#include "base/secret_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace bellows {

OpenFile open_secret(const std::filesystem::path& job, const std::filesystem::path& file) {
  OpenFile opened(std::fopen(file.c_str(), "re"), std::fclose);
  struct stat folder{};
  struct stat secret{};
  if (!opened ||
      (stat(job.c_str(), &folder) == 0 && fstat(fileno(opened.get()), &secret) == 0 &&
       (secret.st_uid == folder.st_uid || folder.st_uid == geteuid() || folder.st_uid == 0)))
    return opened;
  opened.reset();
  errno = EACCES;
  return opened;
}

}  // namespace bellows
