#include "node/computation/own_program.hpp"

#include <fcntl.h>
#include <sys/stat.h>

namespace bellows::node {
namespace {

bool is_own_program(const struct stat& file) {
  struct stat own{};
  return stat(kOwnProgram, &own) == 0 && own.st_dev == file.st_dev && own.st_ino == file.st_ino;
}

}  // namespace

// main() may have closed that descriptor, or put something else there.
int open_own_program() {
  struct stat handed{};
  return fstat(kProgramDescriptor, &handed) == 0 && is_own_program(handed)
             ? fcntl(kProgramDescriptor, F_DUPFD_CLOEXEC, 0)
             : open(kOwnProgram, O_RDONLY | O_CLOEXEC);
}

bool is_own_program(const char* path) {
  struct stat file{};
  return stat(path, &file) == 0 && is_own_program(file);
}

}  // namespace bellows::node
