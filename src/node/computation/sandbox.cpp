#include "node/computation/sandbox.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>
#include <new>
#include <sstream>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "base/own_data.hpp"
#include "node/computation/faked_world.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

// On a busy machine, computing takes longer than the processor time that it uses.
constexpr double kPatience = 8;

constexpr std::array kHarmlessCalls{
    SYS_brk,          SYS_mmap,       SYS_munmap, SYS_mremap, SYS_mprotect,
    SYS_madvise,      SYS_exit_group, SYS_gettid, SYS_getpid, SYS_sched_getaffinity,
    SYS_pkey_mprotect};
/// These must succeed, or a program that checks its log would take another course.
constexpr std::array kPrintingCalls{SYS_write, SYS_writev};

constexpr std::size_t kRefusalBytes = 2048;
[[BELLOWS_OWN_DATA]] char* refusal_goes_to = nullptr;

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

/// A store there would reach a file or another process, with no system call.
bool protect_shared_memory(const void* except) {
  const std::vector<Mapping> mappings = own_mappings();
  return !mappings.empty() && std::ranges::all_of(mappings, [&](const Mapping& mapping) {
    void* const first = reinterpret_cast<void*>(mapping.begin);
    return !mapping.rights.ends_with('s') || first == except ||
           mprotect(first, mapping.end - mapping.begin, PROT_READ) == 0;
  });
}

[[BELLOWS_OWN_DATA]] bool has_no_files = false;

/// So that nothing is written, and no file can be mapped afresh.
bool lead_descriptors_nowhere(int except = -1) {
  has_no_files = true;
  std::vector<int> descriptors;
  for (const std::filesystem::path& name : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(name.filename()));
  std::erase(descriptors, except);
  for (const int descriptor : descriptors) {
    struct stat file{};
    if (syscall(SYS_fstat, descriptor, &file) == 0 && descriptor > STDERR_FILENO &&
        (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY)
      faked_world::note_lost_input(descriptor);
  }
  const int nowhere = open("/dev/null", O_WRONLY);
  return nowhere >= 0 &&
         std::ranges::all_of(descriptors, [&](int one) { return dup2(nowhere, one) == one; });
}

/// A call that no rule answers ends the process.
class Filter {
 public:
  /// An error of zero, so the call seems to have worked, and gives zero.
  static constexpr std::uint32_t kFake = SCMP_ACT_ERRNO(0);

  Filter() {
    for (const int call : kHarmlessCalls) answer(call, SCMP_ACT_ALLOW);
    for (const int call : kPrintingCalls) answer(call, SCMP_ACT_ALLOW);
    // Fibers need both. The second only seems to work, or it could shut out the timers.
    answer(SYS_prlimit64, SCMP_ACT_ALLOW);
    answer(SYS_rt_sigprocmask, kFake);
    // The copy has no other thread, so to wait for one is to be stuck.
    allow_if(SYS_futex, {1, SCMP_CMP_MASKED_EQ, UINT32_MAX, FUTEX_WAKE_PRIVATE});
  }

  void answer(int call, std::uint32_t verdict) {
    is_whole_ = is_whole_ && seccomp_rule_add(rules_.get(), verdict, call, 0) == 0;
  }

  void allow_if(int call, const scmp_arg_cmp& test) {
    is_whole_ =
        is_whole_ && seccomp_rule_add_array(rules_.get(), SCMP_ACT_ALLOW, call, 1, &test) == 0;
  }

  bool install() { return is_whole_ && seccomp_load(rules_.get()) == 0; }

 private:
  std::unique_ptr<void, decltype(&seccomp_release)> rules_{seccomp_init(SCMP_ACT_TRAP),
                                                           seccomp_release};
  bool is_whole_ = rules_ != nullptr;
};

/// To ask for its size takes no system call, so it is made to differ from that of other copies.
void swell_the_heap() {
  constexpr std::size_t kBlockBytes = 100'000;
  void* (*volatile const allocate)(std::size_t) = std::malloc;
  for (int blocks = 0; blocks < 1'200; ++blocks) allocate(kBlockBytes);
}

/// Most readings make no system call, and need only these pages.
bool take_away_clocks() {
  return std::ranges::all_of(own_mappings(), [](const Mapping& mapping) {
    return !mapping.name.starts_with("[vvar") ||
           munmap(reinterpret_cast<void*>(mapping.begin), mapping.end - mapping.begin) == 0;
  });
}

void confine(Seconds limit, const void* answer, const std::optional<Sight>& sight) try {
  leave_on_signals();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  limit_time(limit);
  if (!lead_descriptors_nowhere() || !protect_shared_memory(answer)) end_copy();
  if (sight) return fake_output(*sight);
  fence::divert([](int, siginfo_t*, void*) { end_copy(); });
  Filter filter;
  filter.answer(SYS_clock_gettime, SCMP_ACT_ALLOW);
  if (!filter.install()) end_copy();
} catch (...) {
  end_copy();
}

}  // namespace

bool is_sandboxed() {
  return has_no_files;
}

std::vector<Mapping> own_mappings() {
  std::vector<Mapping> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    Mapping& mapping = mappings.emplace_back();
    char dash = 0;
    std::string unused;
    std::istringstream(line) >> std::hex >> mapping.begin >> dash >> mapping.end >>
        mapping.rights >> unused >> unused >> unused >> mapping.name;
  }
  if (!maps.eof()) mappings.clear();
  return mappings;
}

