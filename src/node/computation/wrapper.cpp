#include "node/computation/wrapper.hpp"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <sstream>
#include <string>

#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/wrapper_marks.hpp"

namespace bellows::node {
namespace {

/// No wrapper could name more, as of scratch files.
constexpr int kMostGuarded = 2000;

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
  turn_off_guard();
  const char* const preload = std::getenv("LD_PRELOAD");
  const char* const ours = preload == nullptr ? nullptr : std::strstr(preload, kSharedRuntime);
  Dl_info place{};
  if (ours == nullptr || dladdr(reinterpret_cast<void*>(settle_preload), &place) == 0) return;
  if (std::strstr(place.dli_fname, kSharedRuntime) == nullptr) {
    const std::string before(preload, ours);
    setenv(kPreloadVariable, preload, 1);
    setenv("LD_PRELOAD", before.substr(0, before.find_last_of(": ") + 1).c_str(), 1);
    syscall(SYS_execve, getauxval(AT_EXECFN), words, environ);
  } else if (const char* const id = std::getenv(kWrapperVariable); id != nullptr && *id == '\0') {
    setenv(kWrapperVariable, std::to_string(getpid()).c_str(), 1);
  }
}

/// Empty if no wrapper can have started this process.
std::string marks_folder() {
  const std::string run = variable(kGuardRunVariable);
  return run.substr(0, run.rfind('/'));
}

}  // namespace

bool is_wrapper() {
  return variable(kWrapperVariable) == std::to_string(getpid());
}

bool is_wrappers_guard(std::string_view path) {
  return path.starts_with("/proc/") && path.ends_with("/fd/" + std::to_string(kGuardDescriptor));
}

void guard_from_wrapper(const std::string& marks, const std::string& name) {
  [[BELLOWS_OWN_DATA]] static std::atomic<int> guarded = 0;
  if (guarded >= kMostGuarded || std::getenv(kGuardHomeVariable) == nullptr) return;
  ++guarded;
  WrapperMarks(marks.c_str(), AT_FDCWD, target_of(name).c_str()).add(WrapperMarks::Kind::kPrograms);
}

void guard_working_folder() {
  if (const std::string marks = marks_folder(); !marks.empty())
    WrapperMarks(marks.c_str(), AT_FDCWD, WrapperMarks::real_name(AT_FDCWD, ".").data())
        .add(WrapperMarks::Kind::kWorkedIn);
}

void set_wrapper_free() {
  if (const std::string marks = marks_folder(); !marks.empty())
    WrapperMarks::of_run(marks.c_str()).add(WrapperMarks::Kind::kFinisher);
}

bool is_wrapper_free() {
  const std::string marks = marks_folder();
  return !marks.empty() && WrapperMarks::of_run(marks.c_str()).has(WrapperMarks::Kind::kFinisher);
}

}  // namespace bellows::node
