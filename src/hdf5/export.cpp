#include "hdf5/export.hpp"

#include <sys/stat.h>

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/frames.hpp"
#include "grid/transit.hpp"
#include "hdf5/skeleton.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/disk/safe_path.hpp"
#include "store/snapshot/export_folder.hpp"
#include "store/snapshot/seal.hpp"
#include "store/snapshot/xdmf.hpp"

namespace bellows::hdf5 {
namespace {

namespace fs = std::filesystem;

constexpr Seconds kBetweenLooks = 0.02;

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

  /// Gives the fraction that others wrote, or nothing if some writer has not been heard to end.
  std::optional<double> fill() {
    repeat_on_threads(options_.threads, [this] { return write_free_share(); });
    if (!wait_for_writers()) return std::nullopt;
    check();
    return 1 - static_cast<double>(own_.size()) / folder_.plan().shares();
  }

  const store::ArrayCrcs& crcs() const { return crcs_; }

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

  /// Says whether all shares are done. Their writers may be dead, or only slow, so the wait goes on
  /// for as long as it would take to write them all here, and begins anew when one comes to an end.
  bool wait_for_writers() {
    const std::uint32_t shares = folder_.plan().shares();
    const Seconds patience =
        std::max({1.0, 2 * longest_s_, longest_s_ * shares / options_.threads});
    std::size_t most_done = 0;
    for (Seconds progress_at = steady_seconds(); steady_seconds() < progress_at + patience;) {
      // A writer that has failed gives its share back.
      while (write_free_share()) progress_at = steady_seconds();
      std::set<std::uint32_t> done = folder_.done();
      done.insert(own_.begin(), own_.end());
      if (done.size() == shares) return true;
      if (done.size() > std::exchange(most_done, done.size())) progress_at = steady_seconds();
      sleep_for(kBetweenLooks);
    }
    return false;
  }

  /// A check changes nothing, so those that others have begun are not waited for, but repeated.
  void check() {
    repeat_on_threads(options_.threads, [this] {
      throw_if_interrupted();
      return folder_.check_any(checkpoint_, random_number());
    });
    const std::set<std::uint32_t> checked = folder_.checked();
    std::atomic<std::uint32_t> next = 0;
    repeat_on_threads(options_.threads, [&] {
      throw_if_interrupted();
      const std::uint32_t share = next++;
      if (share >= folder_.plan().shares()) return false;
      auto crcs = checked.contains(share) ? folder_.crcs_of(share) : std::nullopt;
      if (!crcs) crcs = folder_.check(checkpoint_, share);
      const std::lock_guard lock(mutex_);
      for (const auto& [offset, crc] : *crcs) crcs_[offset] ^= crc;
      return true;
    });
  }

  void throw_if_interrupted() const {
    if (options_.is_interrupted()) throw Error("interrupted");
  }

