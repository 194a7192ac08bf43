#include "node/computation/fence_filter.hpp"

#include <fcntl.h>
#include <link.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <span>
#include <string_view>
#include <vector>

#include "base/own_data.hpp"
#include "node/computation/fence.hpp"

extern "C" {
// See src/hooks/bellows.ld.in.
[[gnu::weak]] extern const char bellows_allocator_code[], bellows_runtime_code[];
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
[[gnu::weak]] void __lsan_do_leak_check();
}

namespace bellows::node::fence {
namespace {

using enum Deed;
constexpr int kNone = ChangingCall::kNone;
constexpr ChangingCall::Name kFirst{kNone, 0}, kSecond{kNone, 1}, kAt{0, 1}, kDescriptor{0, kNone};
constexpr int kFchmodat2 = 452;

constexpr auto kChangingCalls = std::to_array<ChangingCall>({
    {SYS_openat, kOpen, true, kAt, {}, 2},
    {SYS_open, kOpen, true, kFirst, {}, 1},
    {SYS_creat, kOpen, true, kFirst},
    {SYS_truncate, kCut, true, kFirst},
    {SYS_mkdir, kMakeFolder, false, kFirst},
    {SYS_mkdirat, kMakeFolder, false, kAt},
    {SYS_mknod, kMake, false, kFirst},
    {SYS_mknodat, kMake, false, kAt},
    {SYS_symlink, kMake, false, kSecond},
    {SYS_symlinkat, kMake, false, {1, 2}},
    {SYS_rmdir, kRemove, false, kFirst},
    {SYS_unlink, kRemove, false, kFirst},
    {SYS_unlinkat, kRemove, false, kAt},
    {SYS_rename, kRename, false, kSecond, kFirst},
    {SYS_renameat, kRename, false, {2, 3}, kAt},
    {SYS_renameat2, kRename, false, {2, 3}, kAt},
    {SYS_link, kLink, false, kSecond, kFirst},
    {SYS_linkat, kLink, false, {2, 3}, kAt},
    {SYS_chmod, kAlter, true, kFirst},
    {SYS_fchmod, kAlter, true, kDescriptor},
    {SYS_fchmodat, kAlter, true, kAt},
    {kFchmodat2, kAlter, true, kAt},
    {SYS_chown, kAlter, true, kFirst},
    {SYS_lchown, kAlter, false, kFirst},
    {SYS_fchown, kAlter, true, kDescriptor},
    {SYS_fchownat, kAlter, true, kAt},
    {SYS_utime, kAlter, true, kFirst},
    {SYS_utimes, kAlter, true, kFirst},
    {SYS_futimesat, kAlter, true, kAt},
    {SYS_utimensat, kAlter, true, kAt},
    {SYS_setxattr, kAlter, true, kFirst},
    {SYS_lsetxattr, kAlter, false, kFirst},
    {SYS_fsetxattr, kAlter, true, kDescriptor},
    {SYS_removexattr, kAlter, true, kFirst},
    {SYS_lremovexattr, kAlter, false, kFirst},
    {SYS_fremovexattr, kAlter, true, kDescriptor},
});

using Reading = ReadingCall::Kind;
constexpr auto kReadingCalls = std::to_array<ReadingCall>({
    {SYS_openat, Reading::kOpen, kAt},
    {SYS_open, Reading::kOpen, kFirst},
    {SYS_newfstatat, Reading::kAsk, kAt},
    {SYS_statx, Reading::kAsk, kAt},
    {SYS_faccessat, Reading::kAsk, kAt},
    {SYS_faccessat2, Reading::kAsk, kAt},
    {SYS_stat, Reading::kAsk, kFirst},
    {SYS_lstat, Reading::kAsk, kFirst},
    {SYS_access, Reading::kAsk, kFirst},
    {SYS_getdents64, Reading::kList, kDescriptor},
    {SYS_getdents, Reading::kList, kDescriptor},
});

using Use = DescriptorCall::Kind;
constexpr auto kDescriptorCalls = std::to_array<DescriptorCall>({
    {SYS_write, Use::kWrite},
    {SYS_close, Use::kClose},
    {SYS_writev, Use::kWriteParts},
    {SYS_fcntl, Use::kCopy},
    {SYS_pwrite64, Use::kWrite},
    {SYS_pwritev, Use::kWriteParts},
    {SYS_pwritev2, Use::kWriteParts},
    {SYS_sendfile, Use::kChange},
    {SYS_copy_file_range, Use::kChange, 2},
    {SYS_splice, Use::kChange, 2},
    {SYS_ftruncate, Use::kChange},
    {SYS_fallocate, Use::kChange},
    {SYS_fsync, Use::kSync},
    {SYS_fdatasync, Use::kSync},
    {SYS_dup, Use::kCopy},
    {SYS_dup2, Use::kCopyTo},
    {SYS_dup3, Use::kCopyTo},
});

/// io_uring_setup(), openat2(), setxattrat() and removexattrat(). A filter cannot see what they do,
/// or has no room for kPass. Their users make do without them, as on an older kernel.
constexpr std::array kUnseenCalls{425, 437, 463, 466};

using Code = std::vector<sock_filter>;

constexpr std::uint32_t kNumber = offsetof(seccomp_data, nr);
constexpr std::uint32_t kCaller = offsetof(seccomp_data, instruction_pointer);
constexpr std::uint32_t argument(int nth) {
  return offsetof(seccomp_data, args) + nth * sizeof(std::uint64_t);
}

Code operator+(Code first, const Code& then) {
  first.insert(first.end(), then.begin(), then.end());
  return first;
}

Code give(std::uint32_t verdict) {
  return {BPF_STMT(BPF_RET | BPF_K, verdict)};
}

/// Runs `then` if the word at `offset` passes the `test` against `value`, or with `outcome` false,
/// if it fails it.
Code when(std::uint32_t offset, std::uint16_t test, std::uint32_t value, const Code& then,
          bool outcome = true) {
  const auto skip = static_cast<std::uint8_t>(then.size());
  Code code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset),
            BPF_JUMP(static_cast<std::uint16_t>(BPF_JMP | test | BPF_K), value, 0, 0)};
  (outcome ? code.back().jf : code.back().jt) = skip;
  return code + then;
}

