#include "node/computation/private_files.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <bitset>
#include <climits>
#include <cstdio>
#include <filesystem>
#include <span>
#include <system_error>

#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "base/protection_keys.hpp"
#include "grid/call.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/draft_folders.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/private_folder.hpp"

namespace bellows::node::private_files {
namespace {

using fence::Deed;
using Kind = fence::DescriptorCall::Kind;

/// In memory that the program's children share.
struct Failures {
  std::atomic<std::uint64_t> count = 0;
  std::atomic<int> last_error = 0;
};

struct State {
  Failures* failures = nullptr;
  pid_t process = 0;
  bool is_alone = false;
};
[[BELLOWS_OWN_DATA]] constinit State state;

/// By their places in the low range.
[[BELLOWS_OWN_DATA]] constinit std::array<std::atomic<bool>, fence::kMostLowDescriptors> is_lent{};

/// Those below the range that have a filter of their own.
thread_local std::bitset<fence::kMostFirstDescriptor> singled_out;

/// It is the truth about the call, which every node would hear.
bool is_programs(int error) {
  constexpr std::array kErrors{EBADF,  EFAULT,     EINVAL, EISDIR,       ESPIPE,    ENOENT,
                               ELOOP,  ENOTDIR,    EEXIST, ENAMETOOLONG, ENOTEMPTY, EXDEV,
                               ENOSYS, EOPNOTSUPP, EINTR,  EAGAIN,       EPIPE};
  return std::ranges::count(kErrors, error) > 0;
}

void count_failure(int error) {
  state.failures->last_error = error;
  ++state.failures->count;
}

long noted(long outcome) {
  if (outcome < 0 && !is_programs(static_cast<int>(-outcome)))
    count_failure(static_cast<int>(-outcome));
  return outcome;
}

long make(long number, long first, long second = 0, long third = 0) {
  const long outcome = syscall(number, first, second, third, 0L, 0L, fence::pass_with_flags(0));
  return outcome < 0 ? -errno : outcome;
}

/// The name of a descriptor's file.
class Name {
 public:
  explicit Name(int descriptor) {
    std::array<char, 32> link{};
    std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
    bytes_ = std::max<long>(0, syscall(SYS_readlink, link.data(), text_.data(), text_.size()));
  }

  std::string_view text() const { return {text_.data(), bytes_}; }
  bool is_private() const {
    return is_draft(text()) || is_scratch(text()) || text().ends_with(" (deleted)");
  }

 private:
  std::array<char, PATH_MAX> text_{};
  std::size_t bytes_ = 0;
};

/// For a descriptor whose number the program has chosen, as for its standard output.
long watch_in_place(int descriptor) {
  const fence::Descriptors range = fence::range_for_private_files();
  const bool is_low = descriptor < range.first;
  // A child of vfork() shares the set, but not the filters.
  const bool is_noted = is_low && getpid() == state.process;
  if (fence::is_for_private_files(descriptor) || (is_noted && singled_out[descriptor]))
    return descriptor;
  if (!fence::install_filter_for({descriptor, descriptor + 1}, state.is_alone)) noted(-EMFILE);
  if (is_noted) singled_out[descriptor] = true;
  return descriptor;
}

void allow_descriptors_below(int end) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= static_cast<rlim_t>(end)) return;
  limit.rlim_cur = std::min<rlim_t>(end, limit.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limit);
}

/// Gives a copy in the low range, or a negative number. A child of vfork() would share `is_lent`.
long lend_low(int descriptor, bool closes_on_exec) {
  const fence::Descriptors low = fence::low_range_for_private_files();
  for (int one = low.first; one + 1 < low.end && getpid() == state.process; ++one) {
    // One that is no placeholder has been taken by the program, and is free once that closes it.
    if (is_lent.at(one - low.first).exchange(true) || !fence::is_placeholder(one)) continue;
    return make(SYS_dup3, descriptor, one, closes_on_exec ? O_CLOEXEC : 0);
  }
  return -1;
}

/// The placeholder comes back at once, or the runtime might be given that number.
long close_low(int descriptor) {
  const fence::Descriptors low = fence::low_range_for_private_files();
  if (fence::is_placeholder(descriptor)) return -EBADF;
  // dup3() would hide the error of closing.
  const long copy =
      make(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, fence::range_for_private_files().first);
  if (copy < 0 || !fence::is_placeholder(low.end - 1)) {
    if (copy >= 0) make(SYS_close, copy);
    return make(SYS_close, descriptor);
  }
  const long outcome = make(SYS_close, copy);
  make(SYS_dup3, low.end - 1, descriptor, O_CLOEXEC);
  if (getpid() == state.process) is_lent.at(descriptor - low.first) = false;
  return outcome;
}

