#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cinttypes>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

// What the runtime shares with the library that guards a job's files from its wrapper: see
// cli/guard/main.cpp. That may need nothing but the C library, and stands in for parts of it.
namespace bellows::node {

inline constexpr int kGuardDescriptor = 46;
/// The folder of the marks. The guard does nothing without it.
inline constexpr const char* kGuardVariable = "BELLOWS_GUARD";
/// A file that appears when the job has finished. The guard then ends for the run that did it.
inline constexpr const char* kGuardUntilVariable = "BELLOWS_GUARD_UNTIL";
inline constexpr const char* kGuardAtCreate = "/";  ///< For that, while there is nothing to guard.
/// A name for this one run of the wrapper, as if of a file in the folder of the marks.
inline constexpr const char* kGuardRunVariable = "BELLOWS_GUARD_RUN";
/// The job's working folder, with whose files the marks move.
inline constexpr const char* kGuardHomeVariable = "BELLOWS_GUARD_HOME";

/// What JOB notes of one name. Its calls are bare.
class WrapperMarks {
 public:
  /// One with a capital holds only for this run of the wrapper.
  enum class Kind : char {
    kPrograms = 'p',  ///< The program has written it.
    kWrappers = 'w',
    kCleared = 'c',    ///< The wrapper has seemed to remove it.
    kResult = 'r',     ///< The run that finished the job has since put it there.
    kWorkedIn = 'i',   ///< The program has had it as its working folder.
    kByMkdir = 'm',    ///< The command `mkdir` has made it.
    kOwnFolder = 'O',  ///< No other run has made a folder of that name.
    kFinisher = 'F',   ///< Of the run itself: its program has finished the job.
  };

  static WrapperMarks of_run(const char* marks) { return {marks, AT_FDCWD, "/"}; }

  /// `path` is relative to the descriptor `folder`. A last link is not followed.
  WrapperMarks(const char* marks, int folder, const char* path) : marks_(marks) {
    Text around = text("%s", path);
    for (std::size_t end = std::strlen(around.data()); end > 1 && around[end - 1] == '/';)
      around[--end] = '\0';
    char* const slash = std::strrchr(around.data(), '/');
    const Text leaf = text("%s", slash != nullptr ? slash + 1 : around.data());
    if (slash != nullptr) slash[1] = '\0';
    const Text name = text(
        "%s/%s", real_name(folder, slash != nullptr ? around.data() : ".").data(), leaf.data());
    const char* const home = std::getenv(kGuardHomeVariable);
    const char* rest = name.data();
    if (home != nullptr && std::strstr(rest, home) == rest) rest += std::strlen(home);
    hash_ += rest == name.data() ? 0 : 1;
    for (; *rest != '\0'; ++rest) hash_ = (hash_ ^ static_cast<unsigned char>(*rest)) * kFnvPrime;
  }

  bool has(Kind kind) const {
    return syscall(SYS_faccessat, AT_FDCWD, file(kind).data(), F_OK) == 0;
  }
  bool has_since(Kind kind, const timespec& time) const {
    struct stat mark{};
    if (syscall(SYS_newfstatat, AT_FDCWD, file(kind).data(), &mark, 0) != 0) return false;
    return mark.st_mtim.tv_sec != time.tv_sec ? mark.st_mtim.tv_sec > time.tv_sec
                                              : mark.st_mtim.tv_nsec >= time.tv_nsec;
  }
  void drop(Kind kind) const { syscall(SYS_unlinkat, AT_FDCWD, file(kind).data(), 0); }
  void add(Kind kind) const {
    syscall(SYS_mkdirat, AT_FDCWD, marks_, 0755);
    syscall(SYS_close, syscall(SYS_openat, AT_FDCWD, file(kind).data(), O_CREAT | O_CLOEXEC, 0644));
  }

  using Text = std::array<char, PATH_MAX>;

  template <class... Values>
  static Text text(const char* format, Values... values) {
    Text made{};
    if (std::snprintf(made.data(), made.size(), format, values...) < 0) made = {};
    return made;
  }

  /// With all links followed. Empty if there is no such file.
  static Text real_name(int folder, const char* path) {
    const long file = syscall(SYS_openat, folder, path, O_PATH | O_CLOEXEC);
    Text name{};
    syscall(SYS_readlinkat, AT_FDCWD, text("/proc/self/fd/%ld", file).data(), name.data(),
            name.size() - 1);
    syscall(SYS_close, file);
    return name;
  }

 private:
  static constexpr std::uint64_t kFnvPrime = 0x100000001b3;

  Text file(Kind kind) const {
    const char letter = static_cast<char>(kind);
    const char* const run = letter < 'a' ? std::getenv(kGuardRunVariable) : nullptr;
    return run != nullptr ? text("%s-%016" PRIx64 ".%c", run, hash_, letter)
                          : text("%s/%016" PRIx64 ".%c", marks_, hash_, letter);
  }

  const char* marks_;
  std::uint64_t hash_ = 0xcbf29ce484222325;
};

}  // namespace bellows::node
