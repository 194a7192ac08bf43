#pragma once

#include <cstddef>
#include <exception>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "grid/call.hpp"
#include "grid/float_mode.hpp"

// The runtime's guards against what a program's own functions throw and say.

namespace bellows::grid {

/// `text` as one line that the history can hold: valid UTF-8, with no line breaks.
std::string one_line(std::string_view text);

/// Every call of a program's own function goes through here, so that a crash or a hang in it can be
/// named. Turns whatever `code` throws into an Error that says which call it was.
template <class Code>
auto run_user_code(const Call& call, const Code& code, const char* failed = "failed") {
  constexpr std::size_t kMaxMessageBytes = 1024;
  const auto where = [&] { return describe(call, failed); };
  const InCall in_call(call);
  const FloatModeGuard float_mode;
  try {
    return code();
  } catch (const std::exception& error) {
    const std::string_view message = error.what();
    throw Error("{}: {}", where(), one_line(message.substr(0, kMaxMessageBytes)));
  } catch (...) {
    throw Error("{}: it threw something that is not a std::exception", where());
  }
}

/// All tiles' output of one superstep travels in one message, and so has a limit. A program that
/// passes it fails: no line is ever dropped. Each line counts for its text, and for what it takes
/// to carry it as an event.
inline constexpr std::size_t kMaxOutputBytes = std::size_t{24} << 20;
inline constexpr std::size_t kLineOverheadBytes = 32;
Error too_much_output(std::string_view who);

/// What one kernel or one decision emits.
class Output {
 public:
  /// Splits `text` at line breaks. Throws Error beyond the limit.
  void emit(std::string_view text);

  std::vector<std::string> take() { return std::move(lines_); }

 private:
  std::vector<std::string> lines_;
  std::size_t bytes_ = 0;
};

}  // namespace bellows::grid
