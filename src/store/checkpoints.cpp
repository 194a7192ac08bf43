#include "store/checkpoints.hpp"

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <tuple>

#include "base/check.hpp"
#include "store/files.hpp"
#include "store/part.hpp"

namespace bellows::store {
namespace {

constexpr const char* kFolder = "checkpoints";
constexpr const char* kManifest = "manifest";
constexpr const char* kCondemned = "condemned";
constexpr const char* kAbandoned = "abandoned";

std::string folder_of(const std::string& name) {
  return fmt::format("{}/{}", kFolder, name);
}

std::string file_of(const std::string& name, std::string_view file) {
  return fmt::format("{}/{}/{}", kFolder, name, file);
}

std::string part_name(NodeId writer) {
  return fmt::format("part-{:016x}", writer);
}

/// Newest first, by when they were begun. Their steps would mislead: after a rollback the job makes
/// checkpoints below those that it could not use.
std::vector<std::string> list_attempts(Disk& job) {
  std::vector<std::tuple<std::uint64_t, std::uint64_t, std::string>> attempts;
  for (const std::string& name : job.list(kFolder)) {
    const auto numbers = numbers_in(name);
    if (numbers.size() == 3) attempts.emplace_back(numbers[1], numbers[2], name);
  }
  std::ranges::sort(attempts, std::greater());
  std::vector<std::string> names;
  names.reserve(attempts.size());
  for (auto& [term, serial, name] : attempts) names.push_back(std::move(name));
  return names;
}

wire::Manifest decode_manifest(const std::string& name, Bytes bytes) {
  const std::string path = file_of(name, kManifest);
  wire::Manifest manifest;
  const auto is_writer = [&](std::uint32_t index) {
    return index < static_cast<std::uint32_t>(manifest.writers_size());
  };
  if (!manifest.ParseFromString(without_checksum(std::move(bytes), path)) ||
      manifest.name() != name || !std::ranges::all_of(manifest.writer_of_tile(), is_writer)) {
    throw Error("{} is damaged", path);
  }
  return manifest;
}

/// Says why a checkpoint is not whole, going by the names of its files.
std::optional<std::string> find_gap(Disk& job, const wire::Manifest& manifest) {
  const auto files = job.list(folder_of(manifest.name()));
  const auto& indices = manifest.writer_of_tile();
  for (const std::uint32_t index : std::set(indices.begin(), indices.end())) {
    const std::string part = part_name(manifest.writers(static_cast<int>(index)));
    if (!std::ranges::binary_search(files, part)) {
      return file_of(manifest.name(), part) + " is missing";
    }
  }
  return std::nullopt;
}

/// Throws Error only if the disk fails, which says nothing about the checkpoint.
bool is_whole(Disk& job, const std::string& name) {
  auto bytes = read_file(job, file_of(name, kManifest));
  if (!bytes) return false;
  wire::Manifest manifest;
  try {
    manifest = decode_manifest(name, std::move(*bytes));
  } catch (const Error&) {
    return false;
  }
  return !find_gap(job, manifest);
}

/// The manifest goes first, so that a crash cannot leave one without its parts.
void erase(Disk& job, const std::string& name) {
  if (job.size(file_of(name, kManifest))) {
    job.remove(file_of(name, kManifest));
    job.sync_folder(folder_of(name));
  }
  job.remove(folder_of(name));
}

/// Deletes what is older than `published`, but for one whole checkpoint. A deposed coordinator that
/// finds a newer one deletes nothing: its own may be going away as a leftover at this moment.
void prune(Disk& job, const std::string& published) {
  const auto names = list_attempts(job);
  const auto own = std::ranges::find(names, published);
  const auto has_manifest = [&](auto& name) { return job.size(file_of(name, kManifest)); };
  if (own == names.end() || std::any_of(names.begin(), own, has_manifest)) return;
  bool kept_second = false;
  for (const std::string& name : std::span(own + 1, names.end())) {
    if (!kept_second && is_whole(job, name)) {
      sync_path(job, file_of(name, kManifest));  // Its coordinator may have died before it could.
      kept_second = true;
    } else {
      erase(job, name);
    }
  }
}

class Reader final : public CheckpointReader {
 public:
  Reader(std::shared_ptr<Disk> job, wire::Manifest manifest)
      : job_(std::move(job)), manifest_(std::move(manifest)) {}

