#include "node/state/rewind.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <span>

#include "base/own_data.hpp"
#include "node/computation/private_folder.hpp"
#include "node/computation/sandbox.hpp"

namespace bellows::node {
namespace {

using Address = std::uintptr_t;

constexpr Address kPageBytes = 4096;
/// Each may split a mapping in three, and a process has 65,530 of those.
constexpr std::size_t kMostPages = 16'384;
/// So many stay writable. More would cost each later rewinding too much.
constexpr std::size_t kMostLastingPages = 1024;
constexpr int kMostOutputs = 16;
constexpr Address kArenaBytes = Address{1} << 30;
/// A sanitizer maps more.
constexpr Address kMostBytes = Address{1} << 41;
/// As a call's sixth argument, it gets that past the filter.
constexpr std::uint32_t kPass = 0xbe110175;

constexpr std::array kAllowedCalls{
    SYS_sendto,    SYS_recvfrom,   SYS_setitimer, SYS_rt_sigreturn, SYS_write,
    SYS_writev,    SYS_pwrite64,   SYS_lseek,     SYS_getpid,       SYS_gettid,
    SYS_prlimit64, SYS_getrusage,  SYS_times,     SYS_sched_yield,  SYS_clock_gettime,
    SYS_fstat,     SYS_newfstatat, SYS_statx,     SYS_access,       SYS_faccessat,
    SYS_ioctl,     SYS_exit_group, SYS_getcwd,    SYS_readlink,     SYS_sched_getaffinity};
/// They give zero. From brk() that is a refusal, so malloc() turns to mmap().
constexpr std::array kFakedCalls{SYS_brk,   SYS_munmap,         SYS_mprotect,        SYS_fdatasync,
                                 SYS_fsync, SYS_rt_sigprocmask, SYS_clock_nanosleep, SYS_ftruncate};

struct Range {
  Address begin;
  Address end;
  int rights;
};

/// It lies in a mapping of its own, which is never put back.
struct Undo {
  Address frame;
  Address arena;  ///< mmap() is served from here.
  Address arena_used;
  std::array<int, kMostOutputs> outputs;  ///< They lead nowhere, and only seem to be closed.
  std::size_t range_count;
  std::size_t page_count;
  std::array<Address, 2> open_pages;  ///< These must never be protected.
  std::array<Range, 4096> ranges;
  std::array<Address, kMostPages> places;
  std::array<char, 1 << 18> signal_stack;
  std::array<char, 1 << 22> list_of_mappings;
  alignas(kPageBytes) std::array<std::array<char, kPageBytes>, kMostPages> pages;
};

[[BELLOWS_OWN_DATA]] Undo* undo = nullptr;
/// A bit for each of its outputs. This is put back with the rest.
[[BELLOWS_OWN_DATA]] std::uint32_t open_outputs = 0;

Address address_of(const void* pointer) {
  return reinterpret_cast<Address>(pointer);
}

// These two call no library, which might write to errno or to its table of calls.
long call_system(long number, Address first, Address second = 0, Address third = 0) {
  asm volatile("mov %[pass], %%r9d; syscall; xor %%r9d, %%r9d"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), [pass] "i"(kPass)
               : "rcx", "r9", "r11", "memory", "cc");
  return number;
}

void copy_bytes(Address to, Address from, std::size_t bytes) {
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
}

void end_unless(bool is_well) {
  if (!is_well) call_system(SYS_exit_group, 0);
}

void protect(Address begin, Address end, int rights) {
  end_unless(begin >= end || call_system(SYS_mprotect, begin, end - begin, rights) == 0);
}

void keep(Address page) {
  end_unless(undo->page_count < kMostPages);
  undo->places[undo->page_count] = page;
  copy_bytes(address_of(&undo->pages[undo->page_count++]), page, kPageBytes);
}

void protect_all() {
  undo->page_count = 0;
  for (const Address page : undo->open_pages) keep(page);
  for (auto [begin, end, rights] : std::span(undo->ranges.data(), undo->range_count)) {
    for (const Address page : undo->open_pages) {
      if (page < begin || page >= end) continue;
      protect(begin, page, rights);
      begin = page + kPageBytes;
    }
    protect(begin, end, rights);
  }
}

void on_fault(int /*signal*/, siginfo_t* info, void* /*context*/) {
  const Address page = address_of(info->si_addr) & -kPageBytes;
  for (const Range& range : std::span(undo->ranges.data(), undo->range_count)) {
    if (page < range.begin || page >= range.end) continue;
    keep(page);
    return protect(page, page + kPageBytes, range.rights | PROT_WRITE);
  }
  end_unless(false);
}

void on_trapped_call(int /*signal*/, siginfo_t* info, void* context) {
  greg_t* const all = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const int call = info->si_syscall;
  if (call == SYS_futex && static_cast<int>(all[REG_RSI]) == FUTEX_WAKE_PRIVATE) {
    all[REG_RAX] = 0;
  } else if (call == SYS_mremap || call == SYS_madvise) {
    all[REG_RAX] = -EINVAL;
  } else if (call == SYS_openat && (all[REG_RDX] & O_CREAT) == 0) {
    end_unless(is_draft(reinterpret_cast<const char*>(all[REG_RSI])));
    all[REG_RAX] = -ENOENT;
  } else if (call == SYS_openat) {
    const int nth = std::countr_one(open_outputs);
    end_unless(nth < kMostOutputs);
    open_outputs |= 1U << nth;
    all[REG_RAX] = undo->outputs[nth];
  } else if (call == SYS_fcntl) {
    const auto command = static_cast<int>(all[REG_RSI]);
    end_unless(command != F_DUPFD && command != F_DUPFD_CLOEXEC);
    all[REG_RAX] = command == F_GETFL ? O_WRONLY : 0;
  } else if (call == SYS_dup2 || call == SYS_dup3) {
    all[REG_RAX] = all[REG_RSI];
  } else if (call == SYS_close) {
    const auto* const output = std::ranges::find(undo->outputs, static_cast<int>(all[REG_RDI]));
    open_outputs &= ~(1U << (output - undo->outputs.begin()));
    all[REG_RAX] = 0;
  } else {
    const Address bytes = (all[REG_RSI] + kPageBytes - 1) & -kPageBytes;
    const greg_t kind = all[REG_R10] & (MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED);
    end_unless(call == SYS_mmap && kind == MAP_ANONYMOUS && (all[REG_RDX] & PROT_EXEC) == 0 &&
               bytes <= kArenaBytes - undo->arena_used);
    const Address place = undo->arena + undo->arena_used;
    all[REG_RAX] = static_cast<greg_t>(place);
    undo->arena_used += bytes;
  }
}

void add_range(Address begin, Address end, int rights) {
  if (begin >= end) return;
  end_unless(undo->range_count < undo->ranges.size() && end - begin < kMostBytes);
  undo->ranges[undo->range_count++] = {begin, end, rights};
}

/// It must not allocate, which could change them.
void find_writable_ranges() {
  auto& text = undo->list_of_mappings;
  const long file = call_system(SYS_open, address_of("/proc/self/maps"), O_RDONLY);
  std::size_t size = 0;
  for (long got = 1; got != 0; size += got) {
    got = call_system(SYS_read, file, address_of(&text[size]), text.size() - size);
    end_unless(got >= 0 && size + got < text.size());
  }
  call_system(SYS_close, file);
  for (char* at = text.data(); *at != '\0'; at = std::strchr(at, '\n') + 1) {
    Address begin = std::strtoull(at, &at, 16);
    const Address end = std::strtoull(at + 1, &at, 16);
    if (at[2] != 'w') continue;
    const int rights = PROT_READ | (at[3] == 'x' ? PROT_EXEC : 0);
    if (begin <= undo->frame && undo->frame < end) begin = undo->frame & -kPageBytes;
    add_range(begin, std::min(end, address_of(undo)), rights);
    add_range(std::max(begin, address_of(undo + 1)), end, rights);
  }
  add_range(undo->arena, undo->arena + kArenaBytes, PROT_READ);
}

/// Likewise, and libseccomp does.
void install_filter() {
  std::array<sock_filter, 2 * (kAllowedCalls.size() + kFakedCalls.size()) + 5> code{};
  sock_filter* next = code.data();
  const auto answer_if = [&](std::uint32_t value, std::uint32_t verdict) {
    *next++ = BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1);
    *next++ = BPF_STMT(BPF_RET | BPF_K, verdict);
  };
  *next++ = BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args[5]));
  answer_if(kPass, SECCOMP_RET_ALLOW);
  *next++ = BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr));
  for (const int call : kAllowedCalls) answer_if(call, SECCOMP_RET_ALLOW);
  for (const int call : kFakedCalls) answer_if(call, SECCOMP_RET_ERRNO);
  *next = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP);
  const sock_fprog program{code.size(), code.data()};
  end_unless(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
             prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

void take_signals() {
  leave_on_signals();
  const stack_t stack{.ss_sp = undo->signal_stack.data(), .ss_size = undo->signal_stack.size()};
  end_unless(sigaltstack(&stack, nullptr) == 0);
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  action.sa_sigaction = on_fault;
  sigaction(SIGSEGV, &action, nullptr);
  fence::divert(on_trapped_call, SA_ONSTACK);
}

/// Linux notes there which core the thread is on, and kills it if that fails.
Address note_of_core() {
  const auto* const offset =
      static_cast<const std::ptrdiff_t*>(dlsym(RTLD_DEFAULT, "__rseq_offset"));
  return address_of(__builtin_thread_pointer()) + (offset != nullptr ? *offset : 0);
}

void* reserve(std::size_t bytes, int rights) {
  void* const pages =
      mmap(nullptr, bytes, rights, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  end_unless(pages != MAP_FAILED);
  return pages;
}

}  // namespace

void prepare_to_rewind(const void* frame) {
  undo = static_cast<Undo*>(reserve(sizeof(Undo), PROT_READ | PROT_WRITE));
  undo->frame = address_of(frame);
  undo->arena = address_of(reserve(kArenaBytes, PROT_READ));
  undo->open_pages = {undo->frame & -kPageBytes, note_of_core() & -kPageBytes};
  std::ranges::sort(undo->open_pages);
  for (int& output : undo->outputs) output = static_cast<int>(call_system(SYS_dup, STDERR_FILENO));
  take_signals();
  find_writable_ranges();
  install_filter();
  protect_all();
}

bool can_rewind() {
  return undo != nullptr;
}

void rewind_memory() {
  for (std::size_t nth = 0; nth < undo->page_count; ++nth) {
    const Address page = undo->places[nth];
    const Address from = undo->frame - page < kPageBytes ? undo->frame - page : 0;
    copy_bytes(page + from, address_of(&undo->pages[nth]) + from, kPageBytes - from);
  }
  undo->arena_used = 0;
  if (undo->page_count > kMostLastingPages) protect_all();
}

}  // namespace bellows::node
