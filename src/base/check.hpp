#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace bellows {

/// Something outside the runtime went wrong: bad input, a full disk, a damaged file. The message is
/// one line, fit to show to the user.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

/// A file was read, and is not what was written. Unlike a disk's failure, that does not pass.
class Damage : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace bellows

/// Asserts an invariant, in release builds too: a dead node costs time, a wrong one the answer.
#define BELLOWS_CHECK(condition) \
  ((condition) ? void() : ::bellows::broken_invariant(#condition, __FILE__, __LINE__))
