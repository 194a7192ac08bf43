#include "node/crash.hpp"
#include "node/address_space.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <exception>
#include <new>
#include <vector>

#include "base/clock.hpp"
#include "grid/call.hpp"
#include "grid/user_code.hpp"
#include "node/backtrace.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/fence.hpp"
#include "node/state/freeze.hpp"
#include "store/last_words.hpp"

namespace bellows::node {
namespace {

/// A crashed thread may hold a lock, of the heap say, that the others will come to wait for. A
/// process whose protocol has stood still for this long after a crash is ended by an alarm.
constexpr unsigned kWedgedAfterS = 8;
/// On a crowded machine a backtrace can take longer than that, so the report then does without it.
constexpr Seconds kWaitForBacktrace = 5;

constexpr std::size_t kSignalStackBytes = 1 << 20;

/// Text that is put together without the heap.
class Line {
 public:
  template <class... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    end_ = fmt::format_to_n(end_, text_.end() - end_ - 1, format, std::forward<Args>(args)...).out;
    *end_ = '\0';
  }
  void clear() { end_ = text_.data(); }
  const char* c_str() const { return text_.data(); }
  void write_to(int descriptor) const {
    [[maybe_unused]] const auto ignored = write(descriptor, text_.data(), end_ - text_.data());
  }

 private:
  std::array<char, PATH_MAX> text_{};
  char* end_ = text_.data();
};

// A signal handler can reach nothing but globals.
std::terminate_handler earlier_terminate = nullptr;
Line folder;
Line file;
std::atomic<pid_t> watched_process{0};
std::atomic<pid_t> protocol_thread{0};
std::atomic<bool> has_crashed{false};
std::atomic<const wire::Fault*> first_crash{nullptr};
std::atomic<Seconds> report_from{0};

[[noreturn]] void stay_for_good() {
  for (;;) pause();
}

void tell_place(Line& line, const std::optional<grid::Call>& call, Step step) {
  if (!call) return line.add("a thread crashed during superstep {}", step);
  line.add("{}", call->function);
  if (call->name != nullptr) line.add(" '{}'", call->name);
  line.add(" crashed");
  if (call->tile) line.add(" on tile {}", *call->tile);
  if (step > 0) line.add(" {} superstep {}", call->tile ? "in" : "after", step);
}

void write_last_words(Step step, const Line& what) {
  Line words;
  words.add("bellows: {}\n", what.c_str());
  words.write_to(STDERR_FILENO);
  write_raw_backtrace(STDERR_FILENO);
  mkdir(folder.c_str(), S_IRWXU);
  const int descriptor = open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return;
  words.clear();
  words.add("{}\n{}\n", step, what.c_str());
  words.write_to(descriptor);
  write_raw_backtrace(descriptor);
  close(descriptor);
}

/// Returns only if the thread was not in one of the program's functions. It may then be one that
/// the protocol cannot do without.
void crash(const Line& cause) {
  const Inside inside;  // The files that are used here are not the program's.
  const auto call = grid::own_call();
  if (has_crashed.exchange(true)) {
    if (call) stay_for_good();
    return;
  }
  alarm(kWedgedAfterS);
  report_from = steady_seconds() + kWaitForBacktrace;
  const Step step = call ? call->step : grid::present_step();
  Line what;
  tell_place(what, call, step);
  what.add(": {}", cause.c_str());
  write_last_words(step, what);
  if (!call) return;
  // From here on the heap is needed, and the alarm is for the case that it is damaged.
  auto* fault = new wire::Fault;
  fault->set_what(grid::one_line(what.c_str()));
  fault->set_step(step);
  if (call->tile) fault->set_tile(*call->tile);
  static const wire::Fault* const bare = new wire::Fault(*fault);  // Never freed: it may be read.
  first_crash = bare;
  fault->set_backtrace(readable_backtrace());
  first_crash = fault;
  report_from = 0;
  stay_for_good();
}

/// No other node would fare better, so it is a breach, and the job stops at once.
void report_refusal(const char* line) {
  if (has_crashed.exchange(true)) return;
  const Inside inside;
  alarm(kWedgedAfterS);
  const auto call = grid::own_call();
  auto* const fault = new wire::Fault;
  fault->set_kind(wire::Fault::BREACH);
  fault->set_step(call ? call->step : grid::present_step());
  if (call && call->tile) fault->set_tile(*call->tile);
  fault->set_what(grid::one_line(call ? grid::describe(*call, "failed") + ": " + line : line));
  fmt::print(stderr, "bellows: {}\n", fault->what());
  first_crash = fault;
}

void on_fatal_signal(int number, siginfo_t* info, void* context) {
  if (number == SIGSEGV && take_fault(*info, context)) return;
  const bool is_from_outside = info->si_code <= 0 && info->si_pid != getpid();
  if (!is_from_outside && getpid() == watched_process) {
    Line cause;
    cause.add("signal {} (SIG{}, {})", number, sigabbrev_np(number), sigdescr_np(number));
    crash(cause);
  }
  std::signal(number, SIG_DFL);
  std::raise(number);
}

/// A thread that a kernel has started is the program's too.
void on_exit_call(int status) {
  const bool is_in_aid_of_call = gettid() != protocol_thread && grid::earliest_running_step();
  if (getpid() != watched_process || !(grid::own_call() || is_in_aid_of_call)) return;
  Line cause;
  cause.add("it called exit({}), as Fortran does for STOP or an error; see the node's log", status);
  crash(cause);
  for (;;) syscall(SYS_exit_group, EXIT_FAILURE);
}

/// Any of the node's own threads may be the one that meets the end of its memory.
void on_terminate() {
  try {
    if (const auto thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::bad_alloc&) {
    if (!grid::own_call()) die_for_want_of_memory();
  } catch (...) {  // NOLINT(bugprone-empty-catch): the earlier handler says what it was.
  }
  earlier_terminate();
}

/// A kernel that has overflowed its stack leaves no room there for the handler.
void give_thread_a_signal_stack() {
  struct Stack {
    std::vector<char> memory;
    Stack() {
      stack_t stack{};
      sigaltstack(nullptr, &stack);
      if ((stack.ss_flags & SS_DISABLE) == 0) return;  // A sanitizer's.
      memory.reserve(kSignalStackBytes);               // Untouched, so it costs nothing.
      stack = {.ss_sp = memory.data(), .ss_flags = 0, .ss_size = kSignalStackBytes};
      sigaltstack(&stack, nullptr);
    }
    ~Stack() {
      const stack_t none{.ss_flags = SS_DISABLE};
      if (memory.capacity() > 0) sigaltstack(&none, nullptr);
    }
  };
  thread_local const Stack stack;
}

}  // namespace

void catch_crashes(const std::filesystem::path& job, NodeId node) {
  folder.clear();
  folder.add("{}", (job / store::kLastWordsFolder).native());
  file.clear();
  file.add("{}", (job / store::last_words_path(node)).native());
  if (watched_process.exchange(getpid()) != 0) return;

  protocol_thread = gettid();
  earlier_terminate = std::set_terminate(on_terminate);
  write_raw_backtrace(-1);  // The first call loads a library.
  fence::report_to(report_refusal);
  grid::before_first_call(give_thread_a_signal_stack);
  struct sigaction action{};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP})
    sigaction(number, &action, nullptr);
}

