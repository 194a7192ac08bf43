// Preloaded into a node, this spoils its reads or writes of checkpoints' parts. SICK_MOUNT names a
// file. While that exists, it says how: flip, eio or hang for reads, and stale or stuck for writes.
// With `metrics`, it is the folder of the node's metrics that hangs.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <string>

namespace {

std::string sickness() {
  static const char* const control = std::getenv("SICK_MOUNT");
  if (control == nullptr) return "";
  const auto file = static_cast<int>(syscall(SYS_openat, AT_FDCWD, control, O_RDONLY));
  if (file < 0) return "";
  std::array<char, 16> word{};
  syscall(SYS_read, file, word.data(), word.size() - 1);
  close(file);
  return word.data();
}

std::string sickness(int descriptor) {
  std::array<char, 1024> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  if (readlink(link.c_str(), path.data(), path.size() - 1) < 0) return "";
  return std::string(path.data()).find("/part-") == std::string::npos ? "" : sickness();
}

}  // namespace

extern "C" int rename(const char* from, const char* to) noexcept {
  while (std::string(to).ends_with(".prom") && sickness() == "metrics") sleep(1);
  return static_cast<int>(syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to));
}

extern "C" ssize_t pread(int descriptor, void* to, size_t size, off_t offset) {
  while (sickness(descriptor) == "hang") sleep(1);
  const std::string how = sickness(descriptor);
  if (how == "eio") return errno = EIO, -1;
  const ssize_t got = syscall(SYS_pread64, descriptor, to, size, offset);
  if (how == "flip" && got > 100) static_cast<char*>(to)[100] ^= 1;
  return got;
}

extern "C" int fsync(int descriptor) {
  while (sickness(descriptor) == "stuck") sleep(1);
  if (sickness(descriptor) == "stale") return errno = ESTALE, -1;
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
