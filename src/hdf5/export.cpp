#include "hdf5/export.hpp"

#include <sys/stat.h>

#include <atomic>
#include <future>
#include <mutex>
#include <random>
#include <set>
#include <vector>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "hdf5/skeleton.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/snapshot/export_folder.hpp"
#include "store/snapshot/xdmf.hpp"

namespace bellows::hdf5 {
namespace {

namespace fs = std::filesystem;

std::uint64_t random_number() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

/// Calls `more` on each thread until it gives false there, or throws anywhere.
void repeat_on_threads(unsigned threads, const std::function<bool()>& more) {
  std::atomic<bool> has_failed = false;
  const auto repeat = [&] {
    try {
      while (!has_failed && more()) {
      }
    } catch (...) {
      has_failed = true;
      throw;
    }
  };
  std::vector<std::future<void>> running;
  running.reserve(threads);
  while (running.size() < threads) running.push_back(std::async(std::launch::async, repeat));
  for (auto& thread : running) thread.get();
}

/// The process that began an export. It sees to it that every share is written.
class Leader {
 public:
  Leader(store::CheckpointReader& checkpoint, const store::ExportFolder& folder,
         const ExportOptions& options)
      : checkpoint_(checkpoint), folder_(folder), options_(options) {}

  /// Gives the fraction that others wrote.
  double fill() {
    repeat_on_threads(options_.threads, [this] { return write_free_share(); });
    const std::vector<std::uint32_t> late = wait_for_writers();
    std::atomic<std::size_t> next = 0;
    repeat_on_threads(options_.threads, [&] {
      throw_if_interrupted();
      const std::size_t nth = next++;
      if (nth < late.size()) folder_.write(checkpoint_, late[nth]);
      return nth < late.size();
    });
    return 1 - static_cast<double>(own_.size() + late.size()) / folder_.plan().shares();
  }

 private:
  bool write_free_share() {
    throw_if_interrupted();
    const Seconds began = steady_seconds();
    const auto share = folder_.write_any(checkpoint_, random_number());
    if (!share) return false;
    const std::lock_guard lock(mutex_);
    own_.insert(*share);
    longest_s_ = std::max(longest_s_, steady_seconds() - began);
    return true;
  }

  /// Gives the shares that are still not done. Their writers may be dead, or only slow, so the wait
  /// goes on for as long as some of them come to an end.
  std::vector<std::uint32_t> wait_for_writers() const {
    constexpr Seconds kBetweenLooks = 0.02;
    const Seconds patience = std::max(1.0, 2 * longest_s_);
    std::vector<std::uint32_t> late;
    for (Seconds progress_at = steady_seconds(); steady_seconds() < progress_at + patience;) {
      throw_if_interrupted();
      const std::size_t before = std::exchange(late, {}).size();
      const std::set<std::uint32_t> done = folder_.done();
      for (std::uint32_t share = 0; share < folder_.plan().shares(); ++share) {
        if (!done.contains(share) && !own_.contains(share)) late.push_back(share);
      }
      if (late.empty()) break;
      if (before == 0 || late.size() < before) progress_at = steady_seconds();
      sleep_for(kBetweenLooks);
    }
    return late;
  }

  void throw_if_interrupted() const {
    if (options_.is_interrupted()) throw Error("interrupted");
  }

  store::CheckpointReader& checkpoint_;
  const store::ExportFolder& folder_;
  const ExportOptions& options_;
  std::mutex mutex_;
  std::set<std::uint32_t> own_;
  Seconds longest_s_ = 0;
};

double write_draft(store::CheckpointReader& checkpoint, const wire::Manifest& manifest,
                   const fs::path& path, const ExportOptions& options) {
  const auto skeleton = lay_out(manifest, store::cells_of(checkpoint, manifest.snapshot()));
  // Whatever the umask, or other writers would not trust it. Any error is for the first write to
  // meet.
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  ::mkdir(path.c_str(), S_IRWXU);
  store::check_safe_path(path);  // A stranger may have been quicker to make a folder above.
  const auto folder =
      store::ExportFolder::create(store::posix_disk(path), manifest, skeleton, options.share_bytes);
  const bool needs_others = options.invite && folder.plan().shares() > 1;
  const std::shared_ptr<void> writers = needs_others ? options.invite(path) : nullptr;
  return Leader(checkpoint, folder, options).fill();
}

/// A writer that renames a mark just then can spoil one try.
void clear_away(store::Disk& disk, const std::string& folder) {
  constexpr int kTries = 3;
  for (int tried = 0; tried < kTries && !store::try_remove(disk, folder); ++tried) {
  }
}

}  // namespace

double export_checkpoint(store::CheckpointReader& checkpoint, const fs::path& path,
                         const ExportOptions& options) {
  const std::string name = path.filename();
  const std::string index = path.filename().replace_extension(".xdmf");
  std::error_code unknown;
  if (name.empty() || name == index || fs::is_directory(path, unknown))
    throw Error("cannot export to {}: name a .h5 file", path.native());
  wire::Manifest manifest = checkpoint.manifest();
  auto& chosen = *manifest.mutable_snapshot()->mutable_fields();
  chosen.Assign(options.fields.begin(), options.fields.end());
  for (int field = 0; options.fields.empty() && field < manifest.schema().fields_size(); ++field)
    chosen.Add(field);

  const fs::path parent = fs::absolute(path).parent_path();
  store::check_safe_folder(parent);
  const auto disk = store::posix_disk(parent);
  const std::string tag = fmt::format("{:016x}", random_number());
  const std::string folder = store::draft_path(name, tag);
  try {
    const double by_others = write_draft(checkpoint, manifest, parent / folder, options);
    disk->rename(folder + '/' + store::ExportFolder::kDraft, name);
    clear_away(*disk, folder);
    store::replace_file(*disk, index, tag,
                        store::xdmf_of_one(manifest, name));  // Syncs both names.
    return by_others;
  } catch (const Error& error) {
    clear_away(*disk, folder);
    throw Error("cannot export to {}: {}", path.native(), error.what());
  }
}

void join_export(const std::shared_ptr<store::Disk>& job, const fs::path& path, unsigned threads) {
  const auto folder = store::ExportFolder::open(store::own_folder(path));
  const auto checkpoint = store::Checkpoints(job).open(folder.plan().checkpoint());
  repeat_on_threads(threads,
                    [&] { return folder.write_any(*checkpoint, random_number()).has_value(); });
}

}  // namespace bellows::hdf5