void die_for_want_of_memory() {
  alarm(kWedgedAfterS);
  Line what;
  what.add("the node ran out of memory during superstep {}", grid::present_step());
  if (const auto limit = space_limit())
    what.add(", under {} of {} MiB", limit->name, limit->bytes >> 20);
  write_last_words(grid::present_step(), what);
  for (;;) syscall(SYS_exit_group, EXIT_FAILURE);
}

void watch_tls_allocations() {
  const auto reallocate = [](void* old, std::size_t bytes, const char*, int) {
    void* memory = std::realloc(old, bytes);
    if (memory == nullptr && bytes > 0) die_for_want_of_memory();
    return memory;
  };
  const auto allocate = [](std::size_t bytes, const char*, int) {
    void* memory = std::malloc(bytes);
    if (memory == nullptr && bytes > 0) die_for_want_of_memory();
    return memory;
  };
  CRYPTO_set_mem_functions(allocate, reallocate, nullptr);
}

std::optional<wire::Fault> caught_crash() {
  if (first_crash == nullptr || steady_seconds() < report_from) return std::nullopt;
  alarm(kWedgedAfterS);
  return *first_crash;
}

}  // namespace bellows::node

// These take the place of the C library's, for the program and for every library that it loads.
// Handlers from atexit() would not do: each runs once, and many kernels may exit at the same time.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" void exit(int status) noexcept {
  bellows::node::on_exit_call(status);
  reinterpret_cast<void (*)(int)>(dlsym(RTLD_NEXT, "exit"))(status);
  std::abort();
}

extern "C" void quick_exit(int status) noexcept {
  bellows::node::on_exit_call(status);
  reinterpret_cast<void (*)(int)>(dlsym(RTLD_NEXT, "quick_exit"))(status);
  std::abort();
}

extern "C" void _Exit(int status) noexcept {
  bellows::node::on_exit_call(status);
  for (;;) syscall(SYS_exit_group, status);
}

extern "C" void _exit(int status) {
  _Exit(status);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
