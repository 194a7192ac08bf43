#include "node/computation/wrapper.hpp"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/wrapper_marks.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using enum WrapperMarks::Kind;

/// No wrapper could name more, as of scratch files.
constexpr int kMostGuarded = 2000;

bool has_guarded_wrapper() {
  return std::getenv(kGuardRunVariable) != nullptr;
}

void turn_off_guard() {
  if (std::getenv(kGuardVariable) == nullptr) return;
  unsetenv(kGuardVariable);
  std::string others;
  std::istringstream preload(variable("LD_PRELOAD"));
  for (std::string one; std::getline(preload, one, ':');) {
    if (!is_wrappers_guard(one)) others += (others.empty() ? "" : ":") + one;
  }
  others.empty() ? unsetenv("LD_PRELOAD") : setenv("LD_PRELOAD", others.c_str(), 1);
}

/// Before all other constructors, since a binary that has a runtime of its own would abort in
/// those. It starts again without what was preloaded for its wrapper.
[[gnu::constructor(101)]] void settle_preload(int /*count*/, char** words) {
  Dl_info place{};
  const bool is_shared = dladdr(reinterpret_cast<void*>(settle_preload), &place) != 0 &&
                         std::strstr(place.dli_fname, kSharedRuntime) != nullptr;
  if (!is_shared || !is_left_to_guard()) turn_off_guard();
  const std::string preload = variable("LD_PRELOAD");
  const std::size_t ours = preload.find(kSharedRuntime);
  if (ours == std::string::npos) return;
  if (!is_shared) {
    if (!has_guarded_wrapper()) setenv(kPreloadVariable, preload.c_str(), 1);
    setenv("LD_PRELOAD", preload.substr(0, preload.find_last_of(": ", ours) + 1).c_str(), 1);
    syscall(SYS_execve, getauxval(AT_EXECFN), words, environ);
  } else if (const char* const id = std::getenv(kWrapperVariable); id != nullptr && *id == '\0') {
    setenv(kWrapperVariable, std::to_string(getpid()).c_str(), 1);
  }
}

/// Of a folder that may vanish meanwhile.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator at(folder, gone); !gone && at != end(at); at.increment(gone))
    entries.push_back(at->path());
  return entries;
}

/// The guard knows where the wrapper sends the program's output only once some node has run.
void append_to_real_file(int descriptor) {
  std::error_code closed;
  const std::string name = fs::read_symlink(path_of(descriptor), closed);
  const std::string draft = std::string("/memfd:") + kGuardsDraft;
  if (name.starts_with(draft)) {
    const std::string real = name.substr(draft.size(), name.rfind(" (deleted)") - draft.size());
    const long file = syscall(SYS_openat, AT_FDCWD, real.c_str(), O_WRONLY | O_APPEND);
    syscall(SYS_dup3, file, descriptor, 0);
    syscall(SYS_close, file);
  } else if (WrapperMarks(AT_FDCWD, name.c_str()).has(kStream)) {
    syscall(SYS_fcntl, descriptor, F_SETFL, syscall(SYS_fcntl, descriptor, F_GETFL) | O_APPEND);
  }
}

/// `descriptor` is a link in /proc.
void note_if_written(const fs::path& descriptor) {
  struct stat file{};
  if (lstat(descriptor.c_str(), &file) != 0 || (file.st_mode & (S_IRUSR | S_IWUSR)) != S_IWUSR ||
      stat(descriptor.c_str(), &file) != 0)
    return;
  if (S_ISFIFO(file.st_mode)) WrapperMarks::of_pipe(file.st_ino).add(kLive);
  if (!S_ISREG(file.st_mode) || file.st_nlink == 0) return;
  const WrapperMarks marks(AT_FDCWD, WrapperMarks::real_name(AT_FDCWD, descriptor.c_str()).data());
  std::ifstream facts(descriptor.parent_path().concat("info") / descriptor.filename());
  int flags = 0;
  for (std::string word; facts >> word;) {
    if (word == "flags:") facts >> std::oct >> flags;
  }
  if (!marks.has(kPrograms)) marks.add((flags & O_APPEND) != 0 ? kAddedTo : kStream);
}

}  // namespace

bool is_wrapper() {
  return variable(kWrapperVariable) == std::to_string(getpid());
}

bool is_left_to_guard() {
  return std::getenv(kGuardVariable) != nullptr &&
         std::getenv(kGuardForPythonVariable) != nullptr &&
         (dlsym(RTLD_DEFAULT, "Py_Initialize") == nullptr || WrapperMarks::of_run().has(kStarted));
}

bool is_wrappers_guard(std::string_view path) {
  return path.starts_with("/proc/") && path.ends_with("/fd/" + std::to_string(kGuardDescriptor));
}

void guard_from_wrapper(const std::string& name) {
  [[BELLOWS_OWN_DATA]] static std::atomic<int> guarded = 0;
  if (guarded >= kMostGuarded || !has_guarded_wrapper()) return;
  ++guarded;
  WrapperMarks(AT_FDCWD, target_of(name).c_str()).add(kPrograms);
}

void tell_wrapper_of_start() {
  if (!has_guarded_wrapper()) return;
  const std::string run = std::string(kGuardRunVariable) + '=' + variable(kGuardRunVariable);
  for (const fs::path& process : entries_of("/proc")) {
    const auto id = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 0));
    if (id == 0 || getsid(id) != getsid(0)) continue;
    std::ostringstream environment;
    environment << std::ifstream(process / "environ").rdbuf();
    if (environment.view().find(run) == std::string::npos) continue;
    for (const fs::path& descriptor : entries_of(process / "fd")) note_if_written(descriptor);
  }
  for (const fs::path& own : entries_of("/proc/self/fd"))
    append_to_real_file(std::stoi(own.filename()));
  WrapperMarks::of_run().add(kStarted, getpid());
}

void tell_wrapper_of_success() {
  if (has_guarded_wrapper()) WrapperMarks::of_run().add(kSucceeded);
}

void set_wrapper_free() {
  if (has_guarded_wrapper()) WrapperMarks::of_run().add(kFinished);
}

}  // namespace bellows::node
