// Preloaded, it exchanges the folders $SWAP and $SWAP_WITH just as the process starts a node's
// program. That is the moment that a colleague would try for.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

extern "C" int execve(const char* path, char* const* argv, char* const* envp) noexcept {
  std::vector<char*> rest;
  std::string preloads = "LD_PRELOAD=";  // Without this library.
  for (; *envp != nullptr; ++envp) {
    if (!std::string_view(*envp).starts_with("LD_PRELOAD=")) {
      rest.push_back(*envp);
    } else if (const char* const others = std::strchr(*envp, ':')) {
      rest.push_back(preloads.append(others + 1).data());
    }
  }
  rest.push_back(nullptr);
  renameat2(AT_FDCWD, std::getenv("SWAP"), AT_FDCWD, std::getenv("SWAP_WITH"), RENAME_EXCHANGE);
  return static_cast<int>(syscall(SYS_execve, path, argv, rest.data()));
}
