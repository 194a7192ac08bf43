#include "node/presence.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <fstream>
#include <functional>
#include <future>
#include <random>
#include <sstream>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/hash.hpp"
#include "base/owners.hpp"
#include "node/machine.hpp"
#include "store/disk/posix_disk.hpp"

// A file is named PLACE-TAG-PID-HOST, since a full disk may take its name and none of its bytes.
namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr Seconds kLookGap = 0.05;
constexpr Seconds kLongestLookGap = 0.5;  // A disk that hung for everyone shows nobody's death.
constexpr Seconds kLongestPatience = 30;
constexpr Seconds kLongDead = 86'400;  // More than any clock is wrong by.
constexpr std::chrono::milliseconds kRemovalPatience{500};
constexpr std::chrono::seconds kReadingPatience{2};
constexpr const char* kNowhere = "nowhere";

/// A large job must not keep the file server busy.
Seconds beat_gap(const wire::Settings& job) {
  return std::clamp(job.nodes() / 100.0, 1.0, 5.0);
}

/// The same for two processes only if each sees the other's locks in that folder.
std::string place_of(const fs::path& folder) {
  const std::string boot = boot_id();
  struct stat status{};
  if (boot.empty() || stat(folder.c_str(), &status) != 0) return kNowhere;
  return fmt::format("{:016x}",
                     hash_bytes(fmt::format("{} {} {}", boot, status.st_dev, status.st_ino)));
}

/// True if in doubt: a folder that is on no known mount is taken to be on a disk of this machine.
bool locks_reach(const fs::path& folder) {
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) return true;
  const std::string device = fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string word;
    std::istringstream(line) >> word >> word >> word;
    const std::size_t dash = line.find(" - ");
    if (word != device || dash == std::string::npos) continue;
    std::string type;
    std::istringstream(line.substr(dash + 3)) >> type >> word >> word;
    return locks_reach_across(type, word);
  }
  return true;
}

Lookout::Other other_named(const std::string& name, bool is_alive, bool is_in_doubt = false) {
  std::istringstream parts(name);
  std::string pid;
  std::string host;
  for (int part = 0; part < 3; ++part) std::getline(parts, pid, '-');
  std::getline(parts, host);
  return {name, fmt::format("process {} on {}", pid, host), is_alive,
          is_in_doubt && host != host_name()};
}

struct Sign {
  std::string name;
  bool is_locked = false;
  bool is_here = false;
  bool is_dead = false;  ///< For certain.
  std::string beat;
  Seconds changed_at = 0;
};

/// A folder's files. A job may have thousands of nodes, each of which looks here as it starts, so
/// whoever can do with some of the files must not open them all.
class Signs {
 public:
  explicit Signs(fs::path folder)
      : names(store::posix_disk(folder)->list("")),
        folder_(std::move(folder)),
        place_(place_of(folder_)) {
    std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
  }

  bool is_here(const std::string& name) const {
    return place_ != kNowhere && name.starts_with(place_);
  }

  /// Opens the file, since only that makes NFS ask its server. Some file systems cache its times
  /// all the same, so the beat is in its bytes too. Nothing if it has just been removed.
  std::optional<Sign> read(const std::string& name) const {
    const fs::path path = folder_ / name;
    const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0 && (errno == ENOENT || errno == ESTALE)) return std::nullopt;
    if (file < 0) throw Error("cannot open {}: {}", path.string(), std::strerror(errno));
    struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
    const bool has_locks = fcntl(file, F_OFD_GETLK, &lock) == 0;
    struct stat status{};
    fstat(file, &status);
    std::uint64_t count = 0;
    if (::read(file, &count, sizeof count) < 0) count = 0;
    close(file);
    return Sign{
        .name = name,
        .is_locked = has_locks && lock.l_type != F_UNLCK,
        .is_here = is_here(name),
        .is_dead = has_locks && lock.l_type == F_UNLCK && is_here(name),
        .beat = fmt::format("{} {}.{}", count, status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
        .changed_at = static_cast<Seconds>(status.st_mtim.tv_sec)};
  }

  /// The first that passes the test. No later one is opened.
  std::optional<Sign> find(const std::predicate<Sign> auto& test) const {
    for (const std::string& name : names) {
      if (auto sign = read(name); sign && test(*sign)) return sign;
    }
    return std::nullopt;
  }

  std::vector<Sign> read_all() const {
    std::vector<Sign> signs;
    for (const std::string& name : names) {
      if (auto sign = read(name)) signs.push_back(std::move(*sign));
    }
    return signs;
  }

