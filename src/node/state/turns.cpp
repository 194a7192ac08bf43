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
#include <utility>

#include "node/computation/caller.hpp"

namespace bellows::node {
namespace {

constexpr timespec kPollGap{.tv_sec = 0, .tv_nsec = 20'000};
constexpr int kPollsBetweenNudges = 25;
constexpr timespec kWaitBetweenNudges{.tv_sec = 0, .tv_nsec = 2'000'000};

constexpr int kRoundsBetweenSpinChecks = 20;
constexpr Seconds kLeastSpin = 1e-3;

/// Locks of every kind wait in futex(), unless they spin. If Linux will not say, a nudge finds out.
bool may_wait_for_lock(pid_t thread, bool may_spin) {
  const Inside inside;
  std::array<char, 48> text{};
  std::snprintf(text.data(), text.size(), "/proc/self/task/%d/syscall", thread);
  const int file = open(text.data(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return true;
  text = {};
  const bool is_known = read(file, text.data(), text.size() - 1) > 0;
  close(file);
  const long call = std::strtol(text.data(), nullptr, 10);
  return !is_known || call == SYS_futex ||
         (may_spin && (text[0] == 'r' || call == SYS_sched_yield));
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
  int round = 0;
  for (pid_t holder = 0; !holder_.compare_exchange_strong(holder, place.thread); holder = 0) {
    round = wait_while_held_by(holder) ? 0 : round + 1;
    if (round > 0) nudge_if_blocked(holder, round);
  }
  for (const Place* other = places_; other != nullptr; other = other->next) {
    for (int polls = 1; other->is_running; ++polls) {
      nanosleep(&kPollGap, nullptr);
      if (polls % kPollsBetweenNudges == 0)
        nudge_if_blocked(other->thread, polls / kPollsBetweenNudges);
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

// A loop that spins either has the instruction for that, or gets nowhere though it runs.
bool Turns::has_met_a_wait(Place& place, const void* context) {
  constexpr std::uint64_t kMixer = 0x9e3779b97f4a7c15;
  const greg_t* const registers = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs;
  const auto* const code = reinterpret_cast<const unsigned char*>(registers[REG_RIP]);
  const bool has_paused = registers[REG_RIP] % 4096 >= 2 && code[-2] == 0xf3 && code[-1] == 0x90;
  if (registers[REG_RAX] == -EINTR || has_paused) return true;
  std::uint64_t hash = 0;
  for (int nth = REG_R8; nth <= REG_RSP; ++nth) hash = (hash ^ registers[nth]) * kMixer;
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  const Seconds now = static_cast<Seconds>(used.tv_sec) + 1e-9 * static_cast<Seconds>(used.tv_nsec);
  if (std::exchange(place.registers, hash) != hash) place.same_since = now;
  return now - place.same_since > kLeastSpin;
}

bool Turns::wait_while_held_by(pid_t holder) {
  return syscall(SYS_futex, &holder_, FUTEX_WAIT_PRIVATE, holder, &kWaitBetweenNudges) == 0 ||
         errno != ETIMEDOUT;
}

void Turns::nudge_if_blocked(pid_t thread, int round) {
  if (thread == 0 || !may_wait_for_lock(thread, round % kRoundsBetweenSpinChecks == 0)) return;
  siginfo_t info{};
  info.si_signo = SIGSEGV;
  info.si_code = SI_QUEUE;
  info.si_value.sival_ptr = this;
  syscall(SYS_rt_tgsigqueueinfo, getpid(), thread, SIGSEGV, &info);
}

}  // namespace bellows::node
