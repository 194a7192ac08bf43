#include "store/checkpoint/checkpoints.hpp"

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "store/checkpoint/part.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr const char* kFolder = "checkpoints";
constexpr const char* kManifest = "manifest";
constexpr const char* kCondemned = "condemned";
constexpr const char* kAbandoned = "abandoned";
constexpr const char* kDoubted = "doubted";
constexpr int kKept = 2;
constexpr std::size_t kTrialBytes = 4096;

std::string folder_of(const std::string& name) {
  return fmt::format("{}/{}", kFolder, name);
}

std::string file_of(const std::string& name, std::string_view file) {
  return fmt::format("{}/{}/{}", kFolder, name, file);
}

std::string part_name(NodeId writer) {
  return fmt::format("part-{:016x}", writer);
}

std::string trial_path(NodeId node) {
  return fmt::format("{}/{}.trial", kFolder, part_name(node));
}

struct Attempt {
  Step step = 0;
  std::pair<std::uint64_t, std::uint64_t> begun;  ///< Its term and serial.
  std::string name;

  auto operator<=>(const Attempt&) const = default;
};

/// Newest first. A replay gives the same state again, so a rollback takes nothing from the worth of
/// a checkpoint that had come further.
std::vector<Attempt> list_attempts(Disk& job) {
  std::vector<Attempt> attempts;
  for (const std::string& name : job.list(kFolder)) {
    const auto numbers = numbers_in(name);
    if (numbers.size() == 3) attempts.push_back({numbers[0], {numbers[1], numbers[2]}, name});
  }
  std::ranges::sort(attempts, std::greater());
  return attempts;
}

bool is_published(Disk& job, const std::string& name) {
  return job.size(file_of(name, kManifest)).has_value();
}

