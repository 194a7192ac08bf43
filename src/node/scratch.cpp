#include "node/scratch.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <mutex>

#include "base/check.hpp"
#include "node/computation/private_folder.hpp"
#include "node/machine.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

// For one file. A busy disk can take seconds, but a drain must still fit in a leaver's two minutes.
constexpr Seconds kPatience = 20;

constexpr const char* kLedgerFolder = "spilled-ledger";

/// Locks may not reach across machines, so each machine looks only at its own folders.
std::string prefix() {
  return fmt::format("bellows-scratch-{}.", host_name());
}

store::Folder make_folder_in(const fs::path& parent) {
  std::error_code error;
  fs::create_directories(parent, error);
  store::check_safe_folder(parent);
  clear_abandoned_folders(parent, prefix(), {"spill", kLedgerFolder});
  std::string name = parent / (prefix() + "XXXXXX");
  if (mkdtemp(name.data()) == nullptr) {
    throw Error("cannot make a folder in {}: {}; choose another --scratch", parent.string(),
                std::strerror(errno));
  }
  store::Folder folder = store::Folder::pinned(name);
  if (!store::can_be_swapped(name)) return folder;
  folder.check_is_ours();
  const fs::perms for_others = fs::perms::group_all | fs::perms::others_all;
  if ((fs::status(folder.way(), error).permissions() & for_others) != fs::perms::none ||
      !fs::is_empty(folder.way(), error)) {
    throw Error("{} was swapped for another folder; choose another --scratch", name);
  }
  return folder;
}

}  // namespace

class ScratchFolder::State {
 public:
  explicit State(const fs::path& parent) : folder(make_folder_in(parent)) { lock(); }
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { close(lock_); }

  void replace_if_removed() {
    if (is_there()) return;
    const std::lock_guard guard(mutex_);
    if (is_there() || is_ended_) return;
    folder.pin_to(make_folder_in(folder.path().parent_path()));
    close(lock_);
    lock();
  }

  void end() {
    is_ended_ = true;
    std::error_code ignored;
    clear_folder(folder.way(), fs::read_symlink(folder.way(), ignored), {"spill", kLedgerFolder});
  }

  const store::Folder folder;

 private:
  bool is_there() const {
    struct stat status{};
    if (stat(folder.way().c_str(), &status) == 0) return status.st_nlink > 0;
    return errno != ESTALE && errno != ENOENT;
  }

  void lock() {
    lock_ = open_folder(folder.way() / ".");
    flock(lock_, LOCK_EX);
  }

  std::mutex mutex_;
  std::atomic<bool> is_ended_ = false;
  int lock_ = -1;
};

ScratchFolder::ScratchFolder(const fs::path& parent)
    : state_(std::make_shared<State>(parent)),
      calls_("the scratch folder " + parent.string(), kPatience) {}

ScratchFolder::~ScratchFolder() {
  remove();
}

const fs::path& ScratchFolder::path() const {
  return state_->folder.path();
}

std::shared_ptr<store::Disk> ScratchFolder::disk() const {
  return store::posix_disk(state_->folder, [state = state_] { state->replace_if_removed(); });
}

fs::path ScratchFolder::ledger_folder() const {
  state_->replace_if_removed();
  fs::path way = state_->folder.way() / kLedgerFolder;
  mkdir(way.c_str(), S_IRWXU);
  return way;
}

void ScratchFolder::remove() const try {
  calls_([state = state_] { state->end(); });
} catch (const std::exception&) {
  return;  // The next node to start on this machine tries again.
}

}  // namespace bellows::node