  std::vector<std::string> names;

 private:
  const fs::path folder_;
  const std::string place_;
};

bool is_of_this_host(const std::string& name) {
  return name.ends_with("-" + host_name());
}

/// What `reading` gives, or nothing if a file hangs, or no thread can be had to wait for it.
template <class Reading, class Result = std::invoke_result_t<Reading>>
std::optional<Result> promptly(Reading reading) try {
  std::packaged_task<Result()> task(std::move(reading));
  auto result = task.get_future();
  std::thread reader(std::move(task));
  if (result.wait_for(kReadingPatience) != std::future_status::ready) {
    reader.detach();
    return std::nullopt;
  }
  reader.join();
  return result.get();
} catch (const std::system_error&) {
  return std::nullopt;
}

/// Each machine clears up after its own dead, so that the folder does not grow with every crash.
/// A file from before the machine was restarted is known by its age.
void remove_dead_of_this_host(const fs::path& folder) try {
  const auto ours = promptly([folder] {
    Signs signs(folder);
    std::erase_if(signs.names, std::not_fn(is_of_this_host));
    return signs.read_all();
  });
  for (const Sign& sign : ours.value_or(std::vector<Sign>())) {
    if (sign.is_dead || (!sign.is_locked && sign.changed_at < unix_seconds() - kLongDead))
      unlink((folder / sign.name).c_str());
  }
} catch (const Error&) {
  return;  // The next process here tries again.
}

}  // namespace

