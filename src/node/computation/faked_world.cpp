#include "node/computation/faked_world.hpp"

#include <linux/futex.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bitset>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <optional>
#include <string_view>

#include "base/own_data.hpp"
#include "node/computation/private_folder.hpp"

namespace bellows::node::faked_world {
namespace {

/// Of a file that is written into memory. The copy ends at more.
constexpr rlim_t kMostFileBytes = rlim_t{256} << 20;

/// One that the copy has written. HDF5 and NumPy's savetxt() ask after it by its name.
struct Draft {
  std::size_t name_hash = 0;
  long descriptor = -1;
};

struct State {
  Sight sight;
  std::array<Draft, 16> drafts;  ///< The latest.
  std::size_t drafts_made = 0;
  std::bitset<1024> lost_inputs;
};
[[BELLOWS_OWN_DATA]] State own;

long outcome_of(long answer) {
  return answer < 0 ? -errno : answer;
}

const char* text_at(greg_t address) {
  return reinterpret_cast<const char*>(address);
}

bool is_wary() {
  return own.sight.files_unchanged_since != 0;
}

// ---- Files.

std::optional<struct statx> status_of(const char* path, int flags = 0) {
  struct statx file{};
  if (syscall(SYS_statx, AT_FDCWD, path, flags, STATX_BASIC_STATS | STATX_BTIME, &file, kVetted) !=
      0)
    return std::nullopt;
  return file;
}

bool is_recent(const statx_timestamp& time) {
  constexpr Seconds kTick = 0.02;  // Files are stamped by a coarse clock.
  const Seconds fraction = time.tv_nsec == 0 ? 1 : static_cast<Seconds>(time.tv_nsec) * 1e-9;
  return static_cast<Seconds>(time.tv_sec) + fraction + kTick >= own.sight.files_unchanged_since;
}

/// It is a measurement, as a clock's reading is.
bool tells_of_machine(std::string_view path) {
  return own.sight.may_measure &&
         (path == "/proc" || path.starts_with("/proc/") || path.starts_with("/sys/"));
}

bool has_changed(const char* path) {
  return !tells_of_machine(path) &&
         std::ranges::any_of(std::array{0, AT_SYMLINK_NOFOLLOW}, [&](int flags) {
           const auto file = status_of(path, flags);
           return file && is_recent(file->stx_ctime);
         });
}

bool has_folder_changed(std::string_view path) {
  std::array<char, PATH_MAX> folder{'.'};
  path.substr(0, path.rfind('/') + 1).copy(folder.data(), folder.size() - 1);
  return !path.empty() && has_changed(folder.data());
}

/// A folder changes with each file that is made in it.
bool is_as_it_was(const char* path, const struct statx& file) {
  if (!has_changed(path)) return true;
  const bool is_old = (file.stx_mask & STATX_BTIME) != 0 && !is_recent(file.stx_btime);
  return own.sight.may_measure && S_ISDIR(file.stx_mode) && (is_old || !has_folder_changed(path));
}

/// Ends a wary copy if the original may have found another file there.
void look_at(const char* path) {
  if (!is_wary() || path == nullptr || is_draft(path)) return;
  const auto file = status_of(path);
  if (file ? !is_as_it_was(path, *file) : has_folder_changed(path)) fence::end_process();
}

Draft* find_draft(const char* path) {
  if (path == nullptr || own.drafts_made == 0 || !is_draft(path)) return nullptr;
  const auto found =
      std::ranges::find(own.drafts, std::hash<std::string_view>()(path), &Draft::name_hash);
  return found != own.drafts.end() ? &*found : nullptr;
}

/// Only one that begins empty is remembered. A name that is opened again may be that of the same
/// draft or of the next, so the original's may hold more.
long note_draft(const char* path, greg_t flags, long descriptor) {
  const auto forget = [](Draft& draft) {
    if (draft.descriptor >= 0)
      syscall(SYS_close, draft.descriptor, 0L, 0L, 0L, 0L, fence::pass_with_flags(0));
    draft = {};
  };
  if (Draft* const earlier = find_draft(path)) forget(*earlier);
  if (descriptor < 0 || (flags & (O_TRUNC | O_EXCL)) == 0) return descriptor;
  Draft& draft = own.drafts[own.drafts_made++ % own.drafts.size()];
  forget(draft);
  draft = {std::hash<std::string_view>()(path), syscall(SYS_dup, descriptor)};
  return descriptor;
}

/// For one of kAskingCalls, or lseek().
long ask(int call, const greg_t* all) {
  if (const Draft* draft = call == SYS_newfstatat ? find_draft(text_at(all[REG_RSI])) : nullptr) {
    return outcome_of(syscall(SYS_fstat, draft->descriptor, all[REG_RDX]));
  }
  const bool has_descriptor = call != SYS_access && call != SYS_getcwd;
  const auto descriptor = static_cast<int>(all[REG_RDI]);
  if (is_wary() && has_descriptor && descriptor >= 0) {
    if (own.lost_inputs[descriptor % own.lost_inputs.size()]) fence::end_process();
    if (descriptor > STDERR_FILENO && !own.sight.may_measure) fence::end_process();
  }
  if (call != SYS_lseek && call != SYS_getcwd)
    look_at(text_at(all[has_descriptor ? REG_RSI : REG_RDI]));
  return outcome_of(
      syscall(call, all[REG_RDI], all[REG_RSI], all[REG_RDX], all[REG_R10], all[REG_R8], kVetted));
}

/// It leads nowhere, or into memory.
long open_to_write(const char* path, greg_t flags) {
  if (!is_draft(path)) {
    const auto file = status_of(path);
    if (!file || !S_ISCHR(file->stx_mode)) fence::end_process();
  } else if ((flags & O_CREAT) == 0) {
    return -ENOENT;
  } else if ((flags & O_ACCMODE) == O_RDWR || own.sight.may_measure) {  // It may ask for the size.
    return note_draft(path, flags, outcome_of(syscall(SYS_memfd_create, "draft", 0)));
  }
  return syscall(SYS_dup, STDERR_FILENO);
}

long open_file(greg_t folder, const char* path, greg_t flags) {
  if (static_cast<int>(folder) != AT_FDCWD) fence::end_process();
  if ((flags & fence::kWritingFlags) != 0) return open_to_write(path, flags);
  if (is_wary() && (status_of(path) ? has_changed(path) : has_folder_changed(path)))
    fence::end_process();
  const long descriptor = syscall(SYS_open, path, flags | O_NONBLOCK, 0L, 0L, 0L, kVetted);
  if (descriptor < 0 && (is_draft(path) || errno != ENOENT)) fence::end_process();
  return descriptor < 0 ? -ENOENT : descriptor;
}

bool is_of_machine(greg_t descriptor) {
  struct statfs system{};
  return own.sight.may_roam() && syscall(SYS_fstatfs, descriptor, &system) == 0 &&
         (system.f_type == PROC_SUPER_MAGIC || system.f_type == CGROUP2_SUPER_MAGIC);
}

/// What the copy has inherited leads nowhere, and would give it other bytes than the original gets.
long read_file(greg_t descriptor, std::array<greg_t, 2> room, greg_t offset) {
  struct stat file{};
  if (syscall(SYS_fstat, descriptor, &file) != 0) fence::end_process();
  if (!S_ISREG(file.st_mode) || (file.st_size == 0 && !is_of_machine(descriptor)))
    fence::end_process();
  const long bytes = syscall(SYS_preadv2, descriptor, &room, 1, offset, 0, 0);
  if (bytes < 0) fence::end_process();
  return bytes;
}

// ---- Threads.

bool is_only_thread() {
  const auto threads = status_of("/proc/self/task");
  return !threads || threads->stx_nlink <= 3;
}

/// The threads that main() had started are not in the copy, so to wait for one is to be stuck.
long wait_for_thread(const greg_t* all) {
  const auto command = all[REG_RSI] & FUTEX_CMD_MASK;
  const bool waits = command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET;
  if (waits && is_only_thread() &&
      *reinterpret_cast<const std::atomic<int>*>(all[REG_RDI]) == static_cast<int>(all[REG_RDX]))
    fence::end_process();
  if (!waits && command != FUTEX_WAKE) fence::end_process();
  if (!waits || all[REG_R10] != 0) {
    return outcome_of(syscall(SYS_futex, all[REG_RDI], all[REG_RSI], all[REG_RDX], all[REG_R10],
                              kVetted, all[REG_R9]));
  }
  // Any waiter must expect to be woken for nothing.
  constexpr timespec kUntilNextLook{.tv_nsec = 10'000'000};
  syscall(SYS_futex, all[REG_RDI], FUTEX_WAIT | (all[REG_RSI] & FUTEX_PRIVATE_FLAG), all[REG_RDX],
          &kUntilNextLook, kVetted, 0);
  return 0;
}

/// A thread that outlives the call would otherwise spin.
long sleep_unless_first_thread(const greg_t* all) {
  if (gettid() == getpid()) return 0;
  return outcome_of(syscall(SYS_clock_nanosleep, all[REG_RDI], all[REG_RSI], all[REG_RDX],
                            all[REG_R10], kVetted));
}

/// It makes calls that the C library never does, and that are allowed for that reason.
long answer(int call, const greg_t* all) {
  switch (call) {
    case SYS_openat:
      return open_file(all[REG_RDI], text_at(all[REG_RSI]), all[REG_RDX]);
    case SYS_creat:
      return open_to_write(text_at(all[REG_RDI]), O_WRONLY | O_CREAT | O_TRUNC);
    case SYS_read:
    case SYS_pread64:
      return read_file(all[REG_RDI], {all[REG_RSI], all[REG_RDX]},
                       call == SYS_read ? -1 : all[REG_R10]);
    case SYS_write:  // The fence traps these, for a draft that the original had open.
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_ftruncate:
    case SYS_fsync:
    case SYS_close:
      return outcome_of(syscall(call, all[REG_RDI], all[REG_RSI], all[REG_RDX], all[REG_R10], 0L,
                                fence::pass_with_flags(0)));
    case SYS_futex:
      return wait_for_thread(all);
    case SYS_clock_nanosleep:
      return sleep_unless_first_thread(all);
    case SYS_clone3:  // No filter can see its flags. The C library then tries clone().
      return -ENOSYS;
    default:
      if (call == SYS_lseek ? !own.sight.may_measure : std::ranges::count(kAskingCalls, call) == 0)
        fence::end_process();
      return ask(call, all);
  }
}

void on_trapped_call(int /*signal*/, siginfo_t* info, void* context) {
  const int error = errno;
  greg_t* const all = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (const std::string line = is_wary() ? "" : fence::refusal_for(*info, context); !line.empty())
    fence::refuse(line.c_str());
  all[REG_RAX] = answer(info->si_syscall, all);
  errno = error;
}

}  // namespace

void note_lost_input(int descriptor) {
  own.lost_inputs[descriptor % own.lost_inputs.size()] = true;
}

void answer_trapped_calls(const Sight& sight) {
  own.sight = sight;
  const rlimit size{kMostFileBytes, kMostFileBytes};
  setrlimit(RLIMIT_FSIZE, &size);
  fence::divert(on_trapped_call, SA_NODEFER);  // To judge a call, the fence asks after files.
}

}  // namespace bellows::node::faked_world
