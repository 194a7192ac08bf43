#include "node/drafts.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <random>
#include <system_error>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "grid/drafts.hpp"
#include "grid/slip.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/draft_folders.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/open_files.hpp"
#include "node/computation/private_files.hpp"
#include "node/computation/private_folder.hpp"
#include "node/computation/sandbox.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// With no fence, nothing sees a write fail. A draft is then not believed with less room than this.
constexpr std::uint64_t kLeastRoomBytes = 256 << 10;

/// A full JOB needs the user, and so the job soon stops and says why. One that is away may come
/// back.
constexpr Seconds kPatienceWithOutage = 3600;
constexpr Seconds kBetweenTries = 1;

/// Any child of fork() has all drafts that were open as it began, those of other calls too.
constexpr Seconds kPatienceWithChildren = 10;
constexpr Seconds kPatienceAtASuperstep = 0.04;  ///< Once for each draft.
constexpr Seconds kBetweenLooks = 0.02;

[[BELLOWS_OWN_DATA]] std::atomic<DraftStage*> current_stage = nullptr;

std::string last_error() {
  return std::generic_category().message(errno);
}

std::string folder_named(std::string_view suffix) {
  const std::string temporary = variable("TMPDIR");
  return fmt::format("{}{}{}", temporary.empty() ? "/tmp" : temporary, kDraftPrefix, suffix);
}

/// Linux grants a read lease only on a file that nobody has open or mapped for writing.
bool can_be_leased(int file) {
  // Whoever opens it meanwhile causes a signal, and this one is ignored.
  const bool is_leased =
      fcntl(file, F_SETSIG, SIGURG) == 0 && fcntl(file, F_SETLEASE, F_RDLCK) == 0;
  if (is_leased) fcntl(file, F_SETLEASE, F_UNLCK);  // A fork may have the descriptor too.
  return is_leased;
}

bool can_be_leased(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW);
  if (file < 0) throw Error("cannot open {}: {}", path, last_error());
  const bool is_leased = can_be_leased(file);
  close(file);
  return is_leased;
}

/// A lease is also denied while any fork has the descriptor, and by network file systems. So only a
/// search can show that the program has it. That takes far longer.
bool is_held(const std::string& path, bool is_shared) {
  const std::string real = fs::canonical(path);
  if (is_written_here(real)) return true;
  const Seconds give_up = steady_seconds() + kPatienceWithChildren;
  for (; is_shared && !can_be_leased(path) && is_written_elsewhere(real);
       sleep_for(kBetweenLooks)) {
    if (steady_seconds() > give_up) return true;
  }
  return false;
}

/// No two folders get the same, so a path that has been handed in leads nowhere.
std::string new_folder_name() {
  [[BELLOWS_OWN_DATA]] static const unsigned first = std::random_device()();
  [[BELLOWS_OWN_DATA]] static std::atomic<std::uint64_t> count = 0;
  return folder_named(fmt::format("{:x}-{:x}-{}", first, getpid(), ++count));
}

std::string take_folder() {
  if (is_sandboxed()) return folder_named("copy");
  const Inside inside;
  DraftStage* const stage = current_stage;
  std::optional<std::string> folder = stage != nullptr ? stage->take_spare() : std::nullopt;
  // A cleaner of /tmp may have taken it.
  if (!folder || access(folder->c_str(), F_OK) != 0) {
    folder = new_folder_name();
    if (mkdir(folder->c_str(), S_IRWXU) != 0)
      throw Error("cannot make a folder for a file, as {}: {}", *folder, last_error());
  }
  draft_folders::add(*folder);
  return *folder;
}

/// In a copy of the process, which only seems to write files, it is never found written.
class Draft final : public grid::DraftFile {
 public:
  explicit Draft(std::string_view name)
      : folder_(take_folder()), name_(name), path_(folder_ + '/' + name_) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() override {
    if (is_sandboxed() || is_removed_) return;
    const Inside inside;
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
    draft_folders::remove(folder_, /*was_abandoned=*/true);
  }

  const std::string& path() const override { return path_; }

  // A helper marks a draft before it opens or closes it, so the mark is read after the look.
  Look look(bool at_last) override {
    if (is_sandboxed()) return {};
    const Inside inside;
    const bool exists = lstat(path_.c_str(), &seen_) == 0;
    if (!exists && errno != ENOENT) throw Error("cannot read {}: {}", path_, last_error());
    if (!exists && draft_folders::has_lost(path_)) throw Error("{} has been removed", path_);
    if (!exists) return checked({});
    if (!S_ISREG(seen_.st_mode))
      throw grid::breach(fmt::format("it made '{}' a folder or a link: write a plain file", name_));
    const bool is_shared = draft_folders::is_shared(folder_);
    // Some libraries make a file, close it, and only then open it to write.
    if (is_shared && !at_last && seen_.st_size == 0) return checked({.state = State::kOpen});
    was_leased_ = can_be_leased(path_);
    if (!was_leased_ && (is_shared && !at_last ? seems_held() : is_held(path_, is_shared)))
      return checked({.state = State::kOpen});
    if (lstat(path_.c_str(), &seen_) != 0) throw Error("cannot read {}: {}", path_, last_error());
    return checked({State::kClosed, static_cast<std::uint64_t>(seen_.st_size), is_shared});
  }

  void seal() override {
    const Inside inside;
    draft_folders::note_handed_in(folder_);
    if ((was_leased_ && !can_be_leased(path_)) || lstat(path_.c_str(), &seen_) != 0) refuse_again();
    is_sealed_ = true;
  }

  Bytes read() override {
    const Inside inside;
    auto bytes = store::read_file(*store::posix_disk(folder_), name_);
    if (!bytes) throw Error("{} has been removed", path_);
    check_writeback();
    return std::move(*bytes);
  }

