#include "node/computation/sandbox.hpp"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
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
#include <filesystem>
#include <fstream>
#include <new>
#include <sstream>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace bellows::node {
namespace {

// On a busy machine, computing takes longer than the processor time that it uses.
constexpr double kPatience = 8;

constexpr std::array kHarmlessCalls{
    SYS_brk,        SYS_mmap,   SYS_munmap, SYS_mremap,        SYS_mprotect,         SYS_madvise,
    SYS_exit_group, SYS_gettid, SYS_getpid, SYS_clock_gettime, SYS_sched_getaffinity};
/// These must succeed, or a program that checks its log would take another course.
constexpr std::array kPrintingCalls{SYS_write, SYS_writev};

constexpr std::array kAskingCalls{SYS_newfstatat, SYS_faccessat, SYS_faccessat2,
                                  SYS_getcwd,     SYS_statx,
#ifdef SYS_access
                                  SYS_access
#endif
};

constexpr int kCrashed = 128 + SIGSEGV;

[[noreturn]] void end_copy(int signal = 0) {
  const bool has_crashed = signal == SIGSEGV || signal == SIGBUS || signal == SIGFPE;
  for (;;) syscall(SYS_exit_group, has_crashed ? kCrashed : 0);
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
  action.sa_handler = end_copy;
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

/// So that nothing is written, and no file can be mapped afresh.
bool lead_descriptors_nowhere() {
  std::vector<int> descriptors;
  for (const std::filesystem::path& name : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(name.filename()));
  const int nowhere = open("/dev/null", O_WRONLY);
  return nowhere >= 0 &&
         std::ranges::all_of(descriptors, [&](int one) { return dup2(nowhere, one) == one; });
}

bool forbid_system_calls(Sandbox::Rules given) {
  std::vector<sock_filter> rules{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  const auto answer = [&](std::uint32_t call, std::uint32_t verdict) {
    rules.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    rules.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
  };
  for (const int call : kHarmlessCalls) answer(call, SECCOMP_RET_ALLOW);
  for (const int call : kPrintingCalls) answer(call, SECCOMP_RET_ALLOW);
  if (given == Sandbox::Rules::kAsInANode) {
    for (const int call : kAskingCalls) answer(call, SECCOMP_RET_ALLOW);
    answer(SYS_clock_nanosleep,
           SECCOMP_RET_ERRNO);  // An error of zero, so it seems to have worked.
  }
  // Fibers need both. The second only seems to work, or it could shut out the timers.
  answer(SYS_prlimit64, SECCOMP_RET_ALLOW);
  answer(SYS_rt_sigprocmask, SECCOMP_RET_ERRNO);
  // The copy has no other thread, so to wait for one is to be stuck.
  rules.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_futex, 0, 3));
  rules.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])));
  answer(FUTEX_WAKE_PRIVATE, SECCOMP_RET_ALLOW);
  rules.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP));
  const sock_fprog filter{static_cast<std::uint16_t>(rules.size()), rules.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

void confine(Seconds limit, Sandbox::Rules rules, const void* answer) try {
  leave_on_signals();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  set_timer(ITIMER_PROF, limit);
  set_timer(ITIMER_REAL, kPatience * limit);
  if (!lead_descriptors_nowhere() || !protect_shared_memory(answer) || !forbid_system_calls(rules))
    end_copy();
} catch (...) {
  end_copy();
}

}  // namespace

struct Sandbox::Answer {
  std::array<std::uint64_t, kMaxWords> words{};
  std::size_t count = 0;
  std::atomic<bool> is_whole = false;
};

Sandbox::Sandbox(Seconds limit, Rules rules) {
  void* const pages =
      mmap(nullptr, sizeof(Answer), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) return;
  answer_ = new (pages) Answer;
  child_ = fork();
  if (is_inside()) confine(limit, rules, answer_);
}

Sandbox::~Sandbox() {
  if (is_inside()) end_copy();
  if (child_ > 0) kill(child_, SIGKILL);
  while (child_ > 0 && waitpid(child_, nullptr, 0) < 0 && errno == EINTR) {
  }
  if (answer_ != nullptr) munmap(answer_, sizeof(Answer));
}

void Sandbox::leave(const Words& words) {
  answer_->count = std::min(words.size(), kMaxWords);
  std::copy_n(words.begin(), answer_->count, answer_->words.begin());
  answer_->is_whole = true;
  end_copy();
}

std::optional<Words> Sandbox::wait(Seconds patience) {
  constexpr Seconds kPollGap = 0.0005;
  const Seconds give_up = steady_seconds() + patience;
  for (; child_ > 0 && steady_seconds() < give_up; sleep_for(kPollGap)) {
    int status = 0;
    if (waitpid(child_, &status, WNOHANG) != 0) child_ = -1;
    has_crashed_ = WIFEXITED(status) && WEXITSTATUS(status) == kCrashed;
  }
  if (answer_ == nullptr || !answer_->is_whole) return std::nullopt;
  const auto* const first = answer_->words.data();
  return Words(first, first + std::min(answer_->count, kMaxWords));
}

std::optional<Words> run_in_sandbox(const std::function<Words()>& code, Seconds limit,
                                    const std::optional<Words>& if_it_fails) {
  Sandbox sandbox(limit, Sandbox::Rules::kComputesOnly);
  try {
    if (sandbox.is_inside()) sandbox.leave(code());
  } catch (...) {
    end_copy(SIGSEGV);
  }
  const std::optional<Words> words = sandbox.wait(2 * kPatience * limit);
  return sandbox.has_crashed() ? if_it_fails : words;
}

}  // namespace bellows::node
