#include "node/signals.hpp"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "base/clock.hpp"
#include "node/computation/fence.hpp"
#include "node/options.hpp"

namespace bellows::node {
namespace {

// A signal handler can reach nothing but globals.
std::atomic<const net::Doorbell*> doorbell{nullptr};
std::atomic<Seconds> demanded_at{0};
std::atomic<int> interrupts{0};
std::atomic<pid_t> catcher{0};

void on_signal(int number, siginfo_t* about, void* /*context*/) {
  if (getpid() != catcher) {  // A fork of the program's, which that may end as usual.
    std::signal(number, SIG_DFL);
    raise(number);
    return;
  }
  const int saved_errno = errno;
  Seconds never = 0;
  demanded_at.compare_exchange_strong(never, steady_seconds());
  if (number == SIGINT && (interrupts == 0 || !may_be_echo(about->si_code, about->si_pid)))
    ++interrupts;
  doorbell.load()->ring();
  errno = saved_errno;
}

/// The program must be able to end its own forks. The runtime's must outlive a scheduler's notice.
void settle_signals_of_fork() {
  const sigset_t stops = stop_signals();
  pthread_sigmask(fence::holds_here() ? SIG_UNBLOCK : SIG_BLOCK, &stops, nullptr);
}

[[gnu::constructor(101)]] void look_after_forks() {
  if (std::getenv(kNodeVariable) != nullptr)
    pthread_atfork(nullptr, nullptr, settle_signals_of_fork);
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
  catcher = getpid();

  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_RESTART | SA_SIGINFO;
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

bool may_be_echo(int code, pid_t sender) {
  return code == SI_USER && sender > 0 && getpgid(sender) == getpgrp();
}

bool interrupted_twice() {
  return interrupts >= 2;
}

}  // namespace bellows::node