/// Chooses by whether the call comes from the code between those addresses.
Code from_code(std::uint64_t begin, std::uint64_t end, const Code& if_not, const Code& if_so) {
  constexpr std::uint32_t kHigh = kCaller + sizeof(std::uint32_t);
  return when(kHigh, BPF_JGE, begin >> 32, if_not, false) +
         when(kHigh, BPF_JGT, end >> 32, if_not) +
         when(kHigh, BPF_JEQ, begin >> 32, when(kCaller, BPF_JGE, begin, if_not, false)) +
         when(kHigh, BPF_JEQ, end >> 32, when(kCaller, BPF_JGE, end, if_not)) + if_so;
}

/// The same for the library that has that in its path.
Code from_library(std::string_view name, const Code& if_not, const Code& if_so) {
  struct Search {
    std::string_view name;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  } search{name};
  const auto find = [](dl_phdr_info* module, std::size_t, void* given) {
    auto& found = *static_cast<Search*>(given);
    if (std::string_view(module->dlpi_name).find(found.name) == std::string_view::npos) return 0;
    for (const auto& part : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      const std::uint64_t begin = module->dlpi_addr + part.p_vaddr;
      if (part.p_type == PT_LOAD && (part.p_flags & PF_X) != 0)
        found = {found.name, begin, begin + part.p_memsz};
    }
    return 1;
  };
  dl_iterate_phdr(find, &search);
  return from_code(search.begin, search.end, if_not, if_so);
}

/// And for LeakSanitizer, be it in a shared library or in the program.
Code from_leak_checker(const Code& if_not, const Code& if_so) {
  const auto address = [](const char* code) { return reinterpret_cast<std::uint64_t>(code); };
  const std::uint64_t begin = address(bellows_allocator_code), end = address(bellows_runtime_code);
  const auto checker = reinterpret_cast<std::uint64_t>(&__lsan_do_leak_check);
  return checker >= begin && checker < end ? from_code(begin, end, if_not, if_so)
                                           : from_library("/libasan", if_not, if_so);
}

