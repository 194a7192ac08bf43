#include "node/computation/inherited.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/own_data.hpp"

namespace bellows::node::inherited {
namespace {

/// Beyond the first, no shell or launcher leaves any.
constexpr int kDescriptorsToTry = 1024;
constexpr std::size_t kMost = 32;

using File = std::pair<dev_t, ino_t>;

struct State {
  bool is_noted = false;
  std::size_t count = 0;
  std::array<int, kMost> descriptors{};
  std::array<File, kMost> files{};
};
[[BELLOWS_OWN_DATA]] constinit State state;

/// Nothing for a pipe, a device or a file that has no name. No library may be ready for a call yet.
std::optional<File> file_of(int descriptor) {
  struct stat file{};
  if (syscall(SYS_fstat, descriptor, &file) != 0 || !S_ISREG(file.st_mode) || file.st_nlink == 0)
    return std::nullopt;
  return File{file.st_dev, file.st_ino};
}

}  // namespace

void note_descriptors() {
  if (std::exchange(state.is_noted, true)) return;
  for (int one = STDERR_FILENO + 1; one < kDescriptorsToTry && state.count < kMost; ++one) {
    // One that closes on exec was opened by this process, as by an interpreter.
    if (syscall(SYS_fcntl, one, F_GETFD) != 0) continue;
    const std::optional<File> file = file_of(one);
    if (!file || (syscall(SYS_fcntl, one, F_GETFL) & O_ACCMODE) == O_RDONLY ||
        file == file_of(STDOUT_FILENO) || file == file_of(STDERR_FILENO))
      continue;
    state.descriptors[state.count] = one;
    state.files[state.count++] = *file;
  }
}

std::span<const int> descriptors() {
  return {state.descriptors.data(), state.count};
}

bool is_reached_by(int descriptor) {
  if (state.count == 0) return false;
  const std::optional<File> file = file_of(descriptor);
  return file && std::ranges::count(std::span(state.files.data(), state.count), *file) > 0;
}

}  // namespace bellows::node::inherited