  void stage(Step step, wire::Event& record) override {
    const Inside inside;
    if (const DraftStage* const stage = current_stage)
      stage->stage(*store::posix_disk(folder_), name_, step, record);
    check_writeback();
  }

  std::optional<std::string> remove() override {
    if (is_sandboxed()) return std::nullopt;
    const Inside inside;
    struct stat now{};
    if (is_sealed_ && lstat(path_.c_str(), &now) == 0 && now.st_size != seen_.st_size)
      refuse_again();
    if (unlink(path_.c_str()) != 0 && errno != ENOENT) fail(errno);
    if (const std::vector<fs::path> others = list(); !others.empty())
      return others.front().filename();
    draft_folders::remove(folder_, /*was_abandoned=*/false);
    is_removed_ = true;
    DraftStage* const stage = current_stage;
    const std::string spare = new_folder_name();
    const bool is_renamed = stage != nullptr && rename(folder_.c_str(), spare.c_str()) == 0;
    if (!is_renamed || !stage->keep_spare(spare)) rmdir((is_renamed ? spare : folder_).c_str());
    return std::nullopt;
  }

  std::optional<std::string> stray() override {
    if (is_sandboxed()) return std::nullopt;
    const Inside inside;
    for (const fs::path& file : list()) {
      if (!is_written_here(target_of(file)) && !draft_folders::is_shared(folder_))
        return file.filename();
    }
    return std::nullopt;
  }

 private:
  std::vector<fs::path> list() const {
    std::error_code why;
    const fs::directory_iterator first(folder_, why);
    if (why) throw Error("cannot read {}: {}", folder_, why.message());
    return {first, end(first)};
  }

  /// A search of all processes is too slow for a superstep. A check's fork lets go in a moment.
  bool seems_held() {
    if (has_seemed_held_ || is_written_here(fs::canonical(path_))) return true;
    for (const Seconds end = steady_seconds() + kPatienceAtASuperstep; steady_seconds() < end;
         sleep_for(kBetweenLooks / 10)) {
      if (can_be_leased(path_)) return false;
    }
    return has_seemed_held_ = true;
  }

  [[noreturn]] void refuse_again() const {
    throw grid::breach(
        fmt::format("it wrote again to the path for '{}' as that file was handed in: ask for a new "
                    "path each time",
                    name_));
  }

  [[noreturn]] void fail(int error) const {
    throw Error("{}", private_files::explain_failure(fmt::format("'{}'", name_), error));
  }

  Look checked(Look look) const {
    if (private_files::failures() != failures_before_) fail(private_files::last_error());
    struct statvfs disk{};
    if (private_files::are_watched() || statvfs(folder_.c_str(), &disk) != 0) return look;
    const bool lacks_bytes = disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize < kLeastRoomBytes;
    if (lacks_bytes || (disk.f_files > 0 && disk.f_favail == 0)) fail(ENOSPC);
    return look;
  }

  /// Pages that the disk has failed to take may have been dropped, and read back as zeros. This
  /// asks for such an error, and starts no writing.
  void check_writeback() const {
    const int file = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
    const bool is_sound =
        file >= 0 && sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE) == 0;
    const int error = errno;
    if (file >= 0) close(file);
    if (!is_sound && error != ENOSYS && error != EINVAL) fail(error);
  }

  const std::uint64_t failures_before_ = private_files::failures();
  std::string folder_;
  std::string name_;
  std::string path_;
  struct stat seen_{};  ///< At the last look.
  bool was_leased_ = false;
  bool has_seemed_held_ = false;
  bool is_sealed_ = false;
  bool is_removed_ = false;
};

}  // namespace

void lend_drafts() {
  grid::draft_maker = [](std::string_view name) -> std::unique_ptr<grid::DraftFile> {
    return std::make_unique<Draft>(name);
  };
}

DraftStage::DraftStage(std::shared_ptr<store::Disk> disk, store::Staging staging,
                       std::optional<Waiting> waiting)
    : disk_(std::move(disk)), staging_(std::move(staging)), waiting_(std::move(waiting)) {
  current_stage = this;
}

DraftStage::~DraftStage() {
  current_stage = nullptr;
  for (const std::string& folder : spares_) rmdir(folder.c_str());
}

bool DraftStage::keep_spare(const std::string& folder) {
  constexpr std::size_t kMostSpares = 256;
  const std::lock_guard lock(mutex_);
  if (spares_.size() >= kMostSpares) return false;
  spares_.push_back(folder);
  return true;
}

std::optional<std::string> DraftStage::take_spare() {
  const std::lock_guard lock(mutex_);
  if (spares_.empty()) return std::nullopt;
  std::string folder = std::move(spares_.back());
  spares_.pop_back();
  return folder;
}

void DraftStage::stage(store::Disk& folder, const std::string& name, Step step,
                       wire::Event& record) const {
  std::random_device random;
  std::optional<Seconds> failing_since;
  for (;; sleep_for(kBetweenTries)) {
    try {
      return staging_.stage(folder, name, *disk_, step,
                            std::uniform_int_distribution<std::uint64_t>()(random), record);
    } catch (const Error& error) {
      const std::string what =
          fmt::format("'{}' cannot be stored: {}", record.file(), error.what());
      if (!waiting_) throw grid::beyond_limit(what);
      if (!failing_since) waiting_->warn(what + "; trying again");
      failing_since = failing_since.value_or(steady_seconds());
      const bool is_full = dynamic_cast<const store::NoRoom*>(&error) != nullptr;
      const Seconds patience = is_full ? waiting_->for_room_s : kPatienceWithOutage;
      if (steady_seconds() > *failing_since + patience) throw grid::beyond_limit(what);
    }
  }
}

}  // namespace bellows::node
