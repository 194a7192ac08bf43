#include "node/overseer.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <future>
#include <set>
#include <thread>

#include "base/check.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/fence_filter.hpp"
#include "store/disk/aside.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/publish/notes.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using fence::ChangingCall;
using fence::Deed;

constexpr int kBetweenLooksMs = 20;

/// As this process reaches it. Empty if the call is going to fail, or names no file of a user's.
fs::path named_in(const seccomp_notif& held, const ChangingCall& call) {
  std::array<char, PATH_MAX + 1> text{};
  const iovec here{text.data(), PATH_MAX};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec there{reinterpret_cast<void*>(held.data.args[call.name.path]), PATH_MAX};
  if (process_vm_readv(static_cast<pid_t>(held.pid), &here, 1, &there, 1, 0) <= 0) return {};
  const std::string_view given = text.data();
  if (given.starts_with("/proc/") || given.starts_with("/sys/") || given.starts_with("/dev/std") ||
      given.starts_with("/dev/fd/"))
    return {};
  const int folder = call.name.folder == ChangingCall::kNone
                         ? AT_FDCWD
                         : static_cast<int>(held.data.args[call.name.folder]);
  const fs::path path =
      fs::path(folder == AT_FDCWD ? fmt::format("/proc/{}/cwd", held.pid)
                                  : fmt::format("/proc/{}/fd/{}", held.pid, folder)) /
      given;
  std::error_code leads_nowhere;
  if (call.follows_link && fs::exists(path, leads_nowhere))
    return fs::canonical(path, leads_nowhere);
  const fs::path above = fs::canonical(path.parent_path(), leads_nowhere);
  return leads_nowhere ? fs::path() : above / path.filename();
}

class Keeper {
 public:
  explicit Keeper(const fs::path& job) : job_(fs::canonical(job)) {}

  /// Gives the error that the call is to get, or zero.
  int before(const seccomp_notif& held) {
    const ChangingCall* const call = fence::find_changing_call(held.data.nr);
    const fs::path file = call != nullptr ? named_in(held, *call) : fs::path();
    try {
      if (!file.empty()) see(file, call->deed);
      return 0;
    } catch (const Error& error) {
      fmt::print(stderr, "bellows: {} may not be changed, as it cannot be set aside first: {}\n",
                 file.native(), error.what());
      return EACCES;
    }
  }

 private:
  void see(const fs::path& file, Deed deed) {
    struct stat status{};
    if (file.native().starts_with(job_.native() + '/')) return;
    if (lstat(file.c_str(), &status) != 0) {
      if (deed == Deed::kOpen) made_.insert(file);
      return;
    }
    const std::pair identity(status.st_dev, status.st_ino);
    const bool is_unseen = !made_.contains(file) && !seen_.contains(identity);
    if (is_unseen && S_ISREG(status.st_mode) && status.st_size > 0) set_aside(file);
    seen_.insert(identity);
    // What takes its place may be another of the user's files.
    if (deed == Deed::kRename) made_.erase(file);
  }

  /// By a copy, since the file may be changed in place, or through another name.
  void set_aside(const fs::path& file) const {
    const fs::path folder = job_ / store::kChangedAfterRunFolder;
    const std::string place =
        store::free_place(*root_, (folder / file.relative_path()).relative_path());
    root_->make_folder(store::folder_above(place));
    store::replace_file(*root_, place, "bellows", [&](store::Disk::Writer& copy) {
      store::copy_bytes(*root_, file.relative_path(), 0, store::kToTheEnd, copy);
    });
    store::sync_path(*store::posix_disk(job_), fs::path('/' + place).lexically_relative(job_));
    fmt::print(stderr,
               "bellows: warning: this job is a copy, and its code after run() changes {}, which "
               "may be the original's; what that had is in /{}\n",
               file.native(), place);
  }

  fs::path job_;
  std::shared_ptr<store::Disk> root_ = store::posix_disk(fs::path("/"));
  std::set<fs::path> made_;
  std::set<std::pair<dev_t, ino_t>> seen_;
};

/// Answers one call, if any comes soon. Gives false once none can come. With no `keeper` it uses no
/// heap.
bool serve(int listener, Keeper* keeper, int patience_ms) {
  pollfd waiting{listener, POLLIN, 0};
  if (poll(&waiting, 1, patience_ms) <= 0) return true;
  if ((waiting.revents & POLLIN) == 0) return false;
  seccomp_notif held{};
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &held) != 0) return true;  // It was interrupted.
  seccomp_notif_resp answer{.id = held.id, .error = keeper != nullptr ? -keeper->before(held) : 0};
  if (answer.error == 0) answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
  return true;
}

/// With nobody to answer, a command that was left in the background could open no file to write.
void leave_deputy(int listener) {
  const long most = sysconf(_SC_OPEN_MAX);
  if (syscall(SYS_fork) != 0) return;
  syscall(SYS_dup2, listener, 0);
  if (syscall(SYS_close_range, 1, ~0U, 0) != 0) {
    for (long descriptor = 1; descriptor < most; ++descriptor) syscall(SYS_close, descriptor);
  }
  while (serve(0, nullptr, -1)) {
  }
  syscall(SYS_exit_group, 0);
}

}  // namespace

bool can_oversee() {
  // Before that, a listener is not told when its last process has ended.
  constexpr std::pair kFirstRelease(5, 8);
  utsname system{};
  std::pair release(0, 0);
  uname(&system);
  // NOLINTNEXTLINE(cert-err34-c)
  if (std::sscanf(system.release, "%d.%d", &release.first, &release.second) != 2) return false;
  // A container's runtime may have the one listener that a process can have.
  int listener = -1;
  const Inside inside;
  std::thread([&] { listener = fence::install_listener(); }).join();
  if (listener >= 0) close(listener);
  return listener >= 0 && release >= kFirstRelease;
}

int oversee(const fs::path& job, const std::function<int()>& run) {
  const Inside inside;
  Keeper keeper(job);
  std::promise<int> installed;
  std::future<int> told = installed.get_future();
  std::future<int> outcome = std::async(std::launch::async, [&] {
    const int listener = fence::install_listener();
    installed.set_value(listener);
    if (listener < 0) throw Error("cannot oversee the code after run(): seccomp has refused");
    return run();
  });
  const int listener = told.get();
  while (listener >= 0 && outcome.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    serve(listener, &keeper, kBetweenLooksMs);
  const int status = outcome.get();
  if (serve(listener, &keeper, kBetweenLooksMs)) leave_deputy(listener);
  close(listener);
  return status;
}

}  // namespace bellows::node
