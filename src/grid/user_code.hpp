#pragma once

#include <cstddef>
#include <exception>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.hpp"

// The runtime's guards against what a program's own functions throw and say.

namespace bellows::grid {

/// `text` as one line that the history can hold: valid UTF-8, with no line breaks.
std::string one_line(std::string_view text);

/// Turns whatever `code` throws into an Error that begins with `where()`.
template <class Code, class Where>
auto run_user_code(const Code& code, const Where& where) {
  constexpr std::size_t kMaxMessageBytes = 1024;
  try {
    return code();
  } catch (const std::exception& error) {
    const std::string_view message = error.what();
    throw Error("{}: {}", where(), one_line(message.substr(0, kMaxMessageBytes)));
  } catch (...) {
    throw Error("{}: it threw something that is not a std::exception", where());
  }
}

/// What one kernel or one decision emits.
class Output {
 public:
  explicit Output(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  /// Splits `text` at line breaks. Throws Error beyond the limit.
  void emit(std::string_view text);

  std::vector<std::string> take() { return std::move(lines_); }

 private:
  std::vector<std::string> lines_;
  std::size_t bytes_ = 0;
  std::size_t max_bytes_;
};

}  // namespace bellows::grid
