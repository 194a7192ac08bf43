#include "cli/os/heirloom.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/check.hpp"
#include "node/computation/own_program.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kFolderNumber = 47;
constexpr int kCopyNumber = 48;
constexpr int kProgramNumber = node::kProgramDescriptor;
static_assert(kProgramNumber > kCopyNumber);

}  // namespace

Heirloom::Heirloom(int opened, int number, const fs::path& path) : number_(number) {
  const int moved = opened < 0 ? -1 : fcntl(opened, F_DUPFD_CLOEXEC, kProgramNumber + 1);
  const int error = errno;
  if (opened >= 0) close(opened);
  if (moved < 0) throw Error("cannot open {}: {}", path.string(), std::strerror(error));
  descriptor_.reset(new int(moved), [](const int* descriptor) {
    close(*descriptor);
    delete descriptor;
  });
}

Heirloom Heirloom::folder(const fs::path& path) {
  return {open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), kFolderNumber, path};
}

Heirloom Heirloom::program(const fs::path& path) {
  return {open(path.c_str(), O_RDONLY | O_CLOEXEC), kProgramNumber, path};
}

Heirloom Heirloom::homeless_copy(const fs::path& program) {
  constexpr std::size_t kPieceBytes = 16 << 20;
  // The kernel puts "/memfd:" before this, so even a path with ".." from there leads nowhere.
  const std::string name = "job/" + program.filename().string().substr(0, 200);
  const Heirloom original(open(program.c_str(), O_RDONLY | O_CLOEXEC), kCopyNumber, program);
  const Heirloom copy(memfd_create(name.c_str(), MFD_CLOEXEC), kCopyNumber, program);
  while (const ssize_t sent =
             sendfile(copy.descriptor(), original.descriptor(), nullptr, kPieceBytes)) {
    if (sent < 0 && errno != EINTR)
      throw Error("cannot read {} into memory: {}", program.string(), std::strerror(errno));
  }
  // Some kernels run no file that is open for writing.
  const std::string written = fmt::format("/proc/self/fd/{}", copy.descriptor());
  return {open(written.c_str(), O_RDONLY | O_CLOEXEC), kCopyNumber, program};
}

fs::path Heirloom::way() const {
  return fmt::format("/proc/self/fd/{}", number_);
}

}  // namespace bellows::cli
