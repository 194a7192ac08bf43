#include "node/drafts.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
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
#include "node/computation/sandbox.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// A stream swallows the error of a full disk, so a draft is not believed with less room than this.
constexpr std::uint64_t kLeastRoomBytes = 256 << 10;

/// A full JOB needs the user, and so the job soon stops and says why. One that is away may come
/// back.
constexpr Seconds kPatienceWithOutage = 3600;
constexpr Seconds kBetweenTries = 1;

[[BELLOWS_OWN_DATA]] std::atomic<DraftStage*> current_stage = nullptr;

std::string last_error() {
  return std::generic_category().message(errno);
}

std::string folder_named(std::string_view suffix) {
  const std::string temporary = variable("TMPDIR");
  return fmt::format("{}/bellows-draft-{}", temporary.empty() ? "/tmp" : temporary, suffix);
}

/// Linux grants a read lease only on a file that nobody has open or mapped for writing.
bool can_be_leased(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW);
  if (file < 0) throw Error("cannot open {}: {}", path, last_error());
  const bool is_leased = fcntl(file, F_SETLEASE, F_RDLCK) == 0;
  if (is_leased) fcntl(file, F_SETLEASE, F_UNLCK);  // A fork may have the descriptor too.
  close(file);
  return is_leased;
}

/// A lease is also denied while a process that was forked meanwhile has the descriptor, and by
/// network file systems. So only this can show that the program has it. It takes far longer.
bool is_written_by_us(const fs::path& path) {
  const std::string real = fs::canonical(path);
  for (const fs::path& link : fs::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    if (fs::read_symlink(link, closed) != real) continue;
    if ((fs::symlink_status(link, closed).permissions() & fs::perms::owner_write) !=
            fs::perms::none &&
        !closed)
      return true;
  }
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const std::string rights = line.substr(line.find(' ') + 1, 4);
    if (line.ends_with(real) && rights[1] == 'w' && rights[3] == 's') return true;
  }
  return false;
}

std::string take_folder() {
  if (is_sandboxed()) return folder_named("copy");
  const Inside inside;
  DraftStage* const stage = current_stage;
  std::optional<std::string> spare = stage != nullptr ? stage->take_spare() : std::nullopt;
  // A cleaner of /tmp may have taken it.
  if (spare && access(spare->c_str(), F_OK) == 0) return std::move(*spare);
  std::string folder = folder_named("XXXXXX");
  if (mkdtemp(folder.data()) == nullptr)
    throw Error("cannot make a folder for a file, as {}: {}", folder, last_error());
  return folder;
}

/// In a copy of the process, which only seems to write files, it is never found written.
class Draft final : public grid::DraftFile {
 public:
  explicit Draft(std::string_view name)
      : folder_(take_folder()), name_(name), path_(folder_ + '/' + name_) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() override {
    if (is_sandboxed()) return;
    const Inside inside;
    DraftStage* const stage = current_stage;
    if (is_empty_ && stage != nullptr && stage->keep_spare(folder_)) return;
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
  }

  const std::string& path() const override { return path_; }

  Look look() override {
    if (is_sandboxed()) return {};
    const Inside inside;
    struct stat file{};
    if (lstat(path_.c_str(), &file) != 0) {
      if (errno != ENOENT) throw Error("cannot read {}: {}", path_, last_error());
      check_room();
      return {};
    }
    if (!S_ISREG(file.st_mode))
      throw grid::breach(fmt::format("it made '{}' a folder or a link: write a plain file", name_));
    if (!can_be_leased(path_) && is_written_by_us(path_)) return {.state = State::kOpen};
    check_room();
    return {State::kClosed, static_cast<std::uint64_t>(file.st_size)};
  }

  Bytes read() override {
    const Inside inside;
    auto bytes = store::read_file(*store::posix_disk(folder_), name_);
    if (!bytes) throw Error("{} has been removed", path_);
    return std::move(*bytes);
  }

  void stage(Step step, wire::Event& record) override {
    const Inside inside;
    if (const DraftStage* const stage = current_stage)
      stage->stage(*store::posix_disk(folder_), name_, step, record);
  }

  void remove() override {
    const Inside inside;
    unlink(path_.c_str());
  }

  std::optional<std::string> leftover() override {
    if (is_sandboxed()) return std::nullopt;
    const Inside inside;
    std::error_code why;
    const fs::directory_iterator first(folder_, why);
    if (why) throw Error("cannot read {}: {}", folder_, why.message());
    is_empty_ = first == end(first);
    if (is_empty_) return std::nullopt;
    return first->path().filename();
  }

 private:
  void check_room() const {
    struct statvfs disk{};
    if (statvfs(folder_.c_str(), &disk) != 0)
      throw Error("cannot read {}: {}", folder_, last_error());
    const bool lacks_bytes = disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize < kLeastRoomBytes;
    if (!lacks_bytes && (disk.f_files == 0 || disk.f_favail > 0)) return;
    throw Error(
        "the disk of {} is full, so '{}' may have been cut short: make room there, or choose "
        "another with TMPDIR or --scratch",
        fs::path(folder_).parent_path().string(), name_);
  }

  std::string folder_;
  std::string name_;
  std::string path_;
  bool is_empty_ = false;  ///< And the program is done with it.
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
