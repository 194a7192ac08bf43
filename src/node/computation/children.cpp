#include "node/computation/children.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/deaf_thread.hpp"
#include "base/own_data.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/pretences.hpp"

namespace bellows::node::children {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kNeededApiLevel = 6;
constexpr int kNone = -1;
constexpr Answer kMaxTrialBytes = Answer{256} << 20;
/// Only a judge says that it has removed this.
constexpr const char* kQuestion = "/proc/is-confined";

enum class Kind : std::uint8_t { kOpen, kTruncate, kRemove, kRename, kMake, kLink, kRun };

/// With the arguments that hold its paths. In one that `is_at`, a folder precedes each.
struct Change {
  int number;
  Kind kind;
  bool is_at;
  int path;
  int other = kNone;  ///< The flags of an opening, or a new name.
};
constexpr std::array kChanges{Change{SYS_open, Kind::kOpen, false, 0, 1},
                              Change{SYS_openat, Kind::kOpen, true, 1, 2},
                              Change{SYS_creat, Kind::kOpen, false, 0},
                              Change{SYS_truncate, Kind::kTruncate, false, 0},
                              Change{SYS_unlink, Kind::kRemove, false, 0},
                              Change{SYS_unlinkat, Kind::kRemove, true, 1},
                              Change{SYS_rmdir, Kind::kRemove, false, 0},
                              Change{SYS_rename, Kind::kRename, false, 0, 1},
                              Change{SYS_renameat, Kind::kRename, true, 1, 3},
                              Change{SYS_renameat2, Kind::kRename, true, 1, 3},
                              Change{SYS_mkdir, Kind::kMake, false, 0},
                              Change{SYS_mkdirat, Kind::kMake, true, 1},
                              Change{SYS_symlink, Kind::kLink, false, 1},
                              Change{SYS_symlinkat, Kind::kLink, true, 2},
                              Change{SYS_mknod, Kind::kMake, false, 0},
                              Change{SYS_mknodat, Kind::kMake, true, 1},
                              Change{SYS_execve, Kind::kRun, false, 0},
                              Change{SYS_link, Kind::kMake, false, 1},
                              Change{SYS_linkat, Kind::kMake, true, 3}};

struct Withheld {
  std::mutex mutex;
  std::map<std::string, pid_t> writers;
  std::set<std::string> removed;
  std::set<std::string> lost;
  std::set<std::string> read_by_trials;
  std::set<std::string> built_on_by_trials;
  bool is_in_main = true;
};
[[BELLOWS_OWN_DATA]] std::atomic<bool> has_lost = false;

Withheld& all() {
  static auto* const withheld = new Withheld;  // Never freed: a child may outlast main().
  return *withheld;
}

[[noreturn]] void refuse() {
  std::fputs(
      "bellows: main() starts a command, which this system cannot keep from the job's files; that "
      "needs Linux 5.9 with seccomp, so run the command before the job instead\n",
      stderr);
  std::_Exit(EXIT_FAILURE);
}

std::vector<sock_filter> compile_filter(bool holds_reads) {
  void* const filter =
      seccomp_api_get() >= kNeededApiLevel ? seccomp_init(SCMP_ACT_ALLOW) : nullptr;
  if (filter == nullptr) refuse();
  int failed = 0;
  for (const Change& call : kChanges) {
    if (call.kind == Kind::kRun && !holds_reads) continue;
    if (call.kind != Kind::kOpen || call.other == kNone || holds_reads) {
      failed |= seccomp_rule_add(filter, SCMP_ACT_NOTIFY, call.number, 0);
      continue;
    }
    for (const scmp_datum_t flag : {O_WRONLY, O_RDWR, O_TRUNC, O_CREAT}) {
      const scmp_arg_cmp has_it{static_cast<unsigned>(call.other), SCMP_CMP_MASKED_EQ, flag, flag};
      failed |= seccomp_rule_add_array(filter, SCMP_ACT_NOTIFY, call.number, 1, &has_it);
    }
  }
  // Whoever uses these falls back on the others.
  for (const int call : {SYS_openat2, SYS_io_uring_setup})
    failed |= seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), call, 0);
  std::vector<sock_filter> code(BPF_MAXINSNS);
  const int file = memfd_create("filter", MFD_CLOEXEC);
  failed |= seccomp_export_bpf(filter, file);
  const ssize_t bytes = pread(file, code.data(), code.size() * sizeof code[0], 0);
  close(file);
  seccomp_release(filter);
  if (failed != 0 || bytes <= 0) refuse();
  code.resize(bytes / sizeof code[0]);
  return code;
}

