#include "store/disk/posix_disk.hpp"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <system_error>
#include <utility>

#include "base/check.hpp"
#include "store/disk/hold_mark.hpp"
#include "store/disk/stamps.hpp"

namespace bellows::store {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStampName = "user.bellows.amendment";
constexpr const char* kInEveryJob = "credentials";
constexpr const char* kOpenToWatchers = "summary.json";

std::error_code last_error() {
  return {errno, std::generic_category()};
}

[[noreturn]] void fail(const char* verb, const fs::path& path, std::error_code why = last_error()) {
  const auto what = fmt::format("cannot {} {}: {}", verb, path.native(), why.message());
  if (why.value() == ENOSPC || why.value() == EDQUOT) throw NoRoom("{}", what);
  throw Error("{}", what);
}

class File final : public Disk::Writer, public Disk::Patcher {
 public:
  File(int descriptor, const fs::path& path, fs::path way = {})
      : descriptor_(descriptor), path_(path), way_(std::move(way)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() override {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  void append(std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t written = ::write(descriptor_, bytes.data(), bytes.size());
      if (written < 0 && errno != EINTR) fail("write", path_);
      if (written > 0) bytes.remove_prefix(written);
    }
  }

  void rewind(std::uint64_t offset) override {
    if (::lseek(descriptor_, static_cast<off_t>(offset), SEEK_SET) < 0) fail("write", path_);
  }

  /// Has the kernel copy the bytes onto themselves, so that a sick process cannot garble them.
  void mark_unwritten(std::uint64_t offset) {
    constexpr std::size_t kAtOnce = 1 << 20;
    rewind(offset);
    for (auto from = static_cast<off_t>(offset);;) {
      const ssize_t copied = ::sendfile(descriptor_, descriptor_, &from, kAtOnce);
      // A file system that cannot do this, or has no room for it, may still be able to sync.
      if (copied == 0 || (copied < 0 && errno != EINTR)) return;
    }
  }

  void extend(std::uint64_t size) override {
    while (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) {
      if (errno != EINTR) fail("write", path_);
    }
  }

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t written =
          ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (written < 0 && errno != EINTR) fail("write", path_);
      if (written <= 0) continue;
      bytes.remove_prefix(written);
      offset += written;
    }
  }

  // Some network file systems answer EINVAL for a folder, whose changes they never hold back.
  void sync() override {
    if (::fsync(descriptor_) != 0 && errno != EINVAL) fail("sync", path_);
  }

  void close() override {
    if (::close(std::exchange(descriptor_, -1)) != 0 && errno != EINTR) fail("write", path_);
  }

  bool is_replaced() const override {
    struct stat named{};
    struct stat own{};
    if (::stat(way_.c_str(), &named) != 0) return false;
    if (::fstat(descriptor_, &own) != 0) return errno == ESTALE;
    return named.st_ino != own.st_ino || named.st_dev != own.st_dev;
  }

  Bytes salvage(std::uint64_t offset, std::uint64_t size) const override try {
    const std::string own = fmt::format("/proc/self/fd/{}", descriptor_);
    return File(::open(own.c_str(), O_RDONLY | O_CLOEXEC), path_).read(offset, size);
  } catch (const Error&) {
    return {};
  }

  bool is_remote() const override {
    constexpr std::uint32_t kZfs = 0x2fc12fc1;
    constexpr std::array<std::uint32_t, 7> kLocal{EXT4_SUPER_MAGIC,
                                                  XFS_SUPER_MAGIC,
                                                  BTRFS_SUPER_MAGIC,
                                                  F2FS_SUPER_MAGIC,
                                                  TMPFS_MAGIC,
                                                  OVERLAYFS_SUPER_MAGIC,
                                                  kZfs};
    struct statfs status{};
    return ::fstatfs(descriptor_, &status) != 0 ||
           std::ranges::count(kLocal, static_cast<std::uint32_t>(status.f_type)) == 0;
  }

