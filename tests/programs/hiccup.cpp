// Preloaded into a node. HICCUP is "open", "pread" or "access", and that call fails with the error
// whose number is HICCUP_ERROR. It does so for the first two tries at a file named *.part that come
// while HDF5 is reading a dataset, or else for try number HICCUP_TRY at the file "deck" (0: for
// all). With HICCUP_ECHO, the next question of another kind gets the same error, and if that is
// "always", so does every stat() of the deck.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>
#include <utility>

namespace {

thread_local bool is_reading = false;
thread_local bool has_failed = false;
std::atomic<int> tries = 0;

bool fails(std::string_view call, std::string_view path) {
  if (call != std::getenv("HICCUP")) return false;
  if (const char* const nth = std::getenv("HICCUP_TRY"))
    return path == "deck" && (std::atoi(nth) == 0 || ++tries == std::atoi(nth));
  return is_reading && path.ends_with(".part") && ++tries <= 2;
}

bool is_borne_out() {
  return std::exchange(has_failed, false) && std::getenv("HICCUP_ECHO") != nullptr;
}

std::string path_of(int descriptor) {
  std::array<char, 1024> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  return readlink(link.c_str(), path.data(), path.size() - 1) > 0 ? path.data() : "";
}

int failure() {
  errno = std::atoi(std::getenv("HICCUP_ERROR"));
  return -1;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int H5Dread(std::int64_t data, std::int64_t type, std::int64_t in_memory,
                       std::int64_t in_file, std::int64_t options, void* to) {
  is_reading = true;
  const int outcome = reinterpret_cast<decltype(&H5Dread)>(dlsym(RTLD_NEXT, "H5Dread"))(
      data, type, in_memory, in_file, options, to);
  is_reading = false;
  return outcome;
}

extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = (flags & O_CREAT) != 0 ? va_arg(rest, int) : 0;
  va_end(rest);
  has_failed = fails("open", path);
  if (has_failed) return failure();
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

extern "C" ssize_t pread(int descriptor, void* to, size_t bytes, off_t from) {
  if (fails("pread", path_of(descriptor))) return failure();
  return syscall(SYS_pread64, descriptor, to, bytes, from);
}

extern "C" int faccessat(int folder, const char* path, int rights, int flags) {
  if (is_borne_out()) return failure();
  return static_cast<int>(syscall(SYS_faccessat2, folder, path, rights, flags));
}

extern "C" int failing_stat(const char* path, void* to) __asm__("stat");
extern "C" int failing_stat(const char* path, void* to) {
  const char* const echo = std::getenv("HICCUP_ECHO");
  if (echo != nullptr && echo == std::string_view("always") &&
      std::string_view(path).ends_with("/deck"))
    return failure();
  return static_cast<int>(syscall(SYS_newfstatat, AT_FDCWD, path, to, 0));
}

extern "C" int statx(int folder, const char* path, int flags, unsigned mask, void* to) {
  if (is_borne_out()) return failure();
  return static_cast<int>(syscall(SYS_statx, folder, path, flags, mask, to));
}

extern "C" int access(const char* path, int rights) {
  if (fails("access", path)) return failure();
  return static_cast<int>(syscall(SYS_faccessat, AT_FDCWD, path, rights));
}

extern "C" [[gnu::alias("open")]] int open64(const char* path, int flags, ...);
extern "C" [[gnu::alias("pread")]] ssize_t pread64(int descriptor, void* to, size_t bytes,
                                                   off_t from);
