#include "node/state/breakpoints.hpp"

#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <utility>

namespace bellows::node {
namespace {

constexpr std::uint8_t kTrap = 0xcc;

// A store of one byte is the only change of code that is safe while other cores run it.
[[gnu::no_sanitize("address", "thread")]] void patch(std::uintptr_t at, std::uint8_t byte) {
  *reinterpret_cast<volatile std::uint8_t*>(at) = byte;
}

}  // namespace

Breakpoints& Breakpoints::of_process() {
  static auto* const all = new Breakpoints;
  return *all;
}

Breakpoints::Point* Breakpoints::find(std::uintptr_t instruction) const {
  Point* point = points_;
  while (point != nullptr && point->instruction != instruction) point = point->next;
  return point;
}

// The trip is noted first, so that no thread can pass the point before that.
void Breakpoints::on_trap(int signal, siginfo_t* info, void* context) {
  Breakpoints& all = of_process();
  greg_t& next = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  if (Point* const point = info->si_code == SI_KERNEL ? all.find(next - 1) : nullptr) {
    point->tripped_by = gettid();
    ++all.events_;
    patch(--next, point->first_byte);
  } else if ((all.usual_.sa_flags & SA_SIGINFO) != 0) {
    all.usual_.sa_sigaction(signal, info, context);
  } else {
    sigaction(signal, &all.usual_, nullptr);
    std::raise(signal);
  }
}

const Breakpoints::Point* Breakpoints::set(std::uintptr_t instruction) {
  Point* point = find(instruction);
  if (point == nullptr) {
    void* const page = reinterpret_cast<void*>(instruction - instruction % getpagesize());
    if (mprotect(page, 1, PROT_READ | PROT_WRITE | PROT_EXEC) != 0) return nullptr;
    if (points_ == nullptr) {
      struct sigaction action{};
      action.sa_sigaction = on_trap;
      action.sa_flags = SA_SIGINFO | SA_ONSTACK;
      sigaction(SIGTRAP, &action, &usual_);
    }
    points_ = point =
        new Point{instruction, *reinterpret_cast<const std::uint8_t*>(instruction), points_};
  }
  if (!std::exchange(point->is_set, true)) patch(instruction, kTrap);
  return point;
}

void Breakpoints::forget_own_trips() {
  const pid_t self = gettid();
  for (Point* point = points_; point != nullptr; point = point->next) {
    if (pid_t thread = self; !point->tripped_by.compare_exchange_strong(thread, 0)) continue;
    point->is_set = false;
    ++events_;
  }
}

}  // namespace bellows::node