  Bytes read(std::uint64_t offset, std::uint64_t size) const {
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) fail("read", path_);
    const auto length = static_cast<std::uint64_t>(status.st_size);
    Bytes bytes(std::min(size, length - std::min(offset, length)), '\0');
    std::size_t filled = 0;
    while (filled < bytes.size()) {
      const ssize_t got = ::pread(descriptor_, bytes.data() + filled, bytes.size() - filled,
                                  static_cast<off_t>(offset + filled));
      if (got == 0) break;
      if (got < 0 && errno != EINTR) fail("read", path_);
      if (got > 0) filled += got;
    }
    bytes.resize(filled);
    return bytes;
  }

  /// Nothing if the file system cannot do that.
  std::optional<Bytes> read_uncached(std::uint64_t offset, std::uint64_t size) const {
    if (::fcntl(descriptor_, F_SETFL, O_DIRECT) != 0) return std::nullopt;
    constexpr std::size_t kPage = 4096;
    const std::size_t before = offset % kPage;
    const std::size_t length = (before + size + kPage - 1) / kPage * kPage;
    Bytes room(length + kPage, '\0');
    char* const pages = room.data() + kPage - reinterpret_cast<std::uintptr_t>(room.data()) % kPage;
    std::size_t filled = 0;
    while (filled < before + size) {
      const ssize_t got = ::pread(descriptor_, pages + filled, length - filled,
                                  static_cast<off_t>(offset - before + filled));
      if (got < 0 && errno == EINVAL) return std::nullopt;
      if (got == 0 || (got < 0 && errno != EINTR)) fail("read back", path_);
      if (got > 0) filled += got;
    }
    return Bytes(pages + before, size);
  }

 private:
  int descriptor_;
  fs::path path_;
  fs::path way_;  ///< By which it was created, if it was.
};

class PosixDisk final : public Disk, public Stamps {
 public:
  PosixDisk(Folder folder, std::function<void()> check, bool may_write = true)
      : folder_(std::move(folder)),
        root_(folder_.path()),
        check_(std::move(check)),
        may_write_(may_write) {}

  std::unique_ptr<Writer> create(const std::string& path) override {
    const fs::path file = reach_to_change(path);
    const mode_t mode = is_kept_from_others(path) ? 0660 : 0666;
    const auto open = [&] {
      return ::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
    };
    int descriptor = open();
    if (descriptor < 0 && errno == ENOENT) {
      if (const auto why = make_folders(fs::path(path).parent_path()))
        fail("create", root_ / path, why);
      descriptor = open();
    }
    if (descriptor >= 0) return std::make_unique<File>(descriptor, root_ / path, file);
    if (errno != EEXIST) fail("create", root_ / path);
    return nullptr;
  }

  // Never for reading too: an NFS client writes back the whole of a page that it has read.
  std::unique_ptr<Patcher> patch(const std::string& path) override {
    const int descriptor = ::open(reach_to_change(path).c_str(), O_WRONLY | O_CLOEXEC);
    if (descriptor < 0) fail("open", root_ / path);
    return std::make_unique<File>(descriptor, root_ / path);
  }

  Bytes read_patch(const std::string& path, std::uint64_t offset, std::uint64_t size) override {
    const File file = open_to_read(path);
    if (!file.is_remote()) return file.read(offset, size);
    auto bytes = file.read_uncached(offset, size);
    return bytes ? std::move(*bytes) : read(path, offset, size);
  }

  Bytes read(const std::string& path, std::uint64_t offset, std::uint64_t size) override {
    return open_to_read(path).read(offset, size);
  }

  std::optional<std::uint64_t> size(const std::string& path) override {
    const std::optional<Status> found = status(path);
    return found ? std::optional(found->size) : std::nullopt;
  }

