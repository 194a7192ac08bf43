#include "node/computation/faked_world.hpp"

#include <linux/futex.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/wait.h>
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
#include "node/computation/inputs.hpp"

namespace bellows::node::faked_world {
namespace {

/// No process has it.
constexpr long kFakedChild = INT_MAX;
/// Of a file that is written into memory. The copy ends at more.
constexpr rlim_t kMostFileBytes = rlim_t{256} << 20;
/// run() takes it out of the environment.
const char* const kKeptInputs = std::getenv(kKeptInputsVariable);

/// Of files, by a number that stands for each. Threads may add to it at once.
class Files {
 public:
  void add(std::size_t number) { has_[number % has_.size()] = true; }
  bool has(std::size_t number) const { return has_[number % has_.size()]; }
  bool are_among(const Files& others) const {
    return std::ranges::equal(has_, others.has_,
                              [](bool one, bool other) { return !one || other; });
  }

 private:
  std::array<std::atomic<bool>, 4093> has_{};
};

struct State {
  Sight sight;
  std::bitset<1024> lost_inputs;
  bool is_answering = false;
  Files seen_changed;  ///< These two are by inode.
  Files written;
  Files seen_missing;  ///< And these by name.
  Files made;
  std::array<std::atomic<std::size_t>, Sight::kMostGuesses> guessed{};
  std::atomic<std::size_t> deeds = 0;
  std::atomic<bool> has_told_error = false;
};
[[BELLOWS_OWN_DATA]] State own;

[[noreturn]] void end_copy() {
  for (;;) syscall(SYS_exit_group, 0);
}

long outcome_of(long answer) {
  return answer < 0 ? -errno : answer;
}

const char* text_at(greg_t address) {
  return reinterpret_cast<const char*>(address);
}

std::size_t hash_of(std::string_view path) {
  return std::hash<std::string_view>()(path.substr(path.rfind('/') + 1));
}

bool is_wary() {
  return own.sight.files_unchanged_since != 0;
}

/// The same question gets the same answer.
bool guesses_yes(std::size_t question) {
  if (!is_wary()) return true;
  for (unsigned nth = 0; own.sight.may_measure && nth < own.guessed.size(); ++nth) {
    std::size_t earlier = 0;
    if (own.guessed[nth].compare_exchange_strong(earlier, question) || earlier == question)
      return (own.sight.noes >> nth & 1U) == 0;
  }
  end_copy();
}

bool seems_to_work(const char* path = "") {
  return is_runtimes(path) || guesses_yes(++own.deeds);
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
  return !tells_of_machine(path) && !is_runtimes(path) &&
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

/// NumPy looks for these whenever it opens a text.
bool is_packed_output(std::string_view path) {
  return std::ranges::any_of(std::array{".gz", ".bz2", ".xz", ".lzma"}, [&](std::string_view end) {
    return path.ends_with(end) && own.made.has(hash_of(path.substr(0, path.size() - end.size())));
  });
}

/// False if the file is to seem absent.
bool look_at(const char* path) {
  if (!is_wary() || path == nullptr) return true;
  const auto file = status_of(path);
  if (file && is_as_it_was(path, *file)) return true;
  // Of a new folder, as of an old one, it matters only whether it was there, and that is guessed.
  if (file && !(own.sight.may_measure && S_ISDIR(file->stx_mode)))
    own.seen_changed.add(file->stx_ino);
  if (!has_folder_changed(path)) return true;
  if (file) return guesses_yes(hash_of(path));
  if (!own.sight.may_measure) end_copy();
  if (!is_packed_output(path)) own.seen_missing.add(hash_of(path));
  return true;
}

void note_as_made(const char* path) {
  own.made.add(hash_of(path));
  if (const auto file = status_of(path)) own.written.add(file->stx_ino);
}

/// For one of kAskingCalls, or lseek().
long ask(int call, const greg_t* all) {
  const bool has_descriptor = call != SYS_access && call != SYS_getcwd;
  const auto descriptor = static_cast<int>(all[REG_RDI]);
  if (has_descriptor && descriptor >= 0 && own.lost_inputs[descriptor % own.lost_inputs.size()])
    end_copy();
  if (has_descriptor && descriptor > STDERR_FILENO && !own.sight.may_measure) end_copy();
  if (call != SYS_lseek && call != SYS_getcwd &&
      !look_at(text_at(all[has_descriptor ? REG_RSI : REG_RDI])))
    return -ENOENT;
  return outcome_of(
      syscall(call, all[REG_RDI], all[REG_RSI], all[REG_RDX], all[REG_R10], all[REG_R8], kVetted));
}

/// It leads nowhere, or into memory.
long open_to_write(const char* path, greg_t flags) {
  // Such an opening may be how the program asks whether the file exists.
  if ((flags & O_CREAT) == 0) {
    if (!look_at(path)) return -ENOENT;
    if (!status_of(path)) {
      if (errno != ENOENT) end_copy();
      return -ENOENT;
    }
  }
  note_as_made(path);
  if ((flags & O_EXCL) != 0 && !seems_to_work(path)) return -EEXIST;
  if (own.sight.failing == Sight::Failing::kOpening) return -EACCES;
  const bool may_be_read = (flags & O_ACCMODE) == O_RDWR && (flags & (O_TRUNC | O_EXCL)) != 0;
  if (may_be_read && own.sight.failing == Sight::Failing::kNothing)
    return outcome_of(syscall(SYS_memfd_create, "output", 0));
  return syscall(SYS_dup, STDERR_FILENO);
}

long open_file(greg_t folder, const char* path, greg_t flags) {
  const bool is_plain_creation = (flags & (O_CREAT | O_EXCL)) == O_CREAT;
  if (static_cast<int>(folder) != AT_FDCWD && !is_plain_creation) end_copy();
  if ((flags & kWritingFlags) != 0) return open_to_write(path, flags);
  if (is_wary() && (status_of(path) ? has_changed(path) : has_folder_changed(path))) end_copy();
  const long descriptor = syscall(SYS_open, path, flags | O_NONBLOCK);
  if (descriptor < 0 && ((own.made.has(hash_of(path)) && !is_runtimes(path)) || errno != ENOENT))
    end_copy();
  return descriptor < 0 ? -ENOENT : descriptor;
}

bool is_of_machine(greg_t descriptor) {
  struct statfs system{};
  return own.sight.may_roam() && syscall(SYS_fstatfs, descriptor, &system) == 0 &&
         (system.f_type == PROC_SUPER_MAGIC || system.f_type == CGROUP2_SUPER_MAGIC);
}

/// What the copy has inherited leads nowhere, and would give it other bytes than the original gets.
/// So would a command's pipe, but for the one by which Python learns that the command has started.
long read_file(greg_t descriptor, std::array<greg_t, 2> room, greg_t offset) {
  constexpr greg_t kPythonsRoomForAnError = 50'000;
  struct stat file{};
  if (syscall(SYS_fstat, descriptor, &file) != 0) end_copy();
  if (S_ISFIFO(file.st_mode) && room[1] == kPythonsRoomForAnError) {
    constexpr std::string_view kNotFound = "OSError:2:";
    own.has_told_error = !own.has_told_error && !seems_to_work();
    return own.has_told_error
               ? static_cast<long>(kNotFound.copy(reinterpret_cast<char*>(room[0]), room[1]))
               : 0;
  }
  if (!S_ISREG(file.st_mode) || (file.st_size == 0 && !is_of_machine(descriptor))) end_copy();
  const long bytes = syscall(SYS_preadv2, descriptor, &room, 1, offset, 0, 0);
  if (bytes < 0) end_copy();
  return bytes;
}

long make_folder(const char* path) {
  if (const auto file = status_of(path); is_wary() && file && is_as_it_was(path, *file))
    return -EEXIST;
  if (is_wary() && status_of(path) && !has_folder_changed(path)) return -EEXIST;
  note_as_made(path);
  return seems_to_work(path) ? 0 : -EEXIST;
}

// ---- Threads and commands.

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
    end_copy();
  if (!waits && command != FUTEX_WAKE) end_copy();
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

long wait_for_command(greg_t child, int* status) {
  if (static_cast<pid_t>(child) != kFakedChild) end_copy();
  if (status != nullptr) *status = W_EXITCODE(seems_to_work() ? 0 : 1, 0);
  return kFakedChild;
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
    case SYS_mkdir:
      return make_folder(text_at(all[REG_RDI]));
    case SYS_rename:
    case SYS_link:
    case SYS_symlink:
      note_as_made(text_at(all[REG_RSI]));
      return seems_to_work(text_at(all[REG_RSI])) ? 0 : call == SYS_rename ? -ENOENT : -EEXIST;
    case SYS_unlink:
    case SYS_rmdir:
      return seems_to_work(text_at(all[REG_RDI])) ? 0 : -ENOENT;
    case SYS_futex:
      return wait_for_thread(all);
    case SYS_clock_nanosleep:
      return sleep_unless_first_thread(all);
    case SYS_clone3:  // No filter can see its flags. The C library then tries clone().
      return -ENOSYS;
    case SYS_clone:  // A child of fork() may compute for its parent.
      if ((all[REG_RDI] & CLONE_VFORK) == 0) end_copy();
      [[fallthrough]];
    case SYS_vfork:
      if (!own.sight.may_roam()) end_copy();
      return kFakedChild;
    case SYS_wait4:
      return wait_for_command(all[REG_RDI], reinterpret_cast<int*>(all[REG_RSI]));
    default:
      if (call == SYS_lseek ? !own.sight.may_measure : std::ranges::count(kAskingCalls, call) == 0)
        end_copy();
      return ask(call, all);
  }
}

void on_trapped_call(int /*signal*/, siginfo_t* info, void* context) {
  const int error = errno;
  greg_t* const all = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  all[REG_RAX] = answer(info->si_syscall, all);
  errno = error;
}

void fill_the_disk() {
  const long full = syscall(SYS_open, "/dev/full", O_WRONLY);
  if (full < 0) end_copy();
  for (std::size_t descriptor = 0; descriptor < own.lost_inputs.size(); ++descriptor) {
    struct stat file{};
    if (syscall(SYS_fstat, descriptor, &file) == 0 && S_ISCHR(file.st_mode))
      syscall(SYS_dup2, full, descriptor);
  }
}

}  // namespace

void note_lost_input(int descriptor) {
  own.lost_inputs[descriptor % own.lost_inputs.size()] = true;
}

void answer_trapped_calls(const Sight& sight) {
  own.sight = sight;
  own.is_answering = true;
  if (sight.failing == Sight::Failing::kWriting) fill_the_disk();
  const rlimit size{kMostFileBytes, kMostFileBytes};
  setrlimit(RLIMIT_FSIZE, &size);
  struct sigaction action{};
  action.sa_sigaction = on_trapped_call;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSYS, &action, nullptr);
}

bool is_here() {
  return own.is_answering;
}

bool is_runtimes(std::string_view path) {
  const std::string_view kept = kKeptInputs == nullptr ? "" : kKeptInputs;
  return !kept.empty() && path.starts_with(kept.substr(0, kept.rfind('/'))) &&
         !path.starts_with(kept);
}

void end_if_misled() {
  if (is_wary() &&
      !(own.seen_changed.are_among(own.written) && own.seen_missing.are_among(own.made)))
    end_copy();
}

unsigned guesses() {
  return std::ranges::count_if(own.guessed, [](std::size_t question) { return question != 0; });
}

}  // namespace bellows::node::faked_world
