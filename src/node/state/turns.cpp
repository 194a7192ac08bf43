#include "node/state/turns.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "node/computation/caller.hpp"

namespace bellows::node {
namespace {

constexpr timespec kPollGap{.tv_sec = 0, .tv_nsec = 20'000};
constexpr int kPollsBetweenNudges = 25;
constexpr timespec kWaitBetweenNudges{.tv_sec = 0, .tv_nsec = 2'000'000};

/// Locks of every kind wait in futex(). If Linux will not say, a nudge finds out.
bool may_wait_for_lock(pid_t thread) {
  const Inside inside;
  std::array<char, 48> text{};
  std::snprintf(text.data(), text.size(), "/proc/self/task/%d/syscall", thread);
  const int file = open(text.data(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return true;
  text = {};
  const bool is_known = read(file, text.data(), text.size() - 1) > 0;
  close(file);
  return !is_known || std::strtol(text.data(), nullptr, 10) == SYS_futex;
}

}  // namespace

Turns::Place& Turns::add_thread() {
  for (Place* place = places_; place != nullptr; place = place->next) {
    if (pid_t none = 0; place->thread.compare_exchange_strong(none, gettid())) return *place;
  }
  auto* const place = new Place{.thread = gettid(), .next = places_};
  while (!places_.compare_exchange_weak(place->next, place)) {
  }
  return *place;
}

void Turns::enter(Place& place) {
  for (pid_t holder = 0; place.is_running = true, (holder = holder_) != 0;) {
    place.is_running = false;
    wait_while_held_by(holder);
  }
}

void Turns::take(Place& place) {
  place.is_running = false;
  for (pid_t holder = 0; !holder_.compare_exchange_strong(holder, place.thread); holder = 0) {
    if (!wait_while_held_by(holder)) nudge_if_blocked(holder);
  }
  for (const Place* other = places_; other != nullptr; other = other->next) {
    for (int polls = 1; other->is_running; ++polls) {
      nanosleep(&kPollGap, nullptr);
      if (polls % kPollsBetweenNudges == 0) nudge_if_blocked(other->thread);
    }
  }
  place.is_running = true;
}

void Turns::leave(Place& place) {
  place.is_running.store(false, std::memory_order_release);
  if (!is_held_by(place)) return;
  holder_ = 0;
  syscall(SYS_futex, &holder_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

bool Turns::is_nudge(const siginfo_t& info) const {
  return info.si_code == SI_QUEUE && info.si_value.sival_ptr == this;
}

bool Turns::has_cut_a_wait_short(const void* context) {
  return static_cast<const ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] == -EINTR;
}

bool Turns::wait_while_held_by(pid_t holder) {
  return syscall(SYS_futex, &holder_, FUTEX_WAIT_PRIVATE, holder, &kWaitBetweenNudges) == 0 ||
         errno != ETIMEDOUT;
}

void Turns::nudge_if_blocked(pid_t thread) {
  if (thread == 0 || !may_wait_for_lock(thread)) return;
  siginfo_t info{};
  info.si_signo = SIGSEGV;
  info.si_code = SI_QUEUE;
  info.si_value.sival_ptr = this;
  syscall(SYS_rt_tgsigqueueinfo, getpid(), thread, SIGSEGV, &info);
}

}  // namespace bellows::node