  store::CheckpointReader& checkpoint_;
  const store::ExportFolder& folder_;
  const ExportOptions& options_;
  std::mutex mutex_;
  std::set<std::uint32_t> own_;
  store::ArrayCrcs crcs_;
  Seconds longest_s_ = 0;
};

std::optional<double> write_draft(store::CheckpointReader& checkpoint,
                                  const wire::Manifest& manifest, const fs::path& path,
                                  const ExportOptions& options) {
  const auto skeleton = lay_out(manifest, store::cells_of(checkpoint, manifest.snapshot()));
  // Whatever the umask, or other writers would not trust it. Any error is for the first write to
  // meet.
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  ::mkdir(path.c_str(), S_IRWXU);
  store::check_safe_path(path);  // A stranger may have been quicker to make a folder above.
  const store::Folder draft = store::Folder::guarded(path);
  draft.check_is_ours();
  const auto folder = store::ExportFolder::create(store::posix_disk(draft), manifest, skeleton,
                                                  options.share_bytes);
  const bool needs_others = options.invite && folder.plan().shares() > 1;
  const std::shared_ptr<void> writers = needs_others ? options.invite(path) : nullptr;
  Leader leader(checkpoint, folder, options);
  const auto by_others = leader.fill();
  if (!by_others) return std::nullopt;
  store::check_skeleton(*store::posix_disk(path), store::ExportFolder::kDraft, skeleton);
  store::write_seal(*store::posix_disk(draft), store::ExportFolder::kDraft, skeleton, leader.crcs(),
                    options.maker);
  return by_others;
}

/// A writer that renames a mark just then can spoil one try.
void clear_away(store::Disk& disk, const std::string& folder) {
  constexpr int kTries = 3;
  for (int tried = 0; tried < kTries && !store::try_remove(disk, folder); ++tried) {
  }
}

/// Both files are durable before either takes the place of an older one.
void publish(store::Disk& disk, const wire::Manifest& manifest, const std::string& folder,
             const std::string& name, const std::string& index) {
  const std::string next_index = folder + "/index";
  store::write_verified(disk, next_index, "new", store::xdmf_of_one(manifest, name));
  disk.rename(folder + '/' + store::ExportFolder::kDraft, name);
  try {
    disk.rename(next_index, index);
    store::sync_path(disk, name);
  } catch (const Error& error) {
    throw Error("{}; the file is new, but may not last or match {}, so export again", error.what(),
                index);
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
  if (fs::is_directory(path.parent_path() / index, unknown))
    throw Error("cannot export to {}: {} is a folder", path.native(), index);
  wire::Manifest manifest = checkpoint.manifest();
  std::vector<std::uint32_t> chosen = options.fields;
  for (int field = 0; options.fields.empty() && field < manifest.schema().fields_size(); ++field)
    chosen.push_back(field);
  std::erase(chosen, grid::transit_of(manifest.schema()));
  if (options.member) manifest.mutable_snapshot()->set_member(*options.member);
  manifest.mutable_snapshot()->clear_fields();
  for (const std::uint32_t field : chosen) {
    for (const std::uint32_t piece : grid::pieces_of(manifest.schema(), field))
      manifest.mutable_snapshot()->add_fields(piece);
  }

  const fs::path parent = fs::absolute(path).parent_path();
  store::check_safe_folder(parent);
  const auto disk = store::posix_disk(parent);
  const auto new_folder = [&] {
    return store::draft_path(name, fmt::format("{:016x}", random_number()));
  };
  std::string folder = new_folder();
  try {
    auto by_others = write_draft(checkpoint, manifest, parent / folder, options);
    if (!by_others) {
      clear_away(*disk, std::exchange(folder, new_folder()));
      ExportOptions alone = options;
      alone.invite = nullptr;
      by_others = write_draft(checkpoint, manifest, parent / folder, alone);
    }
    if (!by_others) throw Error("a share of it was not written");
    publish(*disk, manifest, folder, name, index);
    clear_away(*disk, folder);
    return *by_others;
  } catch (const Error& error) {
    clear_away(*disk, folder);
    throw Error("cannot export to {}: {}", path.native(), error.what());
  }
}

void join_export(const std::shared_ptr<store::Disk>& job, const fs::path& path, unsigned threads) {
  const auto folder = store::ExportFolder::open(store::own_folder(path));
  const auto checkpoint = store::Checkpoints(job).open(folder.plan().checkpoint());
  const Seconds began = steady_seconds();
  repeat_on_threads(threads,
                    [&] { return folder.write_any(*checkpoint, random_number()).has_value(); });
  // The checks can begin only once the others have done, who may be dead.
  const Seconds until = steady_seconds() + (steady_seconds() - began);
  while (folder.is_being_written() && steady_seconds() < until) sleep_for(kBetweenLooks);
  try {
    repeat_on_threads(threads, [&] { return folder.check_any(*checkpoint, random_number()); });
  } catch (const Error&) {
    return;  // The export may be over. If not, its leader repeats that check, and tells.
  }
}

}  // namespace bellows::hdf5
