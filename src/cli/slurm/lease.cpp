#include "cli/slurm/lease.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"

namespace bellows::cli::slurm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolder = "slurm/leader";
constexpr const char* kNobody = "nobody";
constexpr Seconds kLookGap = 1;
constexpr Seconds kTouchGap = 0.25;

/// Opens the file, since only that makes NFS ask its server. Empty if it cannot be read.
std::string name_and_time(const fs::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return "";
  struct stat status{};
  fstat(file, &status);
  close(file);
  return fmt::format("{} {}.{}", path.string(), status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

/// An NFS client opens a file by its old name for up to a minute after another has renamed it. Only
/// a listing of the folder makes it ask the server. A listing that fails shows nothing.
bool is_unlisted(const fs::path& folder, const std::string& name) {
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; !error && at != end; at.increment(error)) {
    if (at->path().filename() == name) return false;
  }
  return !error;
}

}  // namespace

void Lease::offer(const Job& job) {
  const std::vector<std::string> files = job.disk->list(kFolder);
  if (files.empty()) job.disk->create(fmt::format("{}/{}", kFolder, kNobody));
  // A mirror of JOB may have gathered the names of several leaders, and each would make one.
  for (std::size_t spare = 1; spare < files.size(); ++spare)
    job.disk->remove(fmt::format("{}/{}", kFolder, files[spare]));
}

Lease::Lease(const Job& job, std::string holder, int patience)
    : folder_(job.folder.way() / kFolder), holder_(std::move(holder)), patience_(patience) {}

bool Lease::hold() {
  if (is_held_ || !try_to_take()) return is_held_;
  is_held_ = true;
  toucher_ = std::jthread([this](const std::stop_token& stop) { keep_touching(stop); });
  return true;
}

void Lease::give_up() {
  toucher_ = {};
  std::error_code ignored;  // Then it runs out.
  if (is_held_.exchange(false)) fs::rename(folder_ / holder_, folder_ / kNobody, ignored);
}

// It counts looks and not seconds, so that a disk which hung for everyone deposes nobody.
bool Lease::try_to_take() {
  if (steady_seconds() < next_look_) return false;
  std::error_code error;
  const fs::directory_iterator entry(folder_, error);
  const fs::path file = error || entry == fs::directory_iterator() ? fs::path() : entry->path();
  const std::string seen = name_and_time(file);
  next_look_ = steady_seconds() + kLookGap;
  looks_unchanged_ = std::exchange(last_seen_, seen) == seen ? looks_unchanged_ + 1 : 0;
  if (seen.empty() || (file.filename() != kNobody && looks_unchanged_ < patience_)) return false;
  fs::rename(file, folder_ / holder_, error);
  return !error;
}

void Lease::keep_touching(const std::stop_token& stop) {
  for (; !stop.stop_requested() && is_held_; sleep_for(kTouchGap)) {
    const int file = open((folder_ / holder_).c_str(), O_WRONLY | O_CLOEXEC);
    if ((file < 0 && errno == ENOENT) || is_unlisted(folder_, holder_)) is_held_ = false;
    if (file < 0) continue;
    if (is_held_) futimens(file, nullptr);
    close(file);
  }
}

}  // namespace bellows::cli::slurm
