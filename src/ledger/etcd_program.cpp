#include "ledger/etcd_program.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>
#include <regex>

namespace bellows::ledger {
namespace {

constexpr int kVersionPatienceMilliseconds = 30'000;

/// What the program first writes to its standard output. It is then killed.
std::string first_output_of(std::string program, std::string argument) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return "";
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  const std::array<char*, 3> words{program.data(), argument.data(), nullptr};
  const std::array<char*, 1> environment{nullptr};
  pid_t child = 0;
  const int error =
      posix_spawn(&child, words[0], &actions, nullptr, words.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  std::array<char, 256> text{};
  ssize_t size = 0;
  if (error == 0) {
    pollfd output{.fd = ends[0], .events = POLLIN};
    if (poll(&output, 1, kVersionPatienceMilliseconds) > 0)
      size = std::max<ssize_t>(0, read(ends[0], text.data(), text.size()));
    kill(child, SIGKILL);
    while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  }
  close(ends[0]);
  return {text.data(), static_cast<std::size_t>(size)};
}

std::string text_at(const nlohmann::json& entry, const char* key) {
  const auto found = entry.find(key);
  return found != entry.end() && found->is_string() ? found->get<std::string>() : "";
}

/// Libraries within etcd write their own entries, with a date near the start.
bool is_dated(const std::string& line) {
  constexpr std::size_t kStart = 32;
  static const std::regex kDate(R"(\d{4}[-/]\d\d[-/]\d\d)");
  return std::regex_search(line.substr(0, kStart), kDate);
}

}  // namespace

std::optional<EtcdVersion> version_of(const std::string& program) {
  static const std::regex kVersion(R"((\d{1,4})\.(\d{1,4})\.(\d{1,4}))");
  const std::string text = first_output_of(program, "--version");
  std::smatch numbers;
  if (!std::regex_search(text, numbers, kVersion)) return std::nullopt;
  return EtcdVersion{std::stoi(numbers[1]), std::stoi(numbers[2]), std::stoi(numbers[3])};
}

// A Go program gives the cause first, and then its help or a backtrace. So the cause is the first
// line that is a fatal entry of the log, or no entry at all.
std::optional<EtcdFailure> failure_in(std::istream& output) {
  std::optional<EtcdFailure> failure;
  std::optional<EtcdFailure> last_error;
  for (std::string line; std::getline(output, line);) {
    if (failure) {
      failure->is_crash =
          failure->is_crash || line.starts_with("goroutine ") || line == "runtime stack:";
    } else if (const auto entry = nlohmann::json::parse(line, nullptr, false); entry.is_object()) {
      const std::string level = text_at(entry, "level");
      const std::string error = text_at(entry, "error");
      const EtcdFailure said{text_at(entry, "msg") + (error.empty() ? "" : ": " + error)};
      if (level == "fatal" || level == "panic") failure = said;
      if (level == "error") last_error = said;
    } else if (!line.empty() && !is_dated(line)) {
      failure = EtcdFailure{line};
    }
  }
  return failure ? failure : last_error;
}

}  // namespace bellows::ledger
