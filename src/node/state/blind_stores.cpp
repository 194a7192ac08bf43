#include "node/state/blind_stores.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <memory>
#include <set>
#include <span>

// While pages are protected, the handlers must touch no static variable, nor call into a library:
// the table of such calls lies beside the program's variables.
#define BELLOWS_BARE gnu::no_sanitize("address", "thread", "undefined")

// NOLINTNEXTLINE(readability-identifier-naming): only a Fortran main program has it.
extern "C" [[gnu::weak]] void _gfortran_set_args(int, char**);

namespace bellows::node {
namespace {

constexpr std::uintptr_t kPageBytes = 4096;
constexpr std::uintptr_t kWidestAccess = 64;
constexpr greg_t kTrapFlag = 0x100;
constexpr greg_t kFaultIsWrite = 2;
/// Each takes some microseconds, and a kernel may read a neighbour of a byte for every cell.
constexpr int kMostFaults = 10'000;
/// Enough to get from an exchange to the branch on what it gave.
constexpr int kInstructionsInPath = 24;
constexpr std::size_t kMostStores = 8;
/// Room for the parameters of a Fortran statement, and the frames of its library below them.
constexpr int kWordsOfStatement = 256;

struct Watched {
  volatile char* at = nullptr;
  char first = 0;
  char value = 0;
  bool is_reset = false;     ///< For the present instruction.
  char before_reset = 0;     ///< If so.
  std::uintptr_t store = 0;  ///< Where an instruction that stored it began to write.
};

/// What a call does to one byte.
struct Use {
  bool is_stored = false;
  bool is_looked_at = false;  ///< It is read, or holds another value for a while.
  bool is_lent = false;       ///< Its address lies on the stack at about the time of the store.
  std::uint64_t path = 0;     ///< A hash of the instructions that follow the first store.
};

/// One call's accesses to some bytes. It is the base of the handlers' stack, where they find it.
struct Trace {
  Watched* begin = nullptr;  ///< In the order of their addresses.
  Watched* end = nullptr;
  /// Each store finds the bytes as they were at first, which shows whether it covers them.
  bool resets = false;
  const Watched* focus = nullptr;
  bool is_fortran = &_gfortran_set_args != nullptr;
  Use use;
  int protection = PROT_READ;
  int faults = 0;
  int instructions_left = 0;
  std::uintptr_t address = 0;  ///< At which the present instruction has faulted, if it has.
  char stack[1 << 18]{};
};

[[BELLOWS_BARE]] long call_system(long number, std::uintptr_t first, long second, long third) {
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third)
               : "rcx", "r11", "memory");
  return number;
}

/// gfortran puts code on the stack, to call a procedure that the main program contains.
[[BELLOWS_BARE]] void protect(const Trace& trace, int protection) {
  std::uintptr_t last = 0;
  for (const Watched* byte = trace.begin; byte != trace.end; ++byte) {
    const std::uintptr_t page = reinterpret_cast<std::uintptr_t>(byte->at) & -kPageBytes;
    if (page == last) continue;
    last = page;
    if ((protection & PROT_WRITE) == 0 ||
        call_system(SYS_mprotect, page, kPageBytes, protection | PROT_EXEC) != 0)
      call_system(SYS_mprotect, page, kPageBytes, protection);
  }
}

[[BELLOWS_BARE]] void note_access(Trace& trace, std::uintptr_t address, bool is_write) {
  for (Watched* byte = trace.begin; byte != trace.end && trace.resets && is_write; ++byte) {
    if (reinterpret_cast<std::uintptr_t>(byte->at) - address >= kWidestAccess) continue;
    byte->is_reset = true;
    byte->before_reset = *byte->at;
    *byte->at = byte->first;
  }
  const Watched* const focus = trace.focus;
  if (focus == nullptr || address < focus->store ||
      address > reinterpret_cast<std::uintptr_t>(focus->at))
    return;
  if (!is_write) trace.use.is_looked_at = true;
  if (!is_write || trace.use.is_stored) return;
  trace.use.is_stored = true;
  trace.instructions_left = kInstructionsInPath;
}

[[BELLOWS_BARE]] void end_instruction(Trace& trace, std::uintptr_t address) {
  for (Watched* byte = trace.begin; byte != trace.end; ++byte) {
    if (!byte->is_reset) continue;
    byte->is_reset = false;
    if (*byte->at == byte->first) {
      *byte->at = byte->before_reset;
    } else if (byte->store == 0) {
      byte->store = address;
    }
  }
  if (trace.focus != nullptr && *trace.focus->at != trace.focus->value)
    trace.use.is_looked_at = true;
  if (++trace.faults % kMostFaults == 0)
    trace.protection |= trace.protection == PROT_NONE ? PROT_READ : PROT_WRITE;
  protect(trace, trace.protection);
}