void leave_on_signals() {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  prctl(PR_SET_DUMPABLE, 0);
  struct sigaction action{};
  action.sa_handler = end_copy;
  for (int number = 1; number < SIGRTMIN; ++number) {
    if (number != SIGSYS) sigaction(number, &action, nullptr);
  }
  fence::end_copy_by([](const char* line) {
    if (refusal_goes_to != nullptr) std::strncpy(refusal_goes_to, line, kRefusalBytes - 1);
    end_copy();
  });
  // A sanitizer may put off a handler for as long as the code spins.
  for (const int timer : {SIGPROF, SIGALRM}) std::signal(timer, SIG_DFL);
  sigprocmask(SIG_SETMASK, &action.sa_mask, nullptr);
}

void shut_off_files(int socket) {
  if (!lead_descriptors_nowhere(socket) || !protect_shared_memory(nullptr)) end_copy();
}

void fake_output(const Sight& sight) {
  using faked_world::kVetted;
  if (!sight.may_read_clock) swell_the_heap();
  leave_on_signals();
  if (!sight.may_read_clock && !take_away_clocks()) end_copy();
  faked_world::answer_trapped_calls(sight);
  Filter filter;
  const bool is_wary = sight.files_unchanged_since != 0;
  const auto allow_asking = [&](int call) {
    is_wary || call == SYS_newfstatat ? filter.allow_if(call, {5, SCMP_CMP_EQ, kVetted, 0})
                                      : filter.answer(call, SCMP_ACT_ALLOW);
  };
  std::ranges::for_each(faked_world::kAskingCalls, allow_asking);
  for (const int call :
       {SYS_rt_sigreturn, SYS_rt_sigaction, SYS_sigaltstack, SYS_pipe2, SYS_sendto,
        SYS_recvfrom,     SYS_setitimer,    SYS_mincore,     SYS_fstat, SYS_dup,
        SYS_dup2,         SYS_dup3,         SYS_fcntl,       SYS_ioctl, SYS_pwrite64,
        SYS_getrandom,    SYS_sched_yield,  SYS_preadv2,     SYS_close, SYS_readlink,
        SYS_pwritev,      SYS_memfd_create, SYS_exit,        SYS_rseq,  SYS_set_robust_list})
    filter.answer(call, SCMP_ACT_ALLOW);
  for (const int call :
       {SYS_ftruncate, SYS_fallocate, SYS_fadvise64, SYS_fsync, SYS_fdatasync, SYS_flock})
    filter.answer(call, Filter::kFake);
  for (const int call : {SYS_futex, SYS_clock_nanosleep})
    filter.allow_if(call, {4, SCMP_CMP_EQ, kVetted, 0});
  filter.allow_if(SYS_open, {1, SCMP_CMP_MASKED_EQ, fence::kWritingFlags, 0});
  if (sight.may_measure) {
    allow_asking(SYS_lseek);
    if (sight.may_roam())
      filter.allow_if(SYS_clone, {0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD});
    for (const int call :
         {SYS_getrusage, SYS_times, SYS_clock_gettime, SYS_clock_getres, SYS_sysinfo, SYS_uname,
          SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getppid, SYS_getcpu, SYS_statfs,
          SYS_fstatfs, SYS_getdents64, SYS_umask})
      filter.answer(call, SCMP_ACT_ALLOW);
  } else if (sight.may_read_clock) {
    static_assert(CLOCK_PROCESS_CPUTIME_ID + 1 == CLOCK_THREAD_CPUTIME_ID);
    filter.allow_if(SYS_clock_gettime, {0, SCMP_CMP_LT, CLOCK_PROCESS_CPUTIME_ID, 0});
    filter.allow_if(SYS_clock_gettime, {0, SCMP_CMP_GT, CLOCK_THREAD_CPUTIME_ID, 0});
  }
  if (!filter.install()) end_copy();
}

void limit_time(Seconds limit) {
  set_timer(ITIMER_PROF, limit);
  set_timer(ITIMER_REAL, kPatience * limit);
}

struct Sandbox::Answer {
  std::array<std::uint64_t, kMaxWords> words{};
  std::size_t count = 0;
  std::atomic<bool> is_whole = false;
  std::array<char, kRefusalBytes> refusal{};
};

Sandbox::Sandbox(Seconds limit, const std::optional<Sight>& sight) {
  void* const pages =
      mmap(nullptr, sizeof(Answer), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) return;
  answer_ = new (pages) Answer;
  child_ = pass_on(fork);
  if (!is_inside()) return;
  refusal_goes_to = answer_->refusal.data();
  confine(limit, answer_, sight);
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

std::string Sandbox::refusal() const {
  return answer_ == nullptr ? "" : answer_->refusal.data();
}

std::optional<Words> run_in_sandbox(const std::function<Words()>& code, Seconds limit,
                                    const std::optional<Words>& if_it_fails) {
  Sandbox sandbox(limit);
  try {
    if (sandbox.is_inside()) sandbox.leave(code());
  } catch (...) {
    end_copy(SIGSEGV);
  }
  const std::optional<Words> words = sandbox.wait(2 * kPatience * limit);
  return sandbox.has_crashed() ? if_it_fails : words;
}

}  // namespace bellows::node
