#include "cli/os/process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "cli/os/wrapping.hpp"
#include "node/signals.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

std::atomic<int> caught_signal = 0;  // Any thread may get the signal.
std::atomic<int> is_impatient = 0;

void note_stop_signal(int number, siginfo_t* about, void* /*context*/) {
  const int saved_errno = errno;
  if (caught_signal == SIGINT && number == SIGINT &&
      !node::may_be_echo(about->si_code, about->si_pid))
    is_impatient = 1;
  if (caught_signal == 0 || number == SIGINT) caught_signal = number;
  errno = saved_errno;
}

// A caller that reads our output through a pipe would otherwise wait for the new process to end.
void redirect_descriptors(int log, const std::vector<Heirloom>& spared) {
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  int next = STDERR_FILENO + 1;
  for (auto left = spared.size(); left > 0; ++next) {
    const bool is_spared = std::ranges::count(spared, next, &Heirloom::descriptor) > 0;
    is_spared ? void(--left) : void(close(next));
  }
  closefrom(next);
}

std::streamoff length_of(const fs::path& file) {
  std::error_code absent;
  const auto bytes = fs::file_size(file, absent);
  return absent ? 0 : static_cast<std::streamoff>(bytes);
}

[[noreturn]] void execute(const Launch& launch) {
  for (const Heirloom& heirloom : launch.heirlooms) dup2(heirloom.descriptor(), heirloom.number());
  execve(launch.way_to_program().c_str(), as_argv(launch.command).data(),
         as_argv(launch.environment).data());
  throw Error("cannot run {}: {}; every node needs it at that path", launch.program(),
              std::strerror(errno));
}

}  // namespace

// The kernel drops this wish if the parent has died already, hence the second look.
std::function<void()> die_with(pid_t parent) {
  return [parent] {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) raise(SIGKILL);
  };
}

void Launch::set(const std::string& name, const std::string& value) {
  std::erase_if(environment, [&](const auto& entry) { return entry.starts_with(name + "="); });
  environment.push_back(name + "=" + value);
}

std::string Launch::get(const std::string& name) const {
  const auto is_it = [&](const std::string& entry) { return entry.starts_with(name + "="); };
  const auto entry = std::ranges::find_if(environment, is_it);
  return entry == environment.end() ? "" : entry->substr(name.size() + 1);
}

std::vector<std::string> own_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) entries.emplace_back(*entry);
  return entries;
}

std::vector<std::string> environment_with(const std::string& name, const std::string& value) {
  Launch launch{.environment = own_environment()};
  launch.set(name, value);
  return launch.environment;
}

fs::path find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    if (!is_program(name))
      throw Error("{} is not a program that you can run; check the path", name);
    return fs::absolute(name).lexically_normal();
  }
  if (const auto program = find_on_path(name, this_program().parent_path())) return *program;
  throw Error("there is no program {0} on the PATH; give its path, such as ./{0}", name);
}

fs::path this_program() {
  constexpr std::string_view kReplaced = " (deleted)";
  std::string path = fs::read_symlink("/proc/self/exe");
  if (path.ends_with(kReplaced)) path.resize(path.size() - kReplaced.size());
  return path;
}

void become(const Launch& launch) {
  if (launch.is_wrapper && launch.input < 0) run_outside_wrapper(launch);
  sigset_t blocked = node::stop_signals();
  if (!launch.holds_stop_signals) sigemptyset(&blocked);
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
  if (!launch.directory.empty() && chdir(launch.directory.c_str()) != 0) {
    throw Error("cannot enter {}: {}; every node needs the folder that the job was created from",
                launch.directory.string(), std::strerror(errno));
  }
  // As when the program described itself: what it read there, no other node would see.
  dup2(launch.input >= 0 ? launch.input : open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  execute(launch);
}

pid_t spawn(const Launch& launch, const fs::path& log, const std::function<void()>& prepare) {
  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666);
  if (output < 0) throw Error("cannot write {}: {}", log.string(), std::strerror(errno));
  std::fflush(nullptr);
  const pid_t pid = fork();
  if (pid == 0) {
    try {
      setsid();
      redirect_descriptors(output, launch.heirlooms);
      prepare();
      become(launch);
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
    _exit(EXIT_FAILURE);
  }
  const int fork_error = errno;
  close(output);
  if (pid < 0) throw Error("cannot start another process: {}", std::strerror(fork_error));
  return pid;
}

Child::Child(const Launch& launch, fs::path log)
    : log_(std::move(log)),
      log_began_(length_of(log_)),
      pid_(spawn(launch, log_, die_with(getpid()))) {}

Child::~Child() {
  kill();
  while (!wait_status_ && waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool Child::running() {
  int status = 0;
  if (!wait_status_ && waitpid(pid_, &status, WNOHANG) != 0) wait_status_ = status;
  return !wait_status_;
}

void Child::kill() {
  if (running()) ::kill(pid_, SIGKILL);
}

bool Child::gave_up() {
  return !running() && WIFEXITED(*wait_status_) && WEXITSTATUS(*wait_status_) != 0;
}

bool Child::was_killed() {
  return !running() && WIFSIGNALED(*wait_status_);
}

int Child::exit_code() const {
  BELLOWS_CHECK(wait_status_.has_value());
  return WEXITSTATUS(*wait_status_);
}

std::string Child::last_words() const {
  BELLOWS_CHECK(wait_status_.has_value());
  if (WIFSIGNALED(*wait_status_)) return strsignal(WTERMSIG(*wait_status_));
  std::ifstream log(log_);
  log.seekg(log_began_);
  return likeliest_cause(log).value_or(fmt::format("exit code {}", WEXITSTATUS(*wait_status_)));
}

std::optional<std::string> likeliest_cause(std::istream& output) {
  constexpr std::string_view kOurs = "bellows: ";
  std::optional<std::string> ours;
  std::optional<std::string> last;
  std::optional<std::string> sruns;
  for (std::string line; std::getline(output, line);) {
    if (line.starts_with("srun: ")) {
      if (!sruns || !sruns->starts_with("srun: error: ")) sruns = line;
    } else if (line.starts_with(kOurs) && !line.starts_with("bellows: warning: ")) {
      ours = line.substr(kOurs.size());
    } else if (!line.empty()) {
      last = line;
    }
  }
  if (ours) return ours;
  return last ? last : sruns;
}

void catch_stop_signals() {
  struct sigaction note{};
  note.sa_sigaction = note_stop_signal;
  note.sa_flags = SA_RESTART | SA_SIGINFO;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &note, nullptr);
  // Unlike SIG_IGN, a handler is not handed down to other programs.
  std::signal(SIGPIPE, [](int) {});
  // Under nohup a hangup is to be ignored.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) sigaction(SIGHUP, &note, nullptr);
}

bool was_interrupted_twice() {
  return is_impatient != 0;
}

int stop_signal() {
  return caught_signal;
}

}  // namespace bellows::cli