Code trap_unless_passed() {
  return when(argument(5), BPF_JEQ, kPass, give(SECCOMP_RET_ALLOW)) + give(SECCOMP_RET_TRAP);
}

/// It must come last, since it allows all else.
Code trap_calls_on(Descriptors descriptors, bool is_alone, Descriptors lower = {}) {
  const Code allow = give(SECCOMP_RET_ALLOW);
  Code code;
  for (const DescriptorCall& call : kDescriptorCalls) {
    // An interpreter that runs alone has no stand-ins. Its child would redirect a command's output
    // with all signals blocked, and so die in silence where it should be refused.
    if (call.kind == Use::kCopyTo && is_alone && bellows_runtime_code == nullptr) continue;
    const std::uint32_t descriptor = argument(call.descriptor);
    const Code unless_lower = when(descriptor, BPF_JGE, lower.end, allow) +
                              when(descriptor, BPF_JGE, lower.first, allow, false);
    Code rule =
        when(descriptor, BPF_JGE, descriptors.first, lower.end > 0 ? unless_lower : allow, false) +
        when(descriptor, BPF_JGE, descriptors.end, allow);
    if (call.number == SYS_fcntl) {
      rule = rule + when(argument(1), BPF_JEQ, F_DUPFD,
                         when(argument(1), BPF_JEQ, F_DUPFD_CLOEXEC, allow, false), false);
    }
    // The end is common to all, and is reached by a jump whose length is filled in below.
    code = code + when(kNumber, BPF_JEQ, call.number, rule + Code{BPF_STMT(BPF_JMP | BPF_JA, 0)});
  }
  code = code + allow;
  for (std::size_t nth = 0; nth < code.size(); ++nth) {
    if (code[nth].code == (BPF_JMP | BPF_JA)) code[nth].k = code.size() - nth - 1;
  }
  return code + (is_alone ? from_library("/libc.so", allow, {}) : Code()) +
         when(argument(5) + sizeof(std::uint32_t), BPF_JEQ, kPass, allow) + give(SECCOMP_RET_TRAP);
}

bool install(Code code) {
  code = code + give(SECCOMP_RET_ALLOW);
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  // Without the flag, kernels from 4.17 to 5.15 turn off some speculation, which slows the kernels.
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) ==
              0 ||
          prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

}  // namespace

const ChangingCall* find_changing_call(int number) {
  const auto* const found = std::ranges::find(kChangingCalls, number, &ChangingCall::number);
  return found == kChangingCalls.end() ? nullptr : found;
}

const ReadingCall* find_reading_call(int number) {
  const auto* const found = std::ranges::find(kReadingCalls, number, &ReadingCall::number);
  return found == kReadingCalls.end() ? nullptr : found;
}

const DescriptorCall* find_descriptor_call(int number) {
  const auto* const found = std::ranges::find(kDescriptorCalls, number, &DescriptorCall::number);
  return found == kDescriptorCalls.end() ? nullptr : found;
}

Descriptors range_for_private_files() {
  [[BELLOWS_OWN_DATA]] static const int first = [] {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    return static_cast<int>(std::min<rlim_t>(limit.rlim_max / 2, kMostFirstDescriptor));
  }();
  return {first, 2 * first};
}

// A placeholder can be neither read nor written, as a descriptor that is closed cannot.
Descriptors low_range_for_private_files() {
  [[BELLOWS_OWN_DATA]] static const Descriptors range = [] {
    constexpr Descriptors kWanted{FD_SETSIZE - kMostLowDescriptors, FD_SETSIZE};
    if (range_for_private_files().first < kWanted.end) return Descriptors();
    const long none = syscall(SYS_open, "/dev/null", O_ACCMODE | O_CLOEXEC);
    int next = kWanted.first;
    long taken = -1;
    while (next < kWanted.end && (taken = syscall(SYS_fcntl, none, F_DUPFD_CLOEXEC, next)) == next)
      ++next;
    syscall(SYS_close, none);
    if (next == kWanted.end) return kWanted;
    syscall(SYS_close, taken);
    while (next > kWanted.first) syscall(SYS_close, --next);
    return Descriptors();
  }();
  return range;
}

