#include "node/computation/sandbox.hpp"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstddef>
#include <cstdlib>
#include <fstream>
#include <new>
#include <sstream>
#include <string>
#include <vector>

namespace bellows::node {
namespace {

struct Answer {
  std::array<std::uint64_t, kMaxWords> words{};
  std::size_t count = 0;
  std::atomic<bool> is_whole = false;
};

// On a busy machine, computing takes longer than the processor time that it uses.
constexpr double kPatience = 8;

constexpr std::array kHarmlessCalls{
    SYS_brk,     SYS_mmap,       SYS_munmap, SYS_mremap, SYS_mprotect,      SYS_futex,
    SYS_madvise, SYS_exit_group, SYS_gettid, SYS_getpid, SYS_clock_gettime, SYS_sched_getaffinity};
/// These fail, and the code goes on. So it may print, but cannot shut out the timers.
constexpr std::array kDeniedCalls{SYS_write, SYS_writev, SYS_rt_sigprocmask};

[[noreturn]] void leave(int /*signal*/ = 0) {
  for (;;) syscall(SYS_exit_group, 0);
}

void set_timer(int which, Seconds after) {
  const auto microseconds = static_cast<long>(after * 1e6);
  const itimerval timer{.it_interval = {},
                        .it_value = {microseconds / 1'000'000, microseconds % 1'000'000}};
  setitimer(which, &timer, nullptr);
}

/// No crash is to reach the program's own handlers, a core file or the system's log.
void leave_on_signals() {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  prctl(PR_SET_DUMPABLE, 0);
  struct sigaction action{};
  action.sa_handler = leave;
  for (int number = 1; number < SIGRTMIN; ++number) sigaction(number, &action, nullptr);
  // A sanitizer may put off a handler for as long as the code spins.
  for (const int timer : {SIGPROF, SIGALRM}) std::signal(timer, SIG_DFL);
  sigprocmask(SIG_SETMASK, &action.sa_mask, nullptr);
}

/// A store there would reach a file or another process, with no system call.
bool protect_shared_memory(const void* except) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    void* first = nullptr;
    void* end = nullptr;
    char dash = 0;
    std::string rights;
    std::istringstream(line) >> first >> dash >> end >> rights;
    if (!rights.ends_with('s') || first == except) continue;
    if (mprotect(first, static_cast<char*>(end) - static_cast<char*>(first), PROT_READ) != 0)
      return false;
  }
  return maps.eof();
}

bool forbid_system_calls() {
  std::vector<sock_filter> rules{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  const auto answer = [&](std::uint32_t call, std::uint32_t verdict) {
    rules.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    rules.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
  };
  for (const int call : kHarmlessCalls) answer(call, SECCOMP_RET_ALLOW);
  for (const int call : kDeniedCalls) answer(call, SECCOMP_RET_ERRNO | EPERM);
  rules.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP));
  const sock_fprog filter{static_cast<std::uint16_t>(rules.size()), rules.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

[[noreturn]] void be_the_copy(const std::function<Words()>& code, Seconds limit,
                              Answer& answer) try {
  leave_on_signals();
  set_timer(ITIMER_PROF, limit);
  set_timer(ITIMER_REAL, kPatience * limit);
  syscall(SYS_close_range, 0, ~0U, 0);  // Or a file could be mapped afresh.
  if (protect_shared_memory(&answer) && forbid_system_calls()) {
    const Words words = code();
    answer.count = std::min(words.size(), kMaxWords);
    std::copy_n(words.begin(), answer.count, answer.words.begin());
    answer.is_whole = true;
  }
  leave();
} catch (...) {
  leave();
}

}  // namespace

std::optional<Words> run_in_sandbox(const std::function<Words()>& code, Seconds limit) {
  void* const page =
      mmap(nullptr, sizeof(Answer), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return std::nullopt;
  Answer& shared = *new (page) Answer;
  const pid_t child = fork();
  if (child == 0) be_the_copy(code, limit, shared);
  while (child > 0 && waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
  std::optional<Words> answer;
  if (shared.is_whole)
    answer.emplace(shared.words.begin(), shared.words.begin() + std::min(shared.count, kMaxWords));
  munmap(page, sizeof(Answer));
  return answer;
}

}  // namespace bellows::node
