#pragma once

#include <linux/seccomp.h>

#include <array>
#include <climits>
#include <optional>
#include <span>
#include <string_view>

#include "node/computation/call_filter.hpp"

namespace bellows::node {

/// A system call that names a file, and which of its arguments mean what.
struct FileSyscall {
  static constexpr int kNone = -1;

  int number;
  call_filter::Call::Kind kind;
  int folder;
  int path;
  int flags = kNone;
};
std::span<const FileSyscall> file_syscalls();

/// One of those, which a thread of this process is waiting to make. It is read with no heap and no
/// lock.
class HeldCall {
 public:
  /// Once, before the first. Gives false if calls cannot be read here.
  static bool prepare();

  explicit HeldCall(const seccomp_data& call);

  /// Absolute. It is empty if the call names no file, or is the dynamic loader's.
  std::string_view path() const { return path_.data(); }

  call_filter::Call::Kind kind{};
  unsigned flags = 0;
  std::optional<struct stat> status;

 private:
  bool read_path(int folder, std::optional<std::uint64_t> address);

  std::array<char, PATH_MAX> path_{};
};

}  // namespace bellows::node
