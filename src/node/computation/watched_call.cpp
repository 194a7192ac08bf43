#include "node/computation/watched_call.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace bellows::node {
namespace {

/// Pipes, sockets and devices have errors of their own, and a program may count on EINTR there.
bool is_stream(const Subject& file) {
  struct stat status{};
  return fstatat(file.folder, file.place, &status, AT_EMPTY_PATH) == 0 &&
         !S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode);
}

/// It asks the server, since a cache may remember a file that has truly gone. A folder that has
/// been removed is still found as ".", but has no links.
bool is_there(const Subject& file) {
  struct statx status{};
  return statx(file.folder, file.place, AT_STATX_FORCE_SYNC, STATX_NLINK, &status) == 0 &&
         status.stx_nlink > 0;
}

bool is_fault(int error, const Subject& file) {
  const Inside inside;
  if (!may_be_true(error, file)) return !is_stream(file);
  if (error == ENOENT) return is_there(file) && !is_stream(file);
  // A denial that the file's rights do not bear out.
  return error == EACCES && !file.wants_more && faccessat(file.folder, file.place, R_OK, 0) == 0;
}

}  // namespace

bool may_be_true(int error, const Subject& file) {
  constexpr std::array kOfCalls{EBADF, EFAULT, EINVAL, EISDIR, ESPIPE};
  constexpr std::array kOfNames{ENOENT, ENOTDIR, ELOOP, ENAMETOOLONG, EACCES};
  constexpr std::array kOfWrites{EPERM, EROFS, ETXTBSY, EEXIST, ENOSPC, EDQUOT, EOPNOTSUPP};
  const auto is_among = [&](const auto& errors) { return std::ranges::count(errors, error) > 0; };
  return is_among(kOfCalls) || (file.path != nullptr && is_among(kOfNames)) ||
         (file.wants_more && is_among(kOfWrites));
}

bool calls_for_retry(int error, const Subject& file, bool may_retry) {
  Inputs* const inputs = Inputs::of_process();
  if (inputs == nullptr) return false;
  if (is_fault(error, file)) {
    // The file may have been made just now.
    if (may_retry && (error == EINTR || (error == ENOENT && file.path != nullptr))) return true;
    inputs->could_not_read(file.folder, file.path != nullptr ? file.path : "", error);
  } else if (error == EACCES && !file.wants_more && file.path != nullptr) {
    inputs->could_not_reach(file.folder, file.path, error);
  }
  return false;
}

}  // namespace bellows::node