/// Answers the calls that one filter holds, until all who have it have ended.
class Judge {
 public:
  Judge(FirstMain& main, Errand errand, int listener)
      : main_(main), errand_(errand), listener_(listener) {}

  void serve() {
    for (pollfd waiting{listener_, POLLIN, 0}; (waiting.revents & (POLLHUP | POLLNVAL)) == 0;) {
      call_ = {};
      if (poll(&waiting, 1, -1) != 1 || (waiting.revents & POLLIN) == 0 ||
          ioctl(listener_, SECCOMP_IOCTL_NOTIF_RECV, &call_) != 0)
        continue;
      const Outcome outcome = judge(*std::ranges::find(kChanges, call_.data.nr, &Change::number));
      seccomp_notif_resp answer{call_.id, std::max(outcome.value_or(0), 0),
                                std::min(outcome.value_or(0), 0), 0};
      if (!outcome) answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
      ioctl(listener_, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
    close(listener_);
  }

 private:
  /// What the call is to give, with errors negative. Nothing if it is really to be made.
  using Outcome = std::optional<int>;

  std::optional<std::string> text_in(int argument) const {
    std::array<char, PATH_MAX + 1> path{};
    const int memory = open(fmt::format("/proc/{}/mem", call_.pid).c_str(), O_RDONLY | O_CLOEXEC);
    const ssize_t bytes =
        pread(memory, path.data(), PATH_MAX, static_cast<off_t>(call_.data.args[argument]));
    close(memory);
    return bytes > 0 ? std::optional<std::string>(path.data()) : std::nullopt;
  }

  /// Empty if it cannot be read.
  std::string name_in(const Change& change, int argument) const {
    const std::optional<std::string> path = text_in(argument);
    if (!path) return "";
    const int folder = change.is_at ? static_cast<int>(call_.data.args[argument - 1]) : AT_FDCWD;
    const std::string way = folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder);
    std::error_code unknown;
    const fs::path whole =
        fs::read_symlink(fmt::format("/proc/{}/{}", call_.pid, way), unknown) / *path;
    return whole.is_absolute() ? name_of(AT_FDCWD, whole.c_str()) : "";
  }

  Outcome judge(const Change& change) {
    const std::string name = name_in(change, change.path);
    const int flags = change.kind == Kind::kOpen && change.other != kNone
                          ? static_cast<int>(call_.data.args[change.other])
                          : O_WRONLY | O_CREAT | O_TRUNC;
    if (change.kind == Kind::kRun || (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY) {
      if ((flags & O_PATH) == 0) reading(name);
      return std::nullopt;
    }
    if (name.empty()) return -EPERM;
    if (name == kQuestion) return 0;
    if (is_the_machines(name)) return std::nullopt;
    switch (change.kind) {
      case Kind::kOpen:
        return opening(name, flags);
      case Kind::kTruncate:
        return main_.may_change(target_of(name)) ? Outcome() : 0;
      case Kind::kRemove:
        return main_.may_change(name) || is_own_socket(name) ? Outcome() : seem_to_remove(name);
      case Kind::kRename:
        return renaming(name, name_in(change, change.other));
      default:
        break;
    }
    const bool is_from_first_run = errand_ >= Errand::kAgain && answer_of(name) == kFoundFolder;
    if ((main_.claim(name) || !take_absent(name)) && !is_from_first_run) return std::nullopt;
    if (change.kind == Kind::kLink) main_.linked(name, text_in(0).value_or(""));
    return 0;
  }

  void reading(const std::string& name) {
    const std::string real = target_of(name);
    pretences::used(real);
    if (errand_ != Errand::kTrial || is_the_machines(name) || main_.may_change(real)) return;
    building_on(real);
    const std::lock_guard lock(all().mutex);
    all().read_by_trials.insert(name);
  }

  void building_on(const std::string& real) const {
    if (errand_ != Errand::kTrial || begun_.contains(real)) return;
    const std::lock_guard lock(all().mutex);
    all().built_on_by_trials.insert(real);
  }

  /// Whether it is absent for all that the program knows. From now on it is not.
  bool take_absent(const std::string& name) {
    const bool is_so_for_main = main_.making(name);
    return take_removed(name) || is_so_for_main;
  }

  Outcome renaming(const std::string& from, const std::string& to) {
    if (to.empty()) return -EPERM;
    // No file can replace a folder. `mv` tries that first, and must see it fail.
    std::error_code absent;
    if (fs::is_directory(fs::symlink_status(to, absent)) && answer_of(from) >= 0) return -EEXIST;
    const bool is_real = main_.may_change(from) && main_.claim(to);
    main_.renaming(from, to, is_real);
    if (is_real) return std::nullopt;
    begun_.insert(target_of(to));
    if (!main_.may_change(from)) return seem_to_remove(from);
    withhold(target_of(to));
    std::error_code ignored;
    return fs::remove_all(from, ignored) > 0 ? 0 : -ENOENT;
  }

  Outcome opening(const std::string& given, int flags) {
    const std::string name = target_of(given);
    std::error_code error;
    if (is_the_machines(name) || (flags & O_TMPFILE) == O_TMPFILE ||
        ((flags & O_CREAT) != 0 ? main_.claim(name) : main_.may_change(name)) ||
        answer_of(name) == kFoundFolder || fs::is_fifo(name, error))
      return std::nullopt;
    const bool was_removed = (flags & O_EXCL) != 0 ? take_absent(name) : take_removed(name);
    if ((flags & O_EXCL) != 0 && !was_removed) return -EEXIST;
    if ((flags & O_TRUNC) != 0) begun_.insert(name);
    if ((flags & O_APPEND) != 0) building_on(name);
    if (errand_ == Errand::kNew && (flags & (O_APPEND | O_TRUNC)) == O_APPEND && !was_removed &&
        !withheld().contains(name))
      return std::nullopt;
    const bool needs_none = errand_ == Errand::kTrial && (flags & O_ACCMODE) == O_WRONLY &&
                            answer_of(name) > kMaxTrialBytes;
    const int draft =
        needs_none ? open("/dev/null", O_WRONLY | O_CLOEXEC) : memfd_create("draft", MFD_CLOEXEC);
    error.clear();
    const bool may_only_read = (flags & (O_WRONLY | O_TRUNC)) == 0 && !was_removed;
    const std::string so_far = pretences::place_of(name);
    if (may_only_read || (so_far != name && (flags & O_TRUNC) == 0 && !was_removed))
      fs::copy_file(so_far, path_of(draft), fs::copy_options::overwrite_existing, error);
    fcntl(draft, F_SETFL, flags & O_APPEND);
    if (!may_only_read) withhold(name);
    if (main_.is_amendment()) pretences::wrote(name, fcntl(draft, F_DUPFD_CLOEXEC, 0));
    seccomp_notif_addfd gift{call_.id, 0, static_cast<std::uint32_t>(draft), 0,
                             static_cast<std::uint32_t>(flags & O_CLOEXEC)};
    const int theirs = error ? -1 : ioctl(listener_, SECCOMP_IOCTL_NOTIF_ADDFD, &gift);
    close(draft);
    return theirs < 0 ? -EPERM : theirs;
  }

  void withhold(const std::string& name) const {
    if (errand_ == Errand::kTrial) return;
    const std::lock_guard lock(all().mutex);
    all().writers[name] = static_cast<pid_t>(call_.pid);
    if (all().is_in_main) return;
    all().lost.insert(name);
    has_lost = true;
  }

  int seem_to_remove(const std::string& name) {
    begun_.insert(entry_of(name));
    const std::lock_guard lock(all().mutex);
    all().removed.insert(entry_of(name));
    return 0;
  }

  /// bind() makes it unseen.
  bool is_own_socket(const fs::path& name) const {
    std::error_code unknown;
    return fs::is_socket(name, unknown) && main_.may_change(name.parent_path());
  }

  FirstMain& main_;
  const Errand errand_;
  const int listener_;
  seccomp_notif call_{};
  std::set<std::string> begun_;  ///< The real names of what has seemed to be emptied or replaced.
};

/// For this thread. Gives the listener, or a negative number.
int install(std::vector<sock_filter>& code) {
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return -1;
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                  SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW,
                                  &program));
}