/// It goes by the folder's descriptor, so as to leave alone another job that takes the path.
class Presence::File {
 public:
  explicit File(const fs::path& folder)
      : tail_(fmt::format("{:08x}-{}-{}", std::random_device()(), getpid(), host_name())) {
    mkdir(folder.c_str(), 0777);
    folder_ = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    place_ = place_of(folder);
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() { close(folder_); }

  /// It is locked before it has its name, or it would pass for a dead process's.
  bool make() {
    const std::string draft = "." + tail_;
    const int file = openat(folder_, draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
    if (file < 0) return false;
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    const bool is_locked = fcntl(file, F_OFD_SETLK, &lock) == 0;
    const std::string wanted = fmt::format("{}-{}", is_locked ? place_ : kNowhere, tail_);
    const bool is_made = renameat(folder_, draft.c_str(), folder_, wanted.c_str()) == 0;
    close(is_made ? std::exchange(file_, file) : file);
    if (is_made) name = wanted;
    return is_made;
  }

  /// In a copy of the job that is made of hard links, it would show the copy as running too.
  int links() const {
    struct stat status{};
    return fstatat(folder_, name.c_str(), &status, 0) == 0 ? static_cast<int>(status.st_nlink) : 0;
  }

  void keep_beating(Seconds gap, IfAbsent if_absent) {
    const std::future<void> end = ending.get_future();
    do {
      if (if_absent == IfAbsent::kMakeAgain && links() != 1) make();
      ++beats_;
      std::ignore = pwrite(file_, &beats_, sizeof beats_, 0);
      futimens(file_, nullptr);
    } while (end.wait_for(std::chrono::duration<Seconds>(gap)) != std::future_status::ready);
    close(file_);
    unlinkat(folder_, name.c_str(), 0);
    ended.set_value();
  }

  std::string name;
  std::promise<void> ending;
  std::promise<void> ended;

 private:
  const std::string tail_;
  std::string place_;
  int folder_ = -1;
  int file_ = -1;
  std::uint64_t beats_ = 0;
};

Presence::Presence(const fs::path& folder, const wire::Settings& job, IfAbsent if_absent)
    : file_(std::make_shared<File>(folder)) {
  if (!file_->make() && if_absent == IfAbsent::kStayAbsent)
    throw Error("cannot write in {}: {}", folder.string(), std::strerror(errno));
  if (if_absent == IfAbsent::kMakeAgain) remove_dead_of_this_host(folder);
  std::thread(&File::keep_beating, file_, beat_gap(job), if_absent).detach();
}

Presence::~Presence() {
  const std::future<void> removal = file_->ended.get_future();
  file_->ending.set_value();
  removal.wait_for(kRemovalPatience);
}

const std::string& Presence::name() const {
  return file_->name;
}

bool Presence::is_shown() const {
  return file_->links() > 0;
}

bool locks_reach_across(std::string_view type, const std::string& options) {
  const auto has = [all = ',' + options + ','](const char* option) {
    return all.find(fmt::format(",{},", option)) != std::string::npos;
  };
  if (type.starts_with("nfs"))
    return !has("nolock") && !has("local_lock=all") && !has("local_lock=posix");
  if (type == "lustre") return has("flock");
  if (type == "cifs" || type == "smb3") return !has("nobrl");
  // BeeGFS keeps locks to itself unless a file of settings says otherwise.
  return !type.starts_with("fuse") && type != "beegfs" && type != "9p" && type != "virtiofs";
}

Lookout::Lookout(fs::path folder, const wire::Settings& job)
    : folder_(std::move(folder)),
      do_locks_reach_(locks_reach(folder_)),
      may_write_(!is_colleagues(folder_.parent_path())),
      patience_(std::clamp(job.failure_timeout_s(), 4 * beat_gap(job), kLongestPatience)) {}

std::vector<Lookout::Other> Lookout::look() {
  const Seconds gap = std::min(steady_seconds() - looked_at_, kLongestLookGap);
  looked_at_ = steady_seconds();
  std::vector<Other> others;
  for (const Sign& sign : Signs(folder_).read_all()) {
    const auto [entry, is_new] = watches_.try_emplace(sign.name, Watch{sign.beat});
    Watch& watch = entry->second;
    if (!is_new) watch.silence += gap;
    if (sign.beat != watch.beat) watch = {.beat = sign.beat, .has_beaten = true};
    if (sign.is_dead || (!sign.is_locked && watch.silence > patience_)) {
      if (may_write_) unlink((folder_ / sign.name).c_str());
    } else {
      const bool is_silent = !sign.is_here && !watch.has_beaten;
      const bool hides_its_lock = sign.name.starts_with(kNowhere) || !do_locks_reach_;
      others.push_back(other_named(sign.name, sign.is_locked || watch.has_beaten,
                                   is_silent && (sign.is_locked || hides_its_lock)));
    }
  }
  return others;
}

std::vector<Lookout::Other> Lookout::wait_until_deserted() {
  const Seconds give_up = steady_seconds() + patience_;
  for (;; sleep_for(kLookGap)) {
    std::vector<Other> others = look();
    if (others.empty()) return others;
    std::erase_if(others, [](const Other& other) { return !other.is_alive; });
    if (!others.empty() && steady_seconds() > give_up) return others;
  }
}

std::optional<std::size_t> Lookout::count_unlocked(bool for_certain) const {
  const auto count = [=, folder = folder_, reach = do_locks_reach_] {
    Signs signs(folder);
    const std::optional<std::size_t> files = signs.names.size();
    const auto hides_its_lock = [&](const auto& name) {
      return !reach || name.starts_with(kNowhere);
    };
    if (for_certain && std::ranges::any_of(signs.names, hides_its_lock)) return decltype(files)();
    std::erase_if(signs.names, [&](const std::string& name) {
      return !reach && !signs.is_here(name) && !is_of_this_host(name);
    });
    return signs.find(std::mem_fn(&Sign::is_locked)) ? std::nullopt : files;
  };
  return promptly(count).value_or(std::nullopt);
}

// Each round watches twice as many files as the last, since a few are enough to show life.
bool Lookout::stands_still() const {
  const Signs first(folder_);
  std::vector<Sign> watched;
  for (Seconds silence = 0; silence < patience_; sleep_for(kLookGap)) {
    for (const Sign& was : watched) {
      if (const auto now = first.read(was.name); !now || now->beat != was.beat) return false;
    }
    if (watched.size() == first.names.size()) {
      if (Signs(folder_).names != first.names) return false;
      silence += kLookGap;
    }
    const std::size_t wanted = std::min(2 * watched.size() + 1, first.names.size());
    while (watched.size() < wanted) {
      const auto sign = first.read(first.names[watched.size()]);
      if (!sign) return false;
      watched.push_back(*sign);
    }
  }
  return true;
}

bool Lookout::has_room() const {
  if (!may_write_) return false;
  std::string trial = folder_ / ".trial-XXXXXX";
  const int file = mkostemp(trial.data(), O_CLOEXEC);
  if (file < 0) return errno == EROFS;
  close(file);
  unlink(trial.c_str());
  return true;
}

std::optional<Lookout::Other> Lookout::guess() const {
  const auto sign = Signs(folder_).find([this](const Sign& each) {
    return each.is_locked || (!each.is_dead && unix_seconds() < each.changed_at + patience_);
  });
  return sign ? std::optional(other_named(sign->name, sign->is_locked)) : std::nullopt;
}

bool Lookout::sees_a_lock() const {
  return Signs(folder_).find(std::mem_fn(&Sign::is_locked)).has_value();
}

}  // namespace bellows::node