wire::Manifest decode_manifest(const std::string& name, Bytes bytes) {
  const std::string path = file_of(name, kManifest);
  wire::Manifest manifest;
  const auto is_writer = [&](std::uint32_t index) {
    return index < static_cast<std::uint32_t>(manifest.writers_size());
  };
  if (!manifest.ParseFromString(without_checksum(std::move(bytes), path)) ||
      manifest.name() != name || !std::ranges::all_of(manifest.writer_of_tile(), is_writer)) {
    throw Damage("{} is damaged", path);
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
  if (job.size(file_of(name, kDoubted))) return false;
  try {
    auto bytes = read_file(job, file_of(name, kManifest));
    return bytes && !find_gap(job, decode_manifest(name, std::move(*bytes)));
  } catch (const Damage&) {
    return false;
  }
}

/// One that is held stays, until a later checkpoint finds it free. The manifest goes first, so that
/// a crash cannot leave one without its parts.
void erase(Disk& job, const std::string& name) {
  if (job.is_held(file_of(name, kManifest))) return;
  if (is_published(job, name)) {
    job.remove(file_of(name, kManifest));
    job.sync_folder(folder_of(name));
  }
  job.remove(folder_of(name));
}

/// Those of nodes whose parts a deputy has written.
void remove_drafts(Disk& job, const std::string& name) {
  for (const std::string& file : job.list(folder_of(name))) {
    if (file.starts_with("part-") && file.ends_with(".tmp")) try_remove(job, file_of(name, file));
  }
}

void write_verified(Disk& job, const std::string& path, NodeId writer, const Bytes& bytes) {
  Draft draft(job, path, fmt::format("{:x}", writer));
  try {
    draft.file().append(bytes);
    draft.read_back(0, bytes);
    draft.commit();
  } catch (const Error&) {
    draft.discard();
    throw;
  }
}

class Reader final : public CheckpointReader {
 public:
  Reader(std::shared_ptr<Disk> job, wire::Manifest manifest)
      : job_(std::move(job)), manifest_(std::move(manifest)) {}

  const wire::Manifest& manifest() const override { return manifest_; }

  std::vector<grid::PackedField> read(TileId tile) override {
    if (tile >= static_cast<TileId>(manifest_.writer_of_tile_size())) {
      throw Damage("{} has no tile {}", file_of(manifest_.name(), kManifest), tile);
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

PartWriter Checkpoints::part_writer(const std::string& name, NodeId owner, NodeId writer,
                                    const std::vector<Copy>& copies) const {
  return {job_, file_of(name, part_name(owner)), fmt::format("{:x}", writer), copies};
}

std::vector<Step> Checkpoints::publish(const wire::Manifest& manifest, NodeId publisher) const {
  const std::string& name = manifest.name();
  const std::string path = file_of(name, kManifest);
  if (job_->size(path)) {
    sync_path(*job_, path);
  } else {
    if (const auto gap = find_gap(*job_, manifest)) throw Error("{}", *gap);
    write_verified(*job_, path, publisher, with_checksum(manifest.SerializeAsString(), path));
  }
  // abandon() leaves its mark and then looks for a manifest; we do the reverse. So either it spares
  // the checkpoint, or we learn that it may not.
  if (job_->size(file_of(name, kAbandoned))) throw Error("{} was abandoned", folder_of(name));
  if (const auto gap = find_gap(*job_, manifest)) {
    erase(*job_, name);
    throw Error("{}", *gap);
  }
  try {
    remove_drafts(*job_, name);
    return prune(name);
  } catch (const Error&) {
    // The checkpoint stands, and the next one prunes what this one could not.
    return {};
  }
}

/// A deposed coordinator that finds a successor's checkpoint deletes nothing: its own may be going
/// away as a leftover at this moment. A superstep that is written twice takes only one place.
std::vector<Step> Checkpoints::prune(const std::string& published) const {
  const auto attempts = list_attempts(*job_);
  const auto own = std::ranges::find(attempts, published, &Attempt::name);
  const auto is_successors = [&](const Attempt& other) {
    return other.begun > own->begun && is_published(*job_, other.name);
  };
  if (own == attempts.end() || std::ranges::any_of(attempts, is_successors)) return {};
  std::vector<Step> others;
  int kept = 0;
  for (const auto& [step, begun, name] : attempts) {
    if (name == published) {
      ++kept;
    } else if (begun > own->begun) {
      continue;
    } else if (!is_published(*job_, name)) {
      abandon(name);
    } else if (kept < kKept && step != own->step && std::ranges::count(others, step) == 0 &&
               is_whole(*job_, name)) {
      sync_path(*job_, file_of(name, kManifest));  // Its coordinator may have died before it could.
      ++kept;
      others.push_back(step);
    } else if (step <= own->step || is_whole(*job_, name)) {
      // One that has come further and looks damaged may look so only from this node.
      erase(*job_, name);
    }
  }
  return others;
}

void Checkpoints::make_room(const std::string& next) const {
  const auto numbers = numbers_in(next);
  const std::pair next_begun(numbers.at(1), numbers.at(2));
  bool has_whole = false;
  for (const auto& [step, begun, name] : list_attempts(*job_)) {
    if (begun >= next_begun) continue;
    if (!is_published(*job_, name)) {
      abandon(name);
    } else if (has_whole) {
      erase(*job_, name);
    } else if (is_whole(*job_, name)) {
      sync_path(*job_, file_of(name, kManifest));
      has_whole = true;
    }
  }
}

void Checkpoints::abandon(const std::string& name) const {
  if (is_published(*job_, name)) return;
  const auto files = job_->list(folder_of(name));
  bool marked = true;
  try {
    job_->create(file_of(name, kAbandoned));
  } catch (const Error&) {
    // A disk too full for an empty file takes no manifest either, and needs the space back.
    marked = false;
  }
  if (is_published(*job_, name)) {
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
  if (!is_published(*job_, name)) return;
  job_->rename(file_of(name, kManifest), file_of(name, kCondemned));
  job_->sync_folder(folder_of(name));
}

void Checkpoints::doubt(const std::string& name) const {
  if (is_published(*job_, name)) job_->create(file_of(name, kDoubted));
}

void Checkpoints::try_writing(NodeId writer) const {
  write_verified(*job_, trial_path(writer), writer, Bytes(kTrialBytes, 't'));
  job_->remove(trial_path(writer));
}

void Checkpoints::check_own_reading(NodeId reader) const {
  const Bytes written(kTrialBytes, 't');
  Bytes read = written;
  try {
    replace_file(*job_, trial_path(reader), "new", written);
    read = job_->read(trial_path(reader), 0, kTrialBytes);
  } catch (const Error&) {
    read = written;
  }
  try_remove(*job_, trial_path(reader));
  if (read != written) throw Error("a file in {} does not read back as it was written", kFolder);
}

std::shared_ptr<void> Checkpoints::hold(const std::string& name) const {
  return job_->hold(file_of(name, kManifest));
}

Checkpoints::Listing Checkpoints::list() const {
  Listing listing;
  for (const auto& [step, begun, name] : list_attempts(*job_)) {
    try {
      auto bytes = read_file(*job_, file_of(name, kManifest));
      if (bytes) listing.manifests.push_back(decode_manifest(name, std::move(*bytes)));
    } catch (const Damage& damage) {
      listing.damage.emplace_back(damage.what());
    } catch (const Error& error) {
      listing.failures.emplace(name, error.what());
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