void start_judge(FirstMain& main, Errand errand, int listener) {
  if (listener < 0) refuse();
  start_deaf_thread([&main, errand, listener] {
    const Inside inside;
    Judge(main, errand, listener).serve();
  });
}

/// A message that carries one descriptor.
struct Parcel {
  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> room{};
  msghdr message{nullptr, 0, &part, 1, room.data(), room.size(), 0};

  bool send(int socket, int descriptor) {
    auto* const header = reinterpret_cast<cmsghdr*>(room.data());
    header->cmsg_len = CMSG_LEN(sizeof descriptor);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
    return sendmsg(socket, &message, MSG_NOSIGNAL) == 1;
  }

  int receive(int socket) {
    int descriptor = -1;
    if (TEMP_FAILURE_RETRY(recvmsg(socket, &message, MSG_CMSG_CLOEXEC)) == 1 &&
        message.msg_controllen > 0)
      std::memcpy(&descriptor, room.data() + CMSG_LEN(0), sizeof descriptor);
    return descriptor;
  }
};

}  // namespace

void start_confined(FirstMain& main, Errand errand, const std::function<void()>& start) {
  const Inside inside;
  std::vector<sock_filter> code = compile_filter(main.is_amendment() || errand == Errand::kTrial);
  std::promise<int> listener;
  int error = 0;
  std::thread parent([&] {
    const Inside also_inside;
    const int own = install(code);
    listener.set_value(own);
    if (own >= 0) start();
    error = errno;
  });
  start_judge(main, errand, listener.get_future().get());
  parent.join();
  errno = error;
}

