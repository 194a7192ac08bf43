// Preloaded into a job's program, this runs the shell in PRELUDE as the program starts. It stands
// for a main() that is slow, or that fails. It is linked to run before the fence is up, and even
// before the C library knows its environment. The calls are bare, so that the runtime sees none.

#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

namespace {

[[gnu::constructor]] void run_prelude(int /*argc*/, char** /*argv*/, char** environment) {
  environ = environment;
  const char* const script = std::getenv("PRELUDE");
  if (script == nullptr || std::getenv("BELLOWS_KEPT_INPUTS") == nullptr) return;
  const long shell = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0);
  if (shell == 0) {
    const std::array<const char*, 4> words{"sh", "-c", script, nullptr};
    const std::array<const char*, 2> variables{"PATH=/usr/bin:/bin", nullptr};
    syscall(SYS_execve, "/bin/sh", words.data(), variables.data());
    _exit(EXIT_FAILURE);
  }
  int status = 0;
  if (syscall(SYS_wait4, shell, &status, 0, nullptr) < 0 || status != 0) _exit(EXIT_FAILURE);
}

}  // namespace