  // Opening the file, unlike a bare stat, makes NFS ask the server instead of its cache.
  std::optional<Status> status(const std::string& path) override {
    constexpr std::int64_t kNanoseconds = 1'000'000'000;
    const fs::path file = root_ / path;
    const int descriptor = ::open(reach(path).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0 && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
    if (descriptor < 0) fail("open", file);
    const File closer(descriptor, file);
    struct stat found{};
    if (::fstat(descriptor, &found) != 0) fail("read", file);
    const std::int64_t seconds =
        std::clamp<std::int64_t>(found.st_mtim.tv_sec, 0, kLatestUnixSeconds);
    return Status{.size = static_cast<std::uint64_t>(found.st_size),
                  .is_folder = S_ISDIR(found.st_mode),
                  .has_other_names = found.st_nlink > 1,
                  .modified_ns = seconds * kNanoseconds + found.st_mtim.tv_nsec};
  }

  void set_modified(const std::string& path, std::int64_t unix_seconds) override {
    const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, {.tv_sec = unix_seconds}}};
    ::utimensat(AT_FDCWD, reach_to_change(path).c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
  }

  std::vector<std::string> list(const std::string& folder) override {
    std::vector<std::string> names;
    std::error_code why;
    for (fs::directory_iterator entry(reach(folder), why), end; !why && entry != end;
         entry.increment(why)) {
      names.push_back(entry->path().filename());
    }
    if (why && why != std::errc::no_such_file_or_directory) fail("list", root_ / folder, why);
    std::ranges::sort(names);
    return names;
  }

  void link(const std::string& from, const std::string& to) override {
    if (::link(reach(from).c_str(), reach_to_change(to).c_str()) == 0) return;
    if (errno == EXDEV || errno == EPERM || errno == EOPNOTSUPP || errno == ENOSYS ||
        errno == EMLINK || errno == EACCES)
      throw OtherDisk("cannot link {}: {}", (root_ / from).string(), last_error().message());
    fail("link", root_ / from);
  }

  void make_folder(const std::string& folder) override {
    if (const auto why = make_folders(folder)) fail("create", root_ / folder, why);
  }

  void refuse_link(const std::string& path) override {
    struct stat file{};
    if (::lstat(reach(path).c_str(), &file) != 0 || S_ISREG(file.st_mode) || S_ISDIR(file.st_mode))
      return;
    throw Error("{} is {}, which could lead out of its folder; remove it", (root_ / path).string(),
                S_ISLNK(file.st_mode) ? "a link" : "no plain file");
  }