bool is_placeholder(int descriptor) {
  const long flags = syscall(SYS_fcntl, descriptor, F_GETFL);
  return flags >= 0 && (flags & O_ACCMODE) == O_ACCMODE;
}

// Each rule begins with the call's number, so that Linux 5.11 and later skip the filter for others.
bool install_filter(bool is_alone) {
  const Code scope = is_alone ? from_library("/libc.so", give(SECCOMP_RET_ALLOW), {}) : Code();
  const Code absent = scope + give(SECCOMP_RET_ERRNO | ENOSYS);
  // LeakSanitizer may open its log with the signal blocked.
  const Code trap = scope + from_leak_checker(trap_unless_passed(), give(SECCOMP_RET_ALLOW));
  Code code = when(offsetof(seccomp_data, arch), BPF_JEQ, AUDIT_ARCH_X86_64, absent, false) +
              when(kNumber, BPF_JGE, __X32_SYSCALL_BIT, absent);
  const auto add = [&](int number, const Code& rule) {
    code = code + when(kNumber, BPF_JEQ, number, rule + give(SECCOMP_RET_ALLOW));
  };
  for (const ChangingCall& call : kChangingCalls) {
    add(call.number,
        call.flags == kNone ? trap : when(argument(call.flags), BPF_JSET, kWritingFlags, trap));
  }
  for (const int call : {SYS_execve, SYS_execveat}) add(call, trap);
  for (const int call : kUnseenCalls) add(call, absent);
  // libgfortran, posix_spawn() and Python's subprocess would each replace the handler.
  const Code ignored =
      scope + when(argument(5), BPF_JEQ, kPass, give(SECCOMP_RET_ERRNO), /*outcome=*/false);
  add(SYS_rt_sigaction,
      when(argument(0), BPF_JEQ, SIGSYS, when(argument(1), BPF_JEQ, 0, ignored, false)));
  return install(code +
                 trap_calls_on(range_for_private_files(), is_alone, low_range_for_private_files()));
}

bool install_filter_for(Descriptors descriptors, bool is_alone) {
  return install(trap_calls_on(descriptors, is_alone));
}

void install_filter_for_reads() {
  const Code rule = from_library("/ld-linux", trap_unless_passed(), give(SECCOMP_RET_ALLOW));
  Code code;
  for (const ReadingCall& call : kReadingCalls)
    code = code + when(kNumber, BPF_JEQ, call.number, rule);
  install(code);
}

int install_listener() {
  const Code allow = give(SECCOMP_RET_ALLOW);
  const Code hold = give(SECCOMP_RET_USER_NOTIF);
  Code code = when(offsetof(seccomp_data, arch), BPF_JEQ, AUDIT_ARCH_X86_64, allow, false);
  for (const ChangingCall& call : kChangingCalls) {
    if (call.deed != kOpen && call.deed != kCut && call.deed != kRemove && call.deed != kRename)
      continue;
    const Code rule =
        call.flags == kNone ? hold : when(argument(call.flags), BPF_JSET, kWritingFlags, hold);
    code = code + when(kNumber, BPF_JEQ, call.number, rule + allow);
  }
  for (const int call : kUnseenCalls)
    code = code + when(kNumber, BPF_JEQ, call, give(SECCOMP_RET_ERRNO | ENOSYS));
  code = code + allow;
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const auto install_with = [&](unsigned long flags) {
    return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                    SECCOMP_FILTER_FLAG_NEW_LISTENER | flags, &program));
  };
  // From Linux 5.19 on, a signal then interrupts no call while its file is being copied.
  constexpr unsigned long kWaitsKillably = 1UL << 5;
  const int listener = install_with(kWaitsKillably);
  return listener >= 0 ? listener : install_with(0);
}

void keep_commands_clear_of_filter() {
  const int persona = personality(0xffffffff);
  if ((persona & ADDR_NO_RANDOMIZE) != 0 ||
      std::ifstream("/proc/sys/kernel/randomize_va_space").get() == '0')
    personality(persona | ADDR_COMPAT_LAYOUT);
}

}  // namespace bellows::node::fence