  const wire::Manifest& manifest() const override { return manifest_; }

  std::vector<grid::PackedField> read(TileId tile) override {
    if (tile >= static_cast<TileId>(manifest_.writer_of_tile_size())) {
      throw Error("{} has no tile {}", file_of(manifest_.name(), kManifest), tile);
    }
    const auto index = static_cast<int>(manifest_.writer_of_tile(static_cast<int>(tile)));
    return part(manifest_.writers(index)).read(tile, manifest_.cursor().step());
  }

 private:
  const PartFile& part(NodeId writer) {
    const std::lock_guard lock(mutex_);
    const std::string path = file_of(manifest_.name(), part_name(writer));
    return parts_.try_emplace(writer, *job_, path).first->second;
  }

  std::shared_ptr<Disk> job_;
  wire::Manifest manifest_;
  std::mutex mutex_;
  std::map<NodeId, PartFile> parts_;
};

}  // namespace

std::string checkpoint_name(Step step, std::uint64_t term, std::uint64_t serial) {
  return fmt::format("{:012}-{:06}-{:06}", step, term, serial);
}

void Checkpoints::write_part(const std::string& name, NodeId writer, std::span<const Copy> copies,
                             const std::function<bool()>& is_wanted) const {
  write_part_file(*job_, file_of(name, part_name(writer)), copies, is_wanted);
}

void Checkpoints::publish(const wire::Manifest& manifest) const {
  const std::string& name = manifest.name();
  const std::string path = file_of(name, kManifest);
  if (job_->size(path)) {
    sync_path(*job_, path);
  } else {
    if (const auto gap = find_gap(*job_, manifest)) throw Error("{}", *gap);
    replace_file(*job_, path, "new", with_checksum(manifest.SerializeAsString(), path));
  }
  // abandon() leaves its mark and then looks for a manifest; we do the reverse. So either it spares
  // the checkpoint, or we learn that it may not.
  if (job_->size(file_of(name, kAbandoned))) throw Error("{} was abandoned", folder_of(name));
  if (const auto gap = find_gap(*job_, manifest)) {
    erase(*job_, name);
    throw Error("{}", *gap);
  }
  try {
    prune(*job_, name);
  } catch (const Error&) {
    // The checkpoint stands, and the next one prunes what this one could not.
    return;
  }
}

void Checkpoints::abandon(const std::string& name) const {
  const auto is_published = [&] { return job_->size(file_of(name, kManifest)).has_value(); };
  if (is_published()) return;
  const auto files = job_->list(folder_of(name));
  bool marked = true;
  try {
    job_->create(file_of(name, kAbandoned));
  } catch (const Error&) {
    // A disk too full for an empty file takes no manifest either, and needs the space back.
    marked = false;
  }
  if (is_published()) {
    if (marked) job_->remove(file_of(name, kAbandoned));
    return;
  }
  // The parts go before the mark does.
  for (const std::string& file : files) {
    if (file != kAbandoned) job_->remove(file_of(name, file));
  }
  job_->remove(folder_of(name));
}

void Checkpoints::condemn(const std::string& name) const {
  if (!job_->size(file_of(name, kManifest))) return;
  job_->rename(file_of(name, kManifest), file_of(name, kCondemned));
  job_->sync_folder(folder_of(name));
}

Checkpoints::Listing Checkpoints::list() const {
  Listing listing;
  for (const std::string& name : list_attempts(*job_)) {
    auto bytes = read_file(*job_, file_of(name, kManifest));
    if (!bytes) continue;
    try {
      listing.manifests.push_back(decode_manifest(name, std::move(*bytes)));
    } catch (const Error& error) {
      listing.damage.emplace_back(error.what());
    }
  }
  return listing;
}

std::unique_ptr<CheckpointReader> Checkpoints::open(const std::string& name) const {
  auto bytes = read_file(*job_, file_of(name, kManifest));
  if (!bytes) throw Error("{} is missing", file_of(name, kManifest));
  return std::make_unique<Reader>(job_, decode_manifest(name, std::move(*bytes)));
}

}  // namespace bellows::store