/// Gives the descriptor that the program is to have in place of that new one.
long watch(int descriptor) {
  const fence::Descriptors range = fence::range_for_private_files();
  if (descriptor <= STDERR_FILENO || descriptor >= range.first) return watch_in_place(descriptor);
  allow_descriptors_below(range.end);
  const bool closes_on_exec = (make(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) != 0;
  long moved = lend_low(descriptor, closes_on_exec);
  if (moved < 0)
    moved = make(SYS_fcntl, descriptor, closes_on_exec ? F_DUPFD_CLOEXEC : F_DUPFD, range.first);
  if (moved < 0) return watch_in_place(descriptor);
  make(SYS_close, descriptor);
  return watch_in_place(static_cast<int>(moved));
}

/// Some streams give up at an interruption, as of a call to a file server.
long make_to_the_end(const fence::Trapped& trapped) {
  long outcome = trapped.make();
  while (outcome == -EINTR) outcome = trapped.make();
  return outcome;
}

/// The program has not been told the truth about a name that it has chosen.
bool is_disks_refusal(const fence::Change& change, const std::string& name, long outcome) {
  if (outcome == -ENOENT)
    return is_scratch(name) && !fence::status_of(std::string(scratch_folder()));
  const bool is_plain = (change.flags & (O_CREAT | O_DIRECT)) == O_CREAT;
  return is_draft(name) && is_plain && (outcome == -ENAMETOOLONG || outcome == -EINVAL);
}

void before_change_of_draft(const fence::Change& change, const std::string& name) {
  const bool may_make =
      change.deed == Deed::kOpen ? (change.flags & O_CREAT) != 0 : change.deed != Deed::kRemove;
  if (change.deed != Deed::kRemove && getpid() == state.process) {
    draft_folders::refuse_if_spent(name, may_make);
    if (may_make && draft_folders::has_lost(name)) count_failure(ENOENT);
  }
  if (getpid() != state.process) {
    noted(draft_folders::mark_as_shared(name));
  } else if (!grid::own_call()) {
    draft_folders::note_helper(name);
  }
}

void note_files(const fence::Trapped& trapped, const fence::ChangingCall& call,
                const std::string& name) {
  if (getpid() != state.process) return;
  if (call.deed == Deed::kRename) {
    const std::string source = name_of(trapped.folder(call.source), trapped.path(call.source));
    if (is_draft(source)) draft_folders::note_file(source, false);
  }
  if (is_draft(name)) draft_folders::note_file(name, call.deed != Deed::kRemove);
}

/// A disk that fills takes a part, and only the next write would say why.
bool is_cut_short(const fence::Trapped& trapped, Kind kind, long outcome) {
  constexpr long kMostAtOnce = INT_MAX & -4096;
  if (outcome < 0 || outcome >= kMostAtOnce) return false;
  if (kind == Kind::kWrite) return outcome < trapped.arguments[2];
  if (kind != Kind::kWriteParts) return false;
  const std::span parts(trapped.at<const iovec*>(1), static_cast<int>(trapped.arguments[2]));
  for (const iovec& part : parts) outcome -= static_cast<long>(part.iov_len);
  return outcome < 0;
}

}  // namespace

void prepare(bool is_alone) {
  void* const shared =
      mmap(nullptr, sizeof(Failures), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) fence::refuse("there is no memory for the program to start");
  state = {new (shared) Failures, getpid(), is_alone};
}

void adopt() {
  state.process = getpid();
}

bool are_watched() {
  return state.failures != nullptr;
}

std::uint64_t failures() {
  return are_watched() ? state.failures->count.load() : 0;
}

int last_error() {
  return state.failures->last_error;
}

std::string explain_failure(std::string_view what, int error) {
  const bool is_full = error == ENOSPC || error == EDQUOT;
  return fmt::format(
      "the disk of {} {} ({}), so {} may have been cut short: {}, or choose another with TMPDIR or "
      "--scratch",
      variable("TMPDIR"), is_full ? "is full" : "has refused a write",
      std::generic_category().message(error), what, is_full ? "make room there" : "mend that");
}

long change(const fence::Trapped& trapped, const fence::ChangingCall& call,
            const std::string& name) {
  const fence::Change change = trapped.change(call, call.name);
  const bool is_private = is_draft(name) || is_scratch(name);
  const bool is_nameless = (change.flags & O_TMPFILE) == O_TMPFILE;
  if (call.deed == Deed::kAlter || !(is_private || is_nameless)) return trapped.make();
  if (is_draft(name)) before_change_of_draft(change, name);
  const long outcome = make_to_the_end(trapped);
  if (outcome >= 0 && !is_nameless) note_files(trapped, call, name);
  // Some file systems have no links.
  const bool is_link = call.deed == Deed::kLink || call.deed == Deed::kMake;
  if (is_private && !(is_link && outcome == -EPERM)) noted(outcome);
  if (is_private && is_disks_refusal(change, name, outcome))
    count_failure(static_cast<int>(-outcome));
  return call.deed == Deed::kOpen && outcome >= 0 ? watch(static_cast<int>(outcome)) : outcome;
}

long use(const fence::Trapped& trapped, const fence::DescriptorCall& call, bool is_inherited) {
  const auto descriptor = static_cast<int>(trapped.arguments[call.descriptor]);
  if (call.kind == Kind::kClose) {
    const Name name(descriptor);
    if (is_draft(name.text()) && !grid::own_call() && getpid() == state.process)
      draft_folders::note_helper(name.text());
    const bool is_low = fence::low_range_for_private_files().contains(descriptor);
    const long outcome = is_low ? close_low(descriptor) : trapped.make();
    return name.is_private() ? noted(outcome) : outcome;
  }
  claim_rights_in_handler();  // The bytes may be a tile's cells.
  long outcome = trapped.make();
  if (outcome == -EINTR && Name(descriptor).is_private()) outcome = make_to_the_end(trapped);
  const bool is_copy = outcome >= 0 && (call.kind == Kind::kCopy || call.kind == Kind::kCopyTo);
  const bool is_short = is_cut_short(trapped, call.kind, outcome);
  if (is_copy && (is_inherited || Name(descriptor).is_private())) {
    const auto copy = static_cast<int>(outcome);
    return call.kind == Kind::kCopy ? watch(copy) : watch_in_place(copy);
  }
  if ((outcome < 0 || is_short) && Name(descriptor).is_private())
    noted(is_short ? -ENOSPC : outcome);
  return outcome;
}

}  // namespace bellows::node::private_files
