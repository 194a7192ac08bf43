#include "node/watchdog.hpp"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <limits>
#include <mutex>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>

#include "base/clock.hpp"
#include "node/options.hpp"
#include "node/relay.hpp"
#include "node/signals.hpp"

namespace bellows::node::watchdog {
namespace {

constexpr Seconds kNever = std::numeric_limits<Seconds>::infinity();
constexpr Seconds kLookGap = 0.1;
constexpr Seconds kPatienceAfterSignal = 5;  // For the main thread to leave in good order.

struct Orders {
  bool is_needed = false;
  Seconds patience = kNever;
  int exit_code = EXIT_SUCCESS;
  std::string why = "released before it had joined";
};

/// Until the node catches them, the signals are blocked, and wait.
bool is_wanted_back() {
  sigset_t waiting;
  sigpending(&waiting);
  return release_demanded_at() || sigismember(&waiting, SIGTERM) == 1 ||
         sigismember(&waiting, SIGINT) == 1;
}

[[noreturn]] void end_process(const Orders& orders) {
  relay::tell_exit_code(orders.exit_code);
  try {
    std::thread([&orders] {
      const std::string line = "bellows: " + orders.why + "\n";
      std::ignore = write(STDERR_FILENO, line.data(), line.size());
    }).detach();
    sleep_for(kLookGap);
  } catch (const std::exception&) {
    std::_Exit(orders.exit_code);
  }
  std::_Exit(orders.exit_code);
}

class Watchdog {
 public:
  // The thread takes no signal, whether it is the node's or the program's.
  Watchdog() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    std::thread([this] { watch(); }).detach();
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  bool is_of_this_process() const { return pid_ == getpid(); }

  void set(Orders orders) {
    const std::lock_guard lock(mutex_);
    orders_ = std::move(orders);
  }

 private:
  // It counts looks and not seconds, so that a pause is not held against the main thread. The lock
  // is held to the end, so that a node cannot come to be needed meanwhile.
  void watch() {
    for (;; sleep_for(kLookGap)) {
      relay::pass_on_signals();
      const std::lock_guard lock(mutex_);
      if (orders_.is_needed) continue;
      if (is_wanted_back()) orders_.patience = std::min(orders_.patience, kPatienceAfterSignal);
      orders_.patience -= kLookGap;
      if (orders_.patience <= 0) end_process(orders_);
    }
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
  if (std::getenv(kNodeVariable) == nullptr) return;
  relay::take_up();
  the_watchdog();
} catch (const std::system_error&) {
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

}  // namespace bellows::node::watchdog