pid_t fork_confined(FirstMain& main, pid_t (*fork)()) {
  const Inside inside;
  std::vector<sock_filter> code = compile_filter(main.is_amendment());
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return -1;
  const pid_t child = fork();
  if (child == 0) {
    const int listener = install(code);
    if (listener < 0 || !Parcel().send(ends[1], listener)) std::_Exit(EXIT_FAILURE);
    close(listener);
  }
  close(ends[1]);
  if (child > 0) start_judge(main, Errand::kUsual, Parcel().receive(ends[0]));
  close(ends[0]);
  return child;
}

bool is_confined() {
  return syscall(SYS_rmdir, kQuestion) == 0;
}

std::set<std::string> take_read_by_trials() {
  const std::lock_guard lock(all().mutex);
  return std::exchange(all().read_by_trials, {});
}

std::set<std::string> take_built_on_by_trials() {
  const std::lock_guard lock(all().mutex);
  return std::exchange(all().built_on_by_trials, {});
}

std::set<std::string> withheld() {
  const std::lock_guard lock(all().mutex);
  std::set<std::string> names;
  for (const auto& [name, writer] : all().writers) names.insert(name);
  return names;
}

bool take_removed(const std::string& name) {
  const std::lock_guard lock(all().mutex);
  return all().removed.erase(entry_of(name)) > 0;
}

void end_main() {
  const std::lock_guard lock(all().mutex);
  all().is_in_main = false;
  for (const auto& [name, writer] : all().writers) {
    if (kill(writer, 0) == 0) all().lost.insert(name);
  }
  has_lost = !all().lost.empty();
}

std::set<std::string> take_lost() {
  if (!has_lost) return {};
  const std::lock_guard lock(all().mutex);
  has_lost = false;
  return std::exchange(all().lost, {});
}

}  // namespace bellows::node::children