  /// Linux grants a read lease only if nobody has. A network file system may grant none at all.
  bool may_be_open(const std::string& path) override {
    const int descriptor = ::open(reach(path).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return true;
    const File closer(descriptor, root_ / path);
    // Whoever opens it meanwhile causes a signal, and this one is ignored.
    return ::fcntl(descriptor, F_SETSIG, SIGURG) != 0 ||
           ::fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0 ||
           ::fcntl(descriptor, F_SETLEASE, F_UNLCK) != 0;
  }

  void stamp(const std::string& path, const std::string& text) override {
    ::lsetxattr(reach_to_change(path).c_str(), kStampName, text.data(), text.size(), 0);
  }

  std::string stamp_of(const std::string& path) override {
    std::string text(XATTR_SIZE_MAX, '\0');
    const ssize_t size = ::lgetxattr(reach(path).c_str(), kStampName, text.data(), text.size());
    return text.substr(0, std::max<ssize_t>(size, 0));
  }

  std::vector<std::string> list_elsewhere(const std::string& folder) override {
    std::vector<std::string> names = list(folder);
    struct stat own{};
    ::stat(reach(folder).c_str(), &own);
    std::erase_if(names, [&, way = fs::path(reach(folder))](const std::string& name) {
      struct stat entry{};
      return name.find('.') != name.npos || ::lstat((way / name).c_str(), &entry) != 0 ||
             (!S_ISLNK(entry.st_mode) && entry.st_dev == own.st_dev);
    });
    return names;
  }

  void rename(const std::string& from, const std::string& to) override {
    std::error_code why;
    fs::rename(reach(from), reach_to_change(to), why);
    if (why == std::errc::cross_device_link)
      throw OtherDisk("cannot rename {}: {}", (root_ / from).string(), why.message());
    if (why) fail("rename", root_ / from, why);
  }

  void remove(const std::string& path) override {
    // An absent path is no error. ENOENT means that an entry was renamed or removed after it was
    // listed, and that the rest is still there.
    constexpr int kMostPasses = 1000;
    std::error_code why;
    for (int pass = 0; pass < kMostPasses; ++pass) {
      fs::remove_all(reach_to_change(path), why);
      if (why != std::errc::no_such_file_or_directory) break;
    }
    if (why) fail("remove", root_ / path, why);
  }

  void sync_file(const std::string& path) override { open_to_read(path).sync(); }
  void sync_folder(const std::string& folder) override { open_to_read(folder).sync(); }

  // A network file system forgets what it could not write, so there readers see the truth. And to
  // open the file for writing would wait until NFS has given up on its last writer's machine.
  void sync_anew(const std::string& path, std::uint64_t offset) override {
    if (File file = open_to_read(path); file.is_remote() || !may_write_) return file.sync();
    const int descriptor = ::open(reach(path).c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW);
    if (descriptor < 0) return sync_file(path);
    File file(descriptor, root_ / path);
    file.mark_unwritten(offset);
    file.sync();
  }

  // A lock needs no room on the disk, and cannot outlive a process that is killed.
  std::shared_ptr<void> hold(const std::string& path) override {
    const int descriptor = ::open(reach(path).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) fail("open", root_ / path);
    auto file = std::make_shared<File>(descriptor, root_ / path);
    struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
    const bool is_locked = ::fcntl(descriptor, F_OFD_SETLK, &lock) == 0;
    if ((is_locked && !file->is_remote()) || !may_write_) return file;
    return std::make_shared<std::pair<std::shared_ptr<File>, std::shared_ptr<void>>>(
        file, mark_as_held(reach(path)));
  }

  bool is_held(const std::string& path) override {
    const int descriptor = ::open(reach(path).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return false;
    const File closer(descriptor, root_ / path);
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    return (::fcntl(descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) ||
           is_marked_as_held(reach(path));
  }

 private:
  // Parts of some paths come from other processes, which may be a colleague's.
  fs::path reach(const fs::path& path) const {
    if (path.is_absolute() || std::count(path.begin(), path.end(), "..") > 0)
      throw Error("{} is not within {}", path.string(), root_.string());
    if (check_) check_();
    folder_.follow_new_mount();
    return folder_.way() / path;
  }

  fs::path reach_to_change(const fs::path& path) const {
    if (!may_write_)
      fail("write", root_ / path, std::make_error_code(std::errc::permission_denied));
    return reach(path);
  }

  /// What is made directly in a job's folder gives others no rights, so that `chmod o+rx JOB` opens
  /// only the summary. Below that, the umask decides.
  bool is_kept_from_others(const fs::path& path) const {
    return !path.has_parent_path() && !path.native().starts_with(kOpenToWatchers) &&
           ::access((folder_.way() / kInEveryJob).c_str(), F_OK) == 0;
  }

  std::error_code make_folders(const fs::path& path) const {
    const fs::path way = reach_to_change(path);
    if (!path.empty() && is_kept_from_others(*path.begin()))
      ::mkdir((folder_.way() / *path.begin()).c_str(), 0770);
    std::error_code why;
    fs::create_directories(way, why);
    return why;
  }

  File open_to_read(const std::string& path) const {
    const int descriptor = ::open(reach(path).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) fail("open", root_ / path);
    return {descriptor, root_ / path};
  }

  Folder folder_;
  fs::path root_;  ///< For messages.
  std::function<void()> check_;
  bool may_write_;
};

}  // namespace

std::shared_ptr<Disk> posix_disk(const std::filesystem::path& root, std::function<void()> check) {
  return posix_disk(Folder(root), std::move(check));
}

std::shared_ptr<Disk> posix_disk(const Folder& root, std::function<void()> check) {
  return std::make_shared<PosixDisk>(root, std::move(check));
}

std::shared_ptr<Disk> read_only_disk(const Folder& root) {
  return std::make_shared<PosixDisk>(root, nullptr, false);
}

std::shared_ptr<Disk> own_folder(const std::filesystem::path& path) {
  const Folder folder = Folder::pinned(path);
  folder.check_is_ours();
  return posix_disk(folder);
}

}  // namespace bellows::store
