#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cinttypes>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

// What the runtime shares with the library that guards a job's files from its wrapper: see
// cli/guard/rules.hpp. That may need nothing but the C library, and stands in for parts of it.
namespace bellows::node {

inline constexpr int kGuardDescriptor = 46;
/// Why the wrapper is run: a WrapperRole. The guard does nothing without it.
inline constexpr const char* kGuardVariable = "BELLOWS_GUARD";
inline constexpr const char* kGuardMarksVariable = "BELLOWS_GUARD_MARKS";  ///< Their folder.
/// A name for this one run of the wrapper.
inline constexpr const char* kGuardRunVariable = "BELLOWS_GUARD_RUN";
/// Set if the wrapper has the runtime preloaded too, for the sake of the Python that it starts.
inline constexpr const char* kGuardForPythonVariable = "BELLOWS_GUARD_FOR_PYTHON";
/// The job's working folder, with whose files the marks move.
inline constexpr const char* kGuardHomeVariable = "BELLOWS_GUARD_HOME";

/// Begins the name of a file in memory that stands in for the file named by the rest.
inline constexpr const char* kGuardsDraft = "draft of ";

enum class WrapperRole : char { kCreate = 'c', kAmend = 'a', kUpgrade = 'u', kNode = 'n' };

/// What JOB notes of one name. Its calls are bare.
class WrapperMarks {
 public:
  /// One with a capital holds only for this run of the wrapper.
  enum class Kind : char {
    kPrograms = 'p',  ///< The program has written it.
    kWrappers = 'w',  ///< Some run has made it.
    kCleared = 'c',   ///< Some run has seemed to remove it.
    kStream = 's',    ///< A wrapper holds it open while the program runs, as by `> run.log`.
    kAddedTo = 'a',   ///< Likewise, as by `>> run.log`.
    kMade = 'M',
    kPrivate = 'V',    ///< No earlier run has made one of that name.
    kScratch = 'T',    ///< A command has made it for itself, by mkstemp().
    kPretended = 'X',  ///< The run believes that it has removed it, or begun it anew.
    kLive = 'L',       ///< A pipe that is written while the program runs.
    // Those of the run itself.
    kBegun = 'B',      ///< With the id of its first process.
    kStarted = 'R',    ///< With the id of the program, which has come to run().
    kSucceeded = 'Z',  ///< run() has given 0.
    kFinished = 'F',   ///< The program has finished the job, and run its closing code in earnest.
  };

  static WrapperMarks of_run() { return {}; }
  static WrapperMarks of_pipe(ino_t inode) {
    WrapperMarks marks;
    marks.hash_ = inode;
    return marks;
  }

  /// `path` is relative to the descriptor `folder`. A last link is not followed.
  WrapperMarks(int folder, const char* path) {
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
    hash_ = mixed(hash_, rest);
  }

  bool has(Kind kind) const {
    return syscall(SYS_faccessat, AT_FDCWD, file(kind).data(), F_OK) == 0;
  }
  void drop(Kind kind) const { syscall(SYS_unlinkat, AT_FDCWD, file(kind).data(), 0); }
  void add(Kind kind, pid_t process = 0) const {
    syscall(SYS_mkdirat, AT_FDCWD, marks_, 0755);
    const long mark =
        syscall(SYS_openat, AT_FDCWD, file(kind).data(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
    const Text id = text("%d", process);
    if (process != 0) syscall(SYS_write, mark, id.data(), std::strlen(id.data()));
    syscall(SYS_close, mark);
  }
  /// 0 without that mark.
  pid_t process(Kind kind) const {
    const long mark = syscall(SYS_openat, AT_FDCWD, file(kind).data(), O_RDONLY | O_CLOEXEC);
    Text id{};
    syscall(SYS_read, mark, id.data(), id.size() - 1);
    syscall(SYS_close, mark);
    return static_cast<pid_t>(std::strtol(id.data(), nullptr, 0));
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

  WrapperMarks() = default;

  static std::uint64_t mixed(std::uint64_t hash, const char* more) {
    for (; more != nullptr && *more != '\0'; ++more)
      hash = (hash ^ static_cast<unsigned char>(*more)) * kFnvPrime;
    return hash;
  }

  Text file(Kind kind) const {
    if (marks_ == nullptr) return {};
    const char letter = static_cast<char>(kind);
    const char* const run = letter < 'a' ? std::getenv(kGuardRunVariable) : nullptr;
    return text("%s/%016" PRIx64 ".%c", marks_, mixed(hash_, run), letter);
  }

  const char* marks_ = std::getenv(kGuardMarksVariable);
  std::uint64_t hash_ = 0xcbf29ce484222325;
};

}  // namespace bellows::node
