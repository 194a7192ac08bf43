#include "store/checkpoint/checkpoints.hpp"

#include <algorithm>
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
/// It has stayed only because there was no time to read a newer one.
constexpr const char* kReserve = "reserve";
constexpr int kKept = 2;
/// How many more may stay that only the pruning node takes for damaged.
constexpr int kMaxSpared = 2;
constexpr std::size_t kTrialBytes = 4096;
/// How much of an older checkpoint a publisher reads by itself, while all wait for it.
constexpr std::uint64_t kMostRereadBytes = 16 << 20;
/// A smaller part's share is left to the publisher.
constexpr std::uint64_t kLeastShareBytes = kMostRereadBytes / 512;

std::string folder_of(const std::string& name) {
  return fmt::format("{}/{}", kFolder, name);
}

std::string file_of(const std::string& name, std::string_view file) {
  return fmt::format("{}/{}/{}", kFolder, name, file);
}

/// Among the files of a new checkpoint: the tiles of its `part` have been found sound in `older`.
/// It goes with the drafts.
std::string receipt_name(NodeId part, const std::string& older) {
  return draft_path(PartSet::part_name(part), older);
}

std::string trial_path(NodeId node) {
  return fmt::format("{}/{}.trial", kFolder, PartSet::part_name(node));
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

/// The one that is likely to stay beside `next`, if some other would then go.
std::optional<std::string> find_companion(Disk& job, const std::string& next) {
  auto others = list_attempts(job);
  std::erase_if(others, [&](const Attempt& other) {
    return other.name == next || !is_published(job, other.name) ||
           job.size(file_of(other.name, kDoubted));
  });
  const auto first = std::ranges::find_if(
      others, [step = numbers_in(next).at(0)](const Attempt& other) { return other.step != step; });
  if (first == others.end() || std::ssize(others) < kKept) return std::nullopt;
  return first->name;
}

std::vector<std::string> part_names(const wire::Manifest& manifest) {
  std::vector<std::string> names;
  const auto& indices = manifest.writer_of_tile();
  for (const std::uint32_t index : std::set(indices.begin(), indices.end()))
    names.push_back(PartSet::part_name(manifest.writers(static_cast<int>(index))));
  return names;
}

/// Says why a checkpoint is not whole, going by the names of its files.
std::optional<std::string> find_gap(Disk& job, const wire::Manifest& manifest) {
  const auto files = job.list(folder_of(manifest.name()));
  for (const std::string& part : part_names(manifest)) {
    if (!std::ranges::binary_search(files, part)) {
      return file_of(manifest.name(), part) + " is missing";
    }
  }
  return std::nullopt;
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

void try_marking(Disk& job, const std::string& name, const char* mark) try {
  if (!is_published(job, name)) return;
  job.create(file_of(name, mark));
  job.sync_folder(folder_of(name));
} catch (const Error&) {
  return;
}

/// Those of writers whose tiles another has written. A spare part that is whole stays, since a
/// deposed coordinator may yet publish a manifest that names it.
void remove_drafts(Disk& job, const std::string& name) {
  for (const std::string& file : job.list(folder_of(name))) {
    if (file.starts_with("part-") && file.ends_with(".tmp")) try_remove(job, file_of(name, file));
  }
}

}  // namespace

std::string checkpoint_name(Step step, std::uint64_t term, std::uint64_t serial) {
  return fmt::format("{:012}-{:06}-{:06}", step, term, serial);
}

bool is_disowned(const wire::Manifest& checkpoint, const wire::Settings& settings) {
  return checkpoint.cursor().amendments() < settings.amendments() &&
         checkpoint.cursor().step() > settings.amended_step();
}

bool Checkpoints::is_disowned(const std::string& name) const try {
  const auto manifest = settings_.amendments() > 0 ? parts(name).read_manifest() : std::nullopt;
  return manifest && store::is_disowned(*manifest, settings_);
} catch (const Damage&) {
  return false;
}

std::uint64_t Checkpoints::last_term() const {
  std::uint64_t last = 0;
  for (const Attempt& attempt : list_attempts(*job_)) last = std::max(last, attempt.begun.first);
  return last;
}

std::vector<Step> Checkpoints::steps_in(Disk& job) {
  std::vector<Step> steps;
  for (const Attempt& attempt : list_attempts(job)) steps.push_back(attempt.step);
  return steps;
}

PartSet Checkpoints::parts(const std::string& name) const {
  const auto sequel_for = [job = job_, name](NodeId part, std::vector<TileId> tiles,
                                             std::uint64_t bytes) {
    return bytes < kLeastShareBytes ? Sequel()
                                    : Checkpoints(job).reread_for(name, part, std::move(tiles));
  };
  return {job_, folder_of(name), name, sequel_for};
}

Sequel Checkpoints::reread_for(const std::string& next, NodeId part,
                               std::vector<TileId> tiles) const {
  return [*this, next, part, tiles = std::move(tiles), older = std::optional<std::string>(),
          reading = std::optional<Rereading>()](std::uint64_t most_bytes,
                                                const auto& on_headway) mutable {
    try {
      if (!older) older = find_companion(*job_, next);
      if (!older) return true;
      if (!reading) reading.emplace(job_, folder_of(*older), open(*older)->manifest(), tiles);
      if (!read_on(*reading, *older, part, most_bytes, on_headway)) return false;
      job_->create(file_of(next, receipt_name(part, *older)));
      return true;
    } catch (const Error&) {
      return true;  // Without a receipt, nothing is deleted on this node's word.
    } catch (const std::bad_alloc&) {
      return true;
    }
  };
}

/// Damage counts if it is found twice, and this node's reading passes a test in between.
bool Checkpoints::read_on(Rereading& reading, const std::string& name, NodeId reader,
                          std::uint64_t most_bytes, const std::function<void()>& on_headway) const {
  try {
    return reading.read(most_bytes, on_headway);
  } catch (const Damage&) {
    prove_own_reading(reader);
  }
  try {
    reading.read_again(on_headway);
  } catch (const Damage&) {
    doubt(name);
    throw;
  }
  throw Error("{} reads differently each time", folder_of(name));
}

/// Throws Error only if the disk fails, which says nothing about the checkpoint.
bool Checkpoints::is_whole(const std::string& name) const {
  if (job_->size(file_of(name, kDoubted))) return false;
  try {
    const auto manifest = parts(name).read_manifest();
    return manifest && !find_gap(*job_, *manifest);
  } catch (const Damage&) {
    return false;
  }
}

bool Checkpoints::looks_usable(const wire::Manifest& manifest) const try {
  if (!is_whole(manifest.name())) return false;
  for (const std::string& part : part_names(manifest))
    const PartFile opened(*job_, file_of(manifest.name(), part));
  return true;
} catch (const Damage&) {
  return false;
}

std::vector<Step> Checkpoints::publish(const wire::Manifest& manifest, NodeId publisher) const {
  const std::string& name = manifest.name();
  const std::string path = file_of(name, kManifest);
  if (job_->size(path)) {
    sync_path(*job_, path);
  } else {
    if (const auto gap = find_gap(*job_, manifest)) throw Error("{}", *gap);
    parts(name).write_manifest(manifest, publisher);
  }
  // abandon() leaves its mark and then looks for a manifest; we do the reverse. So either it spares
  // the checkpoint, or we learn that it may not.
  if (job_->size(file_of(name, kAbandoned))) throw Error("{} was abandoned", folder_of(name));
  if (const auto gap = find_gap(*job_, manifest)) {
    erase(*job_, name);
    throw Error("{}", *gap);
  }
  std::vector<Step> others;
  try {
    if (job_->size(kStartAgain)) try_remove(*job_, kStartAgain);
    others = prune(manifest, publisher);
    remove_drafts(*job_, name);
    return others;
  } catch (const Error&) {
    // The checkpoint stands, and the next one prunes what this one could not.
    return others;
  }
}

/// What one node reads proves nothing, unless it is a manifest that it finds damaged twice while
/// its reading passes a test.
Checkpoints::Condition Checkpoints::condition_of(const std::string& name, NodeId reader) const try {
  if (job_->size(file_of(name, kDoubted))) return Condition::kUseless;
  std::optional<wire::Manifest> manifest;
  try {
    manifest = parts(name).read_manifest();
  } catch (const Damage&) {
    prove_own_reading(reader);
    manifest = parts(name).read_manifest();
  }
  if (manifest && store::is_disowned(*manifest, settings_)) return Condition::kUseless;
  return manifest && looks_usable(*manifest) ? Condition::kUsable : Condition::kSuspect;
} catch (const Damage&) {
  return Condition::kUseless;
} catch (const Error&) {
  return Condition::kSuspect;
}

/// For one that looks usable. Reads the tiles for which the writers of `next` have left no receipt.
Checkpoints::Condition Checkpoints::condition_of_cells(const std::string& name,
                                                       const wire::Manifest& next,
                                                       NodeId reader) const try {
  const auto files = job_->list(folder_of(next.name()));
  std::vector<bool> has_receipt;
  for (const NodeId part : next.writers())
    has_receipt.push_back(std::ranges::binary_search(files, receipt_name(part, name)));
  std::vector<TileId> unread;
  for (int tile = 0; tile < next.writer_of_tile_size(); ++tile) {
    if (!has_receipt[next.writer_of_tile(tile)]) unread.push_back(tile);
  }
  if (unread.empty()) return Condition::kUsable;
  const auto checkpoint = open(name);
  std::uint64_t bytes = 0;
  for (const std::string& part : part_names(checkpoint->manifest()))
    bytes += job_->size(file_of(name, part)).value_or(0);
  if (bytes / next.writer_of_tile_size() * unread.size() > kMostRereadBytes)
    return Condition::kUnread;
  Rereading reading(job_, folder_of(name), checkpoint->manifest(), unread);
  return read_on(reading, name, reader, kMostRereadBytes, [] {}) ? Condition::kUsable
                                                                 : Condition::kUnread;
} catch (const Error&) {
  return Condition::kSuspect;
}

/// A deposed coordinator that finds a successor's checkpoint deletes nothing: its own may be going
/// away as a leftover at this moment. A superstep that is written twice takes only one place.
std::vector<Step> Checkpoints::prune(const wire::Manifest& manifest, NodeId publisher) const {
  const std::string& published = manifest.name();
  const auto attempts = list_attempts(*job_);
  const auto own = std::ranges::find(attempts, published, &Attempt::name);
  const auto is_successors = [&](const Attempt& other) {
    return other.begun > own->begun && is_published(*job_, other.name);
  };
  if (own == attempts.end() || std::ranges::any_of(attempts, is_successors)) return {};
  std::vector<Step> others;
  int kept = 0;
  int spared = 0;
  int places = kKept;
  for (const auto& [step, begun, name] : attempts) {
    if (name == published) {
      ++kept;
    } else if (begun > own->begun) {
      continue;
    } else if (!is_published(*job_, name)) {
      abandon(name);
    } else {
      const bool has_place =
          kept < places && step != own->step && std::ranges::count(others, step) == 0;
      Condition condition = has_place ? condition_of(name, publisher) : Condition::kUseless;
      if (condition == Condition::kUsable && kept < kKept && std::ssize(attempts) > kKept)
        condition = condition_of_cells(name, manifest, publisher);
      if (condition == Condition::kUnread) places = kKept + 1;
      if (condition == Condition::kUsable || condition == Condition::kUnread) {
        sync_path(*job_, file_of(name, kManifest));  // Its coordinator may have died before that.
        if (++kept > kKept && places > kKept) try_marking(*job_, name, kReserve);
        others.push_back(step);
      } else if (condition == Condition::kSuspect) {
        if (step <= own->step && ++spared > kMaxSpared) erase(*job_, name);
      } else if (step <= own->step || is_whole(name)) {
        // One that has come further and looks damaged may look so only from this node.
        erase(*job_, name);
      }
    }
  }
  return others;
}

void Checkpoints::verify(const std::string& name) const try {
  const auto reader = open(name);
  for (TileId tile = 0; std::cmp_less(tile, reader->manifest().writer_of_tile_size()); ++tile)
    reader->read(tile);
  if (job_->size(file_of(name, kDoubted))) try_remove(*job_, file_of(name, kDoubted));
} catch (const Damage&) {
  doubt(name);
  throw;
}

/// A reserve is not worth the hour for which reading a large checkpoint would hold up the next.
bool Checkpoints::drop_reserve(const std::vector<std::string>& published) const {
  const auto counts = [&](const std::string& name) {
    return condition_of(name, 0) == Condition::kUsable;
  };
  if (std::ssize(published) <= kKept || !job_->size(file_of(published.back(), kReserve)) ||
      std::count_if(published.begin(), published.end() - 1, counts) < kKept)
    return false;
  erase(*job_, published.back());
  return true;
}

std::vector<std::string> Checkpoints::make_room(const std::string& next) const {
  const auto numbers = numbers_in(next);
  const std::pair next_begun(numbers.at(1), numbers.at(2));
  std::vector<std::string> published;
  std::vector<std::string> disowned;
  std::vector<std::string> troubles;
  for (const auto& [step, begun, name] : list_attempts(*job_)) {
    try {
      if (begun >= next_begun) continue;
      if (!is_published(*job_, name)) {
        abandon(name);
      } else {
        (is_disowned(name) ? disowned : published).push_back(name);
      }
    } catch (const Error& error) {
      troubles.emplace_back(error.what());
    }
  }
  if (drop_reserve(published)) return troubles;
  // One that is disowned is the one to stay only if there is no other.
  const std::size_t may_stay = published.empty() ? disowned.size() : published.size();
  published.insert(published.end(), disowned.begin(), disowned.end());
  for (std::size_t kept = 0; kept < may_stay && kept + 1 < published.size(); ++kept) {
    try {
      sync_path(*job_, file_of(published[kept], kManifest));
      verify(published[kept]);
    } catch (const Error& error) {
      troubles.emplace_back(error.what());
      continue;
    }
    for (std::size_t older = kept + 1; older < published.size(); ++older)
      erase(*job_, published[older]);
    break;
  }
  return troubles;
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
  try_marking(*job_, name, kDoubted);
}

bool Checkpoints::was_found_damaged(Step step) const {
  return std::ranges::any_of(list_attempts(*job_), [&](const Attempt& attempt) {
    return attempt.step == step && (job_->size(file_of(attempt.name, kDoubted)) ||
                                    job_->size(file_of(attempt.name, kCondemned)));
  });
}

void Checkpoints::try_writing(NodeId writer) const {
  write_verified(*job_, trial_path(writer), "new", Bytes(kTrialBytes, 't'));
  job_->remove(trial_path(writer));
}

void Checkpoints::check_own_reading(NodeId reader) const {
  check_reading(*job_, trial_path(reader));
}

void Checkpoints::prove_own_reading(NodeId reader) const {
  if (!check_reading(*job_, trial_path(reader)))
    throw Error(
        "a file looks damaged, and the disk takes none by which to test this node's reading");
}

std::shared_ptr<void> Checkpoints::hold(const std::string& name) const {
  return job_->hold(file_of(name, kManifest));
}

Checkpoints::Listing Checkpoints::list() const {
  Listing listing;
  for (const auto& [step, begun, name] : list_attempts(*job_)) {
    try {
      if (auto manifest = parts(name).read_manifest())
        listing.manifests.push_back(std::move(*manifest));
    } catch (const Damage& damage) {
      listing.damage.emplace_back(damage.what());
    } catch (const Error& error) {
      listing.failures.emplace(name, error.what());
    }
  }
  return listing;
}

Checkpoints::WaryListing Checkpoints::list_warily(NodeId reader, bool has_found_damage) const {
  WaryListing listing{list()};
  for (const auto& [step, begun, name] : list_attempts(*job_)) {
    try {
      if (job_->size(file_of(name, kCondemned))) listing.has_condemned = true;
    } catch (const Error& error) {
      listing.failures.emplace(name, error.what());
    }
  }
  listing.may_start_again = job_->size(kStartAgain).has_value();
  if (has_found_damage || !listing.damage.empty())
    listing.may_misread = !check_reading(*job_, trial_path(reader));
  return listing;
}

std::unique_ptr<CheckpointReader> Checkpoints::open(const std::string& name) const {
  return parts(name).open();
}

}  // namespace bellows::store
