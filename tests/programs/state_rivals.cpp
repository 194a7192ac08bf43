// The rules that lost to node/state/guard.hpp, for journal/hidden-state.md. Link it into keeper or
// saver before Bellows, with --wrap for __cxa_guard_acquire and __cxa_guard_release. RIVAL names a
// rule, and the program then runs in one thread, with no other check.

#include <alloca.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"
#include "node/state/memory_watch.hpp"

namespace bellows::node {
namespace {

constexpr std::uintptr_t kPage = 4096;
constexpr int kSingleStep = 0x100;
std::vector<Variable> variables;
thread_local int static_initialisers = 0;

void protect(int how) {
  for (const Variable& one : variables) {
    if (!one.is_thread_local())
      mprotect(reinterpret_cast<void*>(one.place & -kPage), one.place % kPage + one.bytes, how);
  }
}

/// A store to a neighbour on the same page is stepped over.
void on_signal(int number, siginfo_t* info, void* context) {
  for (const Variable& one : variables) {
    if (number == SIGSEGV && static_initialisers == 0 &&
        reinterpret_cast<std::uintptr_t>(info->si_addr) - one.place < one.bytes)
      _exit(1);
  }
  protect(number == SIGSEGV ? PROT_READ | PROT_WRITE : PROT_READ);
  static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL] ^= kSingleStep;
}

/// Gives what to do after each call.
std::function<void()> begin_rule(const std::string& rule) {
  if (rule == "protect") {
    struct sigaction action{};
    action.sa_sigaction = on_signal;
    action.sa_flags = SA_SIGINFO;
    for (const int number : {SIGSEGV, SIGTRAP}) sigaction(number, &action, nullptr);
    protect(PROT_READ);
  }
  if (rule == "restore") {
    std::vector<Bytes> first;
    for (const Variable& one : variables) first.push_back(Piece{&one, 0, one.bytes}.read());
    return [=] {
      for (std::size_t nth = 0; nth < first.size(); ++nth) {
        std::memcpy(const_cast<std::byte*>(variables[nth].address()), first[nth].data(),
                    first[nth].size());
      }
    };
  }
  if (rule != "compare" && rule != "write-once") return [] {};
  return [watches = std::array{MemoryWatch(variables, false), MemoryWatch(variables, true)},
          counts = std::map<Piece, int>(), most = rule == "compare" ? 0 : 1]() mutable {
    for (MemoryWatch& watch : watches) {
      for (const auto& changes : {watch.look_at_words(), watch.look_at_blocks(1e9)}) {
        for (const auto& change : changes) {
          if (++counts[change.piece] > most) _exit(1);
        }
      }
    }
  };
}

[[gnu::noinline]] void run_under_rule(const grid::Definition& plain) {
  const auto checked = std::make_shared<grid::Definition>(plain);
  const std::function<void()> after = begin_rule(variable("RIVAL"));
  for (grid::PhaseSpec& phase : checked->phases) {
    phase.kernel = [&, kernel = phase.kernel](grid::KernelContext& tile) {
      kernel(tile);
      after();
    };
  }
  grid::SerialRun run(grid::make_engine(checked,
                                        grid::describe(plain, grid::parse_tile_shape("8,16"), 0),
                                        [&](auto&, auto&) { after(); }));
  while (!run.finished()) run.advance();
  fmt::print("digest {}\n", run.digest());
  std::fflush(stdout);
}

}  // namespace

int run_program(std::shared_ptr<const grid::Definition> definition) {
  variables = find_variables(__builtin_frame_address(0));
  *static_cast<volatile char*>(alloca(3 * kPage)) = 0;
  run_under_rule(*definition);
  _exit(0);
}

extern "C" {
int __real___cxa_guard_acquire(void* guard);
void __real___cxa_guard_release(void* guard);

int __wrap___cxa_guard_acquire(void* guard) {
  const int is_first = __real___cxa_guard_acquire(guard);
  static_initialisers += is_first;
  return is_first;
}

void __wrap___cxa_guard_release(void* guard) {
  __real___cxa_guard_release(guard);
  --static_initialisers;
}
}

}  // namespace bellows::node
