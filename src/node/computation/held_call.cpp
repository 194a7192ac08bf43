// All calls here are bare, since a preloaded library's stand-ins may use the heap.

#include "node/computation/held_call.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace bellows::node {
namespace {

using enum call_filter::Call::Kind;
constexpr int kNone = FileSyscall::kNone;

constexpr auto kFileSyscalls = std::to_array<FileSyscall>({
    {SYS_openat, kOpen, 0, 1, 2},
    {SYS_openat2, kOpen, 0, 1, 2},
    {SYS_newfstatat, kAsk, 0, 1},
    {SYS_statx, kAsk, 0, 1},
    {SYS_faccessat, kAsk, 0, 1},
    {SYS_faccessat2, kAsk, 0, 1},
    {SYS_getdents64, kList, 0, kNone},
    {SYS_mkdirat, kMake, 0, 1},
    {SYS_unlinkat, kRemove, 0, 1},
#ifdef SYS_open
    {SYS_open, kOpen, kNone, 0, 1},
    {SYS_stat, kAsk, kNone, 0},
    {SYS_lstat, kAsk, kNone, 0},
    {SYS_access, kAsk, kNone, 0},
    {SYS_getdents, kList, 0, kNone},
    {SYS_mkdir, kMake, kNone, 0},
    {SYS_unlink, kRemove, kNone, 0},
#endif
});

int memory = -1;  ///< Read as a file, so that a bad address is no crash.
std::uint64_t loader_begin = 0;
std::uint64_t loader_end = 0;

int find_loader(dl_phdr_info* module, std::size_t /*size*/, void* /*unused*/) {
  if (module->dlpi_addr == 0 || module->dlpi_addr != getauxval(AT_BASE)) return 0;
  loader_begin = module->dlpi_addr;
  for (const auto& part : std::span(module->dlpi_phdr, module->dlpi_phnum))
    loader_end = std::max(loader_end, loader_begin + part.p_vaddr + part.p_memsz);
  return 1;
}

bool is_in_loader(std::uint64_t code) {
  return code >= loader_begin && code < loader_end;
}

}  // namespace

std::span<const FileSyscall> file_syscalls() {
  return kFileSyscalls;
}

bool HeldCall::prepare() {
  memory = open("/proc/self/mem", O_RDONLY | O_CLOEXEC);
  return memory >= 0 && dl_iterate_phdr(find_loader, nullptr) == 1;
}

HeldCall::HeldCall(const seccomp_data& call) {
  const auto* const form = std::ranges::find(kFileSyscalls, call.nr, &FileSyscall::number);
  if (form == kFileSyscalls.end() || is_in_loader(call.instruction_pointer)) return;
  kind = form->kind;
  if (form->flags != kNone) flags = call.args[form->flags];
  if (call.nr == SYS_openat2) syscall(SYS_pread64, memory, &flags, sizeof flags, call.args[2]);
  const int folder = form->folder == kNone ? AT_FDCWD : static_cast<int>(call.args[form->folder]);
  if (!read_path(folder, form->path == kNone ? std::nullopt : std::optional(call.args[form->path])))
    path_[0] = '\0';
  struct stat found{};
  if (syscall(SYS_newfstatat, AT_FDCWD, path_.data(), &found, 0) == 0) status = found;
}

bool HeldCall::read_path(int folder, std::optional<std::uint64_t> address) {
  std::array<char, PATH_MAX> given{};
  if (address) syscall(SYS_pread64, memory, given.data(), given.size() - 1, *address);
  if (address && given[0] == '\0') return false;  // As for fstat().
  std::array<char, PATH_MAX> base{};
  if (given[0] != '/') {
    std::array<char, 32> link{"/proc/self/cwd"};
    if (folder != AT_FDCWD) fmt::format_to(link.data(), "/proc/self/fd/{}", folder);
    if (syscall(SYS_readlinkat, AT_FDCWD, link.data(), base.data(), base.size() - 1) <= 0)
      return false;
  }
  fmt::format_to_n(path_.data(), path_.size() - 1, "{}/{}", base.data(), given.data());
  return path_[0] == '/';
}

}  // namespace bellows::node
