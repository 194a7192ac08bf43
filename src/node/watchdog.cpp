#include "node/watchdog.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <future>
#include <limits>
#include <mutex>
#include <optional>
#include <thread>
#include <tuple>
#include <utility>

#include "base/clock.hpp"
#include "base/deaf_thread.hpp"
#include "node/computation/caller.hpp"
#include "node/options.hpp"
#include "node/signals.hpp"

namespace bellows::node::watchdog {
namespace {

constexpr Seconds kNever = std::numeric_limits<Seconds>::infinity();
constexpr Seconds kLookGap = 0.1;
constexpr Seconds kPatienceAfterSignal = 5;  // For the main thread to leave in good order.
constexpr std::chrono::seconds kPatienceWithLog{3};

std::atomic<long> signs_of_life{0};

/// Tells a thread that hangs from one that has much to do, which computes, or reads and fills
/// memory. A little processor time is no sign: a call to a dead server wakes to try again.
class Stillness {
 public:
  /// Of the calling thread.
  explicit Stillness(Seconds patience) : patience_(patience) {
    pthread_getcpuclockid(pthread_self(), &clock_);
  }

  Seconds patience() const { return patience_; }

  /// To be called once in each kLookGap.
  bool has_lasted() {
    constexpr double kBusyShare = 0.05;
    const Seconds used = processor_time();
    const long signs = count_signs();
    if (std::exchange(signs_, signs) != signs || used > used_before_ + kBusyShare * patience_) {
      used_before_ = used;
      still_for_ = 0;
    }
    still_for_ += kLookGap;
    if (patience_ <= 0) return false;
    if (has_read_on()) still_for_ = 0;
    return still_for_ > patience_;
  }

 private:
  /// Lustre, GPFS and FUSE may count no blocks. This takes a descriptor for a moment, which could
  /// upset a program that is shuffling its own, so it looks only a few times in a long stillness.
  bool has_read_on() {
    constexpr double kLooks = 10;
    const auto look = static_cast<int>(kLooks * still_for_ / patience_);
    if (std::exchange(last_look_, look) == look || look == 0) return false;
    const long bytes = bytes_read();
    return std::exchange(bytes_read_, bytes) != bytes && look > 1;
  }

  /// By bare system calls, since the library's stand-ins take a lock that the thread may hold.
  long bytes_read() const {
    std::array<char, 64> text{};
    const long file = syscall(SYS_openat, AT_FDCWD, counts_.c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    syscall(SYS_read, file, text.data(), text.size() - 1);
    syscall(SYS_close, file);
    return std::strtol(&text[std::strlen("rchar:")], nullptr, 10);
  }

  Seconds processor_time() const {
    timespec used{};
    clock_gettime(clock_, &used);
    return static_cast<Seconds>(used.tv_sec) + 1e-9 * static_cast<Seconds>(used.tv_nsec);
  }

  static long count_signs() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_minflt + usage.ru_majflt + usage.ru_inblock + signs_of_life;
  }

  Seconds patience_;
  clockid_t clock_{};
  std::string counts_ = fmt::format("/proc/self/task/{}/io", gettid());
  int last_look_ = 0;
  long bytes_read_ = 0;
  long signs_ = 0;
  Seconds used_before_ = 0;
  Seconds still_for_ = 0;
};

struct Orders {
  bool is_needed = false;
  Seconds patience = kNever;
  Seconds patience_after_signal = kPatienceAfterSignal;
  int exit_code = EXIT_SUCCESS;
  std::string why = "released before it had joined";
  std::optional<Stillness> stillness;
  bool is_in_main = false;  ///< Which may be waiting for anything, with good reason.
};

/// Until the node catches them, the signals are blocked, and wait.
bool is_wanted_back() {
  sigset_t waiting{};
  sigpending(&waiting);
  const sigset_t stops = stop_signals();
  sigandset(&waiting, &waiting, &stops);
  return release_demanded_at() || sigisemptyset(&waiting) == 0;
}

/// From another thread, since the log may hang too.
void say(const std::string& what) try {
  std::packaged_task<void()> writing([line = "bellows: " + what + "\n"] {
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
  });
  const auto written = writing.get_future();
  std::thread(std::move(writing)).detach();
  written.wait_for(kPatienceWithLog);
} catch (const std::exception&) {
  return;
}

[[noreturn]] void end_process(int exit_code, const std::string& why) {
  say(why);
  std::_Exit(exit_code);
}

class Watchdog {
 public:
  Watchdog() {
    start_deaf_thread([this] { watch(); });
  }

  bool is_of_this_process() const { return pid_ == getpid(); }

  void set(Orders orders) {
    const std::lock_guard lock(mutex_);
    orders_ = std::move(orders);
  }

  void watch_this_thread(Seconds patience) {
    const std::lock_guard lock(mutex_);
    orders_.stillness.emplace(patience);
  }

 private:
  // It counts looks and not seconds, so that a pause is not held against the main thread. The lock
  // is held to the end, so that a node cannot come to be needed meanwhile.
  void watch() {
    for (;; sleep_for(kLookGap)) {
      const std::lock_guard lock(mutex_);
      if (orders_.is_needed) continue;
      if (is_wanted_back())
        orders_.patience = std::min(orders_.patience, orders_.patience_after_signal);
      orders_.patience -= kLookGap;
      if (orders_.patience <= 0) end_process(orders_.exit_code, orders_.why);
      if (orders_.stillness && orders_.stillness->has_lasted()) {
        on_hang(orders_.stillness->patience());
        orders_.stillness.reset();
      }
    }
  }

  void on_hang(Seconds time) const {
    if (orders_.is_in_main) {
      return say(fmt::format(
          "this node has not joined yet: the program's main() has been waiting for {:.0f} s, "
          "perhaps for a mount that hangs; SIGTERM ends it",
          time));
    }
    end_process(EXIT_FAILURE,
                fmt::format("this node has waited {:.0f} s for a file, and so has not joined; "
                            "check its mounts",
                            time));
  }

  const pid_t pid_ = getpid();
  std::mutex mutex_;
  Orders orders_;
};

/// Never freed, since it watches the exit too. A program that forks in main() needs another.
Watchdog& the_watchdog() {
  static Watchdog* watchdog = nullptr;
  if (watchdog == nullptr || !watchdog->is_of_this_process()) watchdog = new Watchdog;
  return *watchdog;
}

[[gnu::constructor(101)]] void start_before_main() try {
  const char* const options = std::getenv(kNodeVariable);
  if (options == nullptr) return;
  const Inside inside;  // Its thread is not the program's.
  the_watchdog().set({.is_in_main = true});
  must_not_hang(decode_options(options).patience_s);
} catch (const std::exception&) {
  return;  // The node tries again, and can then say what is wrong.
}

}  // namespace

void holds_nothing(int exit_code, const std::string& why) {
  must_move_on(kNever, exit_code, why);
}

void may_be_needed() {
  the_watchdog().set({.is_needed = true});
}

void must_move_on(Seconds patience, int exit_code, const std::string& why) {
  the_watchdog().set({.patience = patience, .exit_code = exit_code, .why = why});
}

void must_move_on(Seconds patience, Seconds after_signal, int exit_code, const std::string& why) {
  the_watchdog().set({.patience = patience,
                      .patience_after_signal = after_signal,
                      .exit_code = exit_code,
                      .why = why});
}

void must_not_hang(Seconds patience) {
  the_watchdog().watch_this_thread(patience);
}

void note_sign_of_life() {
  ++signs_of_life;
}

}  // namespace bellows::node::watchdog