[[BELLOWS_BARE]] void look_for_address(Trace& trace, greg_t stack_pointer) {
  const auto* word = reinterpret_cast<const std::uintptr_t*>(stack_pointer);
  for (int nth = 0; nth < kWordsOfStatement; ++nth, ++word) {
    const auto address = reinterpret_cast<std::uintptr_t>(word);
    const bool is_past_stack =
        address % kPageBytes == 0 && call_system(SYS_access, address, F_OK, 0) == -EFAULT;
    if (is_past_stack) return;
    trace.use.is_lent |= *word == trace.focus->store;
  }
}

/// An instruction that faults is let through, with the processor set to trap after it.
[[BELLOWS_BARE]] void on_signal(int signal, siginfo_t* info, void* context) {
  auto& state = *static_cast<ucontext_t*>(context);
  auto& trace = *static_cast<Trace*>(state.uc_stack.ss_sp);
  greg_t* const registers = state.uc_mcontext.gregs;
  if (signal == SIGSEGV) {
    if (trace.address != 0) call_system(SYS_exit_group, 0, 0, 0);  // It is a crash.
    trace.address = reinterpret_cast<std::uintptr_t>(info->si_addr) | (info->si_addr == nullptr);
    protect(trace, PROT_READ | PROT_WRITE);
    note_access(trace, trace.address, (registers[REG_ERR] & kFaultIsWrite) != 0);
    registers[REG_EFL] |= kTrapFlag;
    return;
  }
  if (trace.address != 0) end_instruction(trace, trace.address);
  trace.address = 0;
  if (trace.instructions_left == 0) {
    registers[REG_EFL] &= ~kTrapFlag;
  } else {
    if (trace.is_fortran) look_for_address(trace, registers[REG_RSP]);
    --trace.instructions_left;
    trace.use.path = trace.use.path * 31 + registers[REG_RIP];
  }
}

struct Manner {
  int protection = PROT_READ;
  bool resets = false;
};

/// The call's frames must not share a page with the variables of main().
[[gnu::noinline]] void call_deeper(const Trace& trace, const std::function<void()>& call) {
  asm volatile("" : : "r"(__builtin_alloca(2 * kPageBytes)) : "memory");
  protect(trace, trace.protection);
  call();
  protect(trace, PROT_READ | PROT_WRITE);
}

Use follow(const std::function<void()>& call, std::span<Watched> bytes, const Manner& manner,
           const Watched* focus = nullptr) {
  const auto trace = std::make_unique<Trace>();
  trace->begin = bytes.data();
  trace->end = bytes.data() + bytes.size();
  trace->resets = manner.resets;
  trace->protection = manner.protection;
  trace->focus = focus;
  const stack_t stack{.ss_sp = trace.get(), .ss_size = sizeof(Trace)};
  stack_t usual_stack{};
  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  struct sigaction usual{};
  sigaltstack(&stack, &usual_stack);
  for (const int signal : {SIGSEGV, SIGTRAP}) sigaction(signal, &action, &usual);
  call_deeper(*trace, call);
  for (const int signal : {SIGSEGV, SIGTRAP}) sigaction(signal, &usual, nullptr);
  sigaltstack(&usual_stack, nullptr);
  return trace->use;
}

/// An exchange faults as a store does. Only the course that the call then takes tells them apart.
/// And what a Fortran statement is lent for `iostat=` or `exist=` is scratch, even if never read.
/// `byte` must not lie on the stack, which may be protected.
bool is_blind(const std::function<void()>& call, Watched& byte) {
  const Use use = follow(call, {&byte, 1}, {.protection = PROT_NONE}, &byte);
  return use.is_stored && !use.is_looked_at && !use.is_lent &&
         follow(call, {&byte, 1}, {.resets = true}, &byte).path == use.path;
}

}  // namespace

std::vector<SetByte> find_blind_stores(const std::vector<SetByte>& bytes,
                                       const std::function<void()>& call) {
  std::vector<SetByte> sorted = bytes;
  const auto address_of = [](const SetByte& one) { return one.byte.address(); };
  std::ranges::sort(sorted, {}, address_of);
  sorted.erase(std::ranges::unique(sorted, {}, address_of).begin(), sorted.end());
  std::vector<Watched> watched;
  for (const SetByte& one : sorted) {
    const auto* const at = reinterpret_cast<const char*>(one.byte.address());
    watched.push_back({const_cast<char*>(at), one.first, one.value});
  }
  follow(call, watched, {.resets = true});
  std::vector<SetByte> blind;
  std::set<std::uintptr_t> stores;
  for (std::size_t nth = 0; nth < watched.size() && stores.size() < kMostStores; ++nth) {
    Watched& byte = watched[nth];
    if (byte.store != 0 && stores.insert(byte.store).second && is_blind(call, byte))
      blind.push_back(sorted[nth]);
  }
  return blind;
}

}  // namespace bellows::node
