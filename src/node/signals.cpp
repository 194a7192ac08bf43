#include "node/signals.hpp"

#include <atomic>
#include <cerrno>
#include <csignal>

#include "base/clock.hpp"

namespace bellows::node {
namespace {

// A signal handler can reach nothing but globals.
std::atomic<const net::Doorbell*> doorbell{nullptr};
std::atomic<Seconds> demanded_at{0};
std::atomic<int> interrupts{0};

void on_signal(int number) {
  const int saved_errno = errno;
  Seconds never = 0;
  demanded_at.compare_exchange_strong(never, steady_seconds());
  if (number == SIGINT) ++interrupts;
  doorbell.load()->ring();
  errno = saved_errno;
}

}  // namespace

sigset_t stop_signals() {
  sigset_t signals{};
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT}) sigaddset(&signals, number);
  struct sigaction on_hangup{};
  sigaction(SIGHUP, nullptr, &on_hangup);
  if (on_hangup.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  return signals;
}

const net::Doorbell& catch_signals() {
  if (doorbell != nullptr) return *doorbell;
  doorbell = new net::Doorbell;  // Never freed, since a signal can come during exit.

  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  const sigset_t caught = stop_signals();
  for (int number = 1; number < NSIG; ++number) {
    if (sigismember(&caught, number) == 1) sigaction(number, &action, nullptr);
  }
  pthread_sigmask(SIG_UNBLOCK, &caught, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return *doorbell;
}

std::optional<Seconds> release_demanded_at() {
  const Seconds at = demanded_at;
  return at > 0 ? std::optional(at) : std::nullopt;
}

bool interrupted_twice() {
  return interrupts >= 2;
}

}  // namespace bellows::node
