#include "node/closing.hpp"

#include <fcntl.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>

#include "base/argv.hpp"
#include "base/check.hpp"
#include "base/deaf_thread.hpp"
#include "base/own_data.hpp"
#include "node/after_run.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/private_folder.hpp"
#include "node/entry.hpp"
#include "node/job_folder.hpp"
#include "node/overseer.hpp"
#include "node/signals.hpp"
#include "node/watchdog.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/publish/publisher.hpp"
#include "store/settings.hpp"

// Each is null unless the program has that library.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {
[[gnu::weak]] void _gfortran_flush_i4(int* unit);
[[gnu::weak]] void __gcov_exit();
[[gnu::weak]] void __lsan_do_leak_check();
void _mcleanup();
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace bellows::node {
namespace {

/// Where the closing process has its real standard output until run(). The node's log has all that
/// main() prints before that already.
constexpr int kLaterOutput = kDescriptionDescriptor;

/// What a node keeps from before main().
struct Origin {
  pid_t process;
  const std::vector<std::string>* environment;
  sem_t has_errand;
  std::packaged_task<int()>* errand;
};
[[BELLOWS_OWN_DATA]] Origin origin{};

/// As the process was given it, whatever the libraries' constructors have set since.
std::vector<std::string> first_environment() {
  std::vector<std::string> entries;
  std::ifstream file("/proc/self/environ");
  for (std::string entry; std::getline(file, entry, '\0');) entries.push_back(entry);
  return entries;
}

/// A fork has no such thread.
int outside_fence(const std::function<int()>& work) {
  if (origin.process != getpid()) return work();
  std::packaged_task<int()> errand(work);
  std::future<int> result = errand.get_future();
  origin.errand = &errand;
  sem_post(&origin.has_errand);
  return result.get();
}

pid_t spawn_closing_process(const wire::Settings& job, const Options& options,
                            const std::string& original) {
  std::vector<std::string> environment = *origin.environment;
  const auto set = [&](const std::string& name, const std::string& value) {
    std::erase_if(environment, [&](const auto& entry) { return entry.starts_with(name + '='); });
    if (!value.empty()) environment.push_back(name + '=' + value);
  };
  set(kNodeVariable, "");
  set(kFilesVariable, std::filesystem::absolute(options.job) / store::kFilesFolder);
  set(kCloseVariable, encode_options(options));
  set(kOriginalVariable, original);
  const std::vector<std::string> command(job.command().begin(), job.command().end());

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, kLaterOutput);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addchdir_np(&actions, job.directory().c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals{};
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigaddset(&signals, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t child = 0;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* const program = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const int error = posix_spawn(&child, program, &actions, &attributes, as_argv(command).data(),
                                as_argv(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw Error("cannot start the program for its code after run(): {}", std::strerror(error));
  return child;
}

int wait_for(pid_t child) {
  int status = 0;
  while (waitpid(child, &status, 0) < 0) {
    if (errno != EINTR)
      throw Error("cannot wait for the code after run(): {}", std::strerror(errno));
  }
  return status;
}

/// Gives the node's exit code. A scheduler that wants the node back signals all of its processes.
int explain_failure(int status) {
  if (WIFEXITED(status)) {
    fmt::print(stderr, "bellows: the code after run() failed with status {}\n",
               WEXITSTATUS(status));
    return WEXITSTATUS(status);
  }
  fmt::print(stderr, "bellows: the code after run() was cut off: {}\n",
             strsignal(WTERMSIG(status)));
  const sigset_t stops = stop_signals();
  return sigismember(&stops, WTERMSIG(status)) == 1 ? EXIT_SUCCESS : EXIT_FAILURE;
}

/// Python's output has no buffer in a job.
void flush_output() {
  std::cout.flush();
  std::clog.flush();
  std::fflush(nullptr);
  if (_gfortran_flush_i4 != nullptr) _gfortran_flush_i4(nullptr);
}

/// Nothing if the job has been amended since the node was started.
std::optional<wire::Settings> settings_for(const Options& options, store::Disk& disk) {
  std::optional<wire::Settings> job = store::read_settings(disk);
  return job && job->computation().folder() == options.computation ? job : std::nullopt;
}

}  // namespace

void prepare_for_closing() {
  if (std::getenv(kCloseVariable) != nullptr) prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (std::getenv(kNodeVariable) == nullptr || origin.process != 0) return;
  const Inside inside;  // The thread is not the program's.
  origin.process = getpid();
  origin.environment = new std::vector(first_environment());
  sem_init(&origin.has_errand, 0, 0);
  start_deaf_thread([] {
    while (sem_wait(&origin.has_errand) != 0) {
    }
    std::packaged_task<int()> errand = std::move(*origin.errand);
    errand();
  });
}

int run_closing_process(const Options& options, std::uint32_t attempt) {
  const auto allow_for_job = [&] {
    watchdog::must_move_on(options.patience_s, EXIT_SUCCESS,
                           "the job has finished, but this node cannot note that its code after "
                           "run() has run; see `bellows status`");
  };
  allow_for_job();
  const store::Folder folder = find_job_folder(options.job, options.computation);
  const std::optional<wire::Settings> job = settings_for(options, *store::posix_disk(folder));
  if (!job) return EXIT_SUCCESS;
  flush_output();
  std::signal(SIGCHLD, SIG_DFL);
  int exit_code = EXIT_SUCCESS;
  const AfterRun record(folder.way(), *job);
  const std::string original = record.original();
  const std::string distant = record.distant_original();
  const bool may_go_unseen = distant.empty() || record.has_other_arguments();
  const auto run = [&](const std::string& spared) {
    return wait_for(spawn_closing_process(*job, options, spared));
  };
  record.make_attempt(attempt, [&] {
    watchdog::holds_nothing(EXIT_SUCCESS,
                            "the node is wanted back, so the code after run() is cut off");
    const int status = outside_fence([&] {
      if (!original.empty() || distant.empty()) return run(original);
      if (can_oversee()) return oversee(folder.way(), [&] { return run(""); });
      return run(may_go_unseen ? "" : distant);
    });
    allow_for_job();
    if (status != 0) exit_code = explain_failure(status);
    return status == 0;
  });
  return exit_code;
}

std::string begin_closing(const grid::Definition& definition, const Options& options) {
  const auto disk = store::posix_disk(find_job_folder(options.job, options.computation));
  const std::optional<wire::Settings> job = settings_for(options, *disk);
  if (!job) throw replaced_error(options.job);
  if (const auto difference = find_difference(definition, *job, disk))
    throw Error("{}", *difference);
  const auto manifests = store::Checkpoints(disk).list().manifests;
  const auto last = std::ranges::find_if(
      manifests, [&](const wire::Manifest& one) { return !store::is_disowned(one, *job); });
  if (last == manifests.end() || !last->cursor().finished())
    throw Error("the code after run() needs the job's final checkpoint, which is missing");
  flush_output();
  dup2(kLaterOutput, STDOUT_FILENO);
  close(kLaterOutput);
  return last->cursor().globals();
}

void exit_without_returning(int exit_code) {
  flush_output();
  if (__gcov_exit != nullptr) __gcov_exit();
  if (is_profiled) _mcleanup();
  if (__lsan_do_leak_check != nullptr) __lsan_do_leak_check();
  remove_private_folder();
  std::_Exit(exit_code);
}

}  // namespace bellows::node
