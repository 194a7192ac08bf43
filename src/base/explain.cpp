#include "base/explain.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <new>
#include <optional>
#include <string_view>

namespace bellows {
namespace {

std::terminate_handler earlier_terminate = nullptr;

/// As `ulimit` prints it.
std::string limit_of(int resource, rlim_t unit = 1) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? "unlimited" : std::to_string(limit.rlim_cur / unit);
}

// By their words, since each library has its own category of error codes.
std::optional<std::string> explain_shortage(const std::exception& error) {
  const std::string_view what = error.what();
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr)
    return fmt::format("out of memory ({}); `ulimit -v` is {}", what, limit_of(RLIMIT_AS, 1024));
  if (what == std::strerror(EAGAIN)) {  // All that std::thread says.
    return fmt::format(
        "cannot start another thread; each takes `ulimit -s` ({}) out of `ulimit -v` ({}), and "
        "counts against `ulimit -u` ({}) and a control group's pids.max",
        limit_of(RLIMIT_STACK, 1024), limit_of(RLIMIT_AS, 1024), limit_of(RLIMIT_NPROC));
  }
  if (what.ends_with(std::strerror(EMFILE)))
    return fmt::format("{}; raise `ulimit -n`, which is {}", what, limit_of(RLIMIT_NOFILE));
  return std::nullopt;
}

void on_terminate() {
  try {
    if (const auto thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::exception& error) {
    if (const auto line = explain_shortage(error)) {
      std::fputs(("bellows: " + *line + "\n").c_str(), stderr);
      std::_Exit(EXIT_FAILURE);
    }
  } catch (...) {  // NOLINT(bugprone-empty-catch): the earlier handler says what it was.
  }
  earlier_terminate();
}

}  // namespace

std::string message_for(const std::exception& error) {
  std::error_code lost;
  const bool is_of_files =
      dynamic_cast<const std::filesystem::filesystem_error*>(&error) != nullptr;
  if (is_of_files && std::filesystem::current_path(lost).empty())
    return fmt::format("cannot find the current folder: {}; change to another", lost.message());
  return explain_shortage(error).value_or(error.what());
}

void explain_uncaught_shortages() {
  if (earlier_terminate == nullptr) earlier_terminate = std::set_terminate(on_terminate);
}

}  // namespace bellows
