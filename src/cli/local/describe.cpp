#include "cli/local/describe.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <optional>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/types.hpp"
#include "cli/os/process.hpp"
#include "node/entry.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

// Long enough for a program to check its input files on a busy shared disk.
constexpr Seconds kTimeout = 300;
constexpr Seconds kPollGap = 0.002;
constexpr std::size_t kMaxAnswerBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxComplaintBytes = 500;

/// A file in memory for the program to write to. Unlike a pipe, it never makes the program wait.
class Capture {
 public:
  Capture() : file_(memfd_create("describe", MFD_CLOEXEC)) {
    if (file_ < 0) throw Error("cannot make a file in memory: {}", std::strerror(errno));
  }
  ~Capture() { close(file_); }
  Capture(const Capture&) = delete;
  Capture& operator=(const Capture&) = delete;

  int descriptor() const { return file_; }

  Bytes read(std::size_t max_bytes) const {
    Bytes bytes(std::min<std::size_t>(max_bytes, lseek(file_, 0, SEEK_END)), '\0');
    bytes.resize(std::max<ssize_t>(0, pread(file_, bytes.data(), bytes.size(), 0)));
    return bytes;
  }

 private:
  int file_;
};

pid_t start(const Launch& launch, const Capture& complaints, const Capture& answer) {
  const std::string program = launch.program();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, complaints.descriptor(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, answer.descriptor(), node::kDescriptionDescriptor);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  for (const Heirloom& heirloom : launch.heirlooms)
    posix_spawn_file_actions_adddup2(&actions, heirloom.descriptor(), heirloom.number());
  if (!launch.directory.empty())
    posix_spawn_file_actions_addchdir_np(&actions, launch.directory.c_str());
  pid_t child = 0;
  const int error = posix_spawn(&child, launch.way_to_program().c_str(), &actions, nullptr,
                                as_argv(launch.command).data(), as_argv(launch.environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0 && !launch.directory.empty() && access(launch.directory.c_str(), X_OK) != 0) {
    throw Error(
        "cannot enter {}, where the job's program runs: {}; put that folder back, or run `bellows "
        "amend` in another",
        launch.directory.string(), std::strerror(errno));
  }
  if (error != 0) throw Error("cannot run {}: {}", program, std::strerror(error));
  return child;
}

// Gives the wait status, or nothing if the child had to be killed.
std::optional<int> wait_for(pid_t child) {
  const Seconds give_up = steady_seconds() + kTimeout;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    if (steady_seconds() > give_up) {
      kill(child, SIGKILL);
      waitpid(child, &status, 0);
      return std::nullopt;
    }
    sleep_for(kPollGap);
  }
  return status;
}

std::string as_one_line(std::string text) {
  std::ranges::replace(text, '\n', ' ');
  text.erase(text.find_last_not_of(' ') + 1);
  return text;
}

void run_to_end(const Launch& launch, const Capture& exchange) {
  const std::string& program = launch.command.front();
  const Capture complaints;
  const std::optional<int> status = wait_for(start(launch, complaints, exchange));
  if (!status) throw Error("{} did not reach program.run() in {} s", program, kTimeout);

  if (*status != 0) {
    std::string complaint = as_one_line(complaints.read(kMaxComplaintBytes));
    if (constexpr std::string_view kOurs = "bellows: "; complaint.starts_with(kOurs))
      complaint.erase(0, kOurs.size());
    if (!complaint.empty()) throw Error("{}", complaint);
    if (WIFSIGNALED(*status)) throw Error("{} died: {}", program, strsignal(WTERMSIG(*status)));
    throw Error("{} exited with status {}", program, WEXITSTATUS(*status));
  }
}

}  // namespace

std::string ask_program(const Launch& launch) {
  const Capture answer;
  run_to_end(launch, answer);
  return answer.read(kMaxAnswerBytes);
}

wire::Settings describe_program(const Launch& launch) {
  wire::Settings settings;
  if (!settings.ParseFromString(ask_program(launch)) || !settings.has_schema()) {
    throw Error("{} is not a Bellows program, or ended before it called program.run()",
                launch.program());
  }
  if (settings.format() != store::kFormat) {
    throw Error("{} was built with {} Bellows than this command; build it again with this one",
                launch.program(), settings.format() < store::kFormat ? "an older" : "a newer");
  }
  return settings;
}

wire::Computation verify_program(const Launch& launch, const wire::Candidacy& asked) {
  const Capture question;
  const int descriptor = question.descriptor();
  BELLOWS_CHECK(asked.SerializeToFileDescriptor(descriptor) && lseek(descriptor, 0, SEEK_SET) == 0);
  run_to_end(launch, question);
  if (lseek(descriptor, 0, SEEK_CUR) == 0) {
    throw Error("{} ended before it called program.run()", launch.program());
  }
  wire::Computation answer;
  const std::size_t question_bytes = asked.ByteSizeLong();
  if (!answer.ParseFromString(
          question.read(question_bytes + kMaxAnswerBytes).substr(question_bytes)))
    throw Error("{} gave an answer that cannot be read", launch.program());
  return answer;
}

}  // namespace bellows::cli
