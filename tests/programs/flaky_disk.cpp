// Preloaded into a `bellows` command, and into nothing that it starts. FLAKY_DISK names a file.
// While that says "CALL HOW TEXT", each open or write of a path with TEXT in it does as HOW says:
// fail or hang. The file FLAKY_DISK.met is made when that first happens.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <sstream>
#include <string>

namespace {

[[gnu::constructor]] void spare_children() {
  unsetenv("LD_PRELOAD");
}

std::string fate(const std::string& call, const std::string& path) {
  const char* const control = std::getenv("FLAKY_DISK");
  if (control == nullptr) return "";
  const auto file = static_cast<int>(syscall(SYS_openat, AT_FDCWD, control, O_RDONLY));
  if (file < 0) return "";
  std::array<char, 256> line{};
  syscall(SYS_read, file, line.data(), line.size() - 1);
  close(file);
  std::string which;
  std::string how;
  std::string text;
  std::istringstream(line.data()) >> which >> how >> text;
  if (which != call || path.find(text) == std::string::npos) return "";
  mkdir((std::string(control) + ".met").c_str(), 0700);
  return how;
}

bool fails(const std::string& call, const std::string& path) {
  while (fate(call, path) == "hang") usleep(10'000);
  return fate(call, path) == "fail";
}

}  // namespace

extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = (flags & O_CREAT) != 0 ? va_arg(rest, int) : 0;
  va_end(rest);
  if (fails("open", path)) return errno = ESTALE, -1;
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

extern "C" ssize_t write(int descriptor, const void* from, size_t size) {
  std::array<char, 1024> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  if (readlink(link.c_str(), path.data(), path.size() - 1) > 0 && fails("write", path.data()))
    return errno = EDQUOT, -1;
  return syscall(SYS_write, descriptor, from, size);
}
