#include "store/snapshot/snapshots.hpp"

#include <algorithm>
#include <cctype>

#include "base/check.hpp"
#include "store/disk/aside.hpp"
#include "store/disk/files.hpp"
#include "store/disk/identity.hpp"
#include "store/disk/stamps.hpp"
#include "store/snapshot/xdmf.hpp"

namespace bellows::store {
namespace {

constexpr std::string_view kDraft = "draft-";
constexpr std::string_view kMovie = "movie.xdmf";

std::string file_name(Step step) {
  return fmt::format("{:012}.h5", step);
}

/// Empty for a file that the user has put among the series.
std::vector<std::string> list_if_folder(Disk& disk, const std::string& path) try {
  return disk.list(path);
} catch (const Error& error) {
  try {
    disk.read(path, 0, 1);
  } catch (const Error&) {
    throw Error("{}", error.what());
  }
  return {};
}

/// Frames behind a hole of zeros are kept, unless the zeros may be more than fit in memory.
Bytes read_movie(Disk& disk, const std::string& path) {
  const std::uint64_t size = disk.size(path).value_or(0);
  if (size == 0) return "";
  const bool is_huge = size > kMaxRecordBytes;
  Bytes movie = is_huge ? read_text(disk, path) : disk.read(path, 0, size);
  if (movie.size() != size && !(is_huge && movie.ends_with('\0')))
    throw Error("{} was read short", path);
  return movie;
}

/// Replaces the movie by what `edit` makes of it. Whoever does so first makes a draft, then removes
/// those of others, and only then reads. So a writer that has stalled since it read has lost its
/// draft, and cannot put an old movie back.
void edit_movie(Disk& disk, const std::string& folder, NodeId writer,
                const std::function<std::string(std::string_view)>& edit) {
  const std::string path = fmt::format("{}/{}", folder, kMovie);
  const std::string tag = fmt::format("{:x}", writer);
  Draft next(disk, path, tag);
  try {
    for (const std::string& entry : disk.list(folder)) {
      if (entry.starts_with(kMovie) && entry.ends_with(".tmp") && entry != draft_path(kMovie, tag))
        disk.remove(fmt::format("{}/{}", folder, entry));
    }
    const Bytes before = read_movie(disk, path);
    const std::string movie = edit(before);
    if (movie == before) return next.discard();
    next.file().append(movie);
    next.read_back(0, movie);
    next.commit();
  } catch (const Error&) {
    next.discard();
    throw;
  }
}

}  // namespace

PartSet Snapshots::parts(const std::string& name) const {
  return {disk_, fmt::format("{}/.{}", folder_, name), name};
}

std::string Snapshots::drafts_folder(const wire::Snapshot& snapshot,
                                     const std::string& name) const {
  const bool is_elsewhere =
      !snapshot.series().empty() &&
      std::ranges::count(disk_->list_elsewhere(folder_), snapshot.series()) > 0;
  return fmt::format("{}/.{}", is_elsewhere ? folder_of(snapshot) : folder_, name);
}

std::string Snapshots::draft(const wire::Snapshot& snapshot, const std::string& name,
                             std::uint64_t term, std::uint64_t number) const {
  return fmt::format("{}/{}{}-{}", drafts_folder(snapshot, name), kDraft, term, number);
}

std::string Snapshots::folder_of(const wire::Snapshot& snapshot) const {
  return snapshot.series().empty() ? folder_ : folder_ + '/' + snapshot.series();
}

std::string Snapshots::path(const wire::Snapshot& snapshot, Step step) const {
  return folder_of(snapshot) + '/' + file_name(step);
}

Snapshots::LaidOut Snapshots::lay_out(const std::string& name, const Format& format,
                                      std::uint64_t term, std::uint64_t number) const {
  const PartSet parts = this->parts(name);
  if (!disk_->size(parts.manifest_path())) throw Damage("{} is missing", parts.manifest_path());
  const std::shared_ptr reader = parts.open();
  const std::string drafts = drafts_folder(reader->manifest().snapshot(), name);
  for (const std::string& entry : disk_->list(drafts)) {
    if (entry.starts_with(kDraft) &&
        numbers_in(entry.substr(kDraft.size())) < std::vector{term, number})
      try_remove(*disk_, fmt::format("{}/{}", drafts, entry));
  }
  const Skeleton skeleton = format(reader->manifest(), cells_in(reader));
  const std::string file = draft(reader->manifest().snapshot(), name, term, number);
  write_skeleton(*disk_, file, skeleton);
  // So that a restored backup can tell a later program's files from its own.
  auto* const stamps = dynamic_cast<Stamps*>(disk_.get());
  if (stamps != nullptr && is_amended(reader->manifest().identity()))
    stamps->stamp(file, reader->manifest().identity());
  const grid::Selection selection(reader->manifest().schema(), reader->manifest().snapshot());
  FileCrc crc;
  for (const auto& [offset, bytes] : skeleton.pieces) crc.add(offset, bytes);
  return {file, skeleton.offsets, selection.bytes() + skeleton.list_bytes, skeleton.size,
          crc.partial()};
}

void Snapshots::check_lay_out(const std::string& name, const Format& format,
                              const std::string& draft) const {
  const std::shared_ptr reader = parts(name).open();
  check_skeleton(*disk_, draft, format(reader->manifest(), cells_in(reader)));
}

bool Snapshots::publish(const wire::Manifest& manifest, const std::string& draft,
                        NodeId publisher) const try {
  const Step step = manifest.cursor().step();
  const std::string file = path(manifest.snapshot(), step);
  if (!disk_->size(draft) && !disk_->size(file)) return false;
  // The movie's draft makes the series' folder. The movie names no file that is not there.
  edit_movie(*disk_, folder_of(manifest.snapshot()), publisher, [&](std::string_view movie) {
    if (disk_->size(draft) || !disk_->size(file)) disk_->rename(draft, file);
    sync_path(*disk_, file);
    return xdmf_with_frame(movie, manifest, file_name(step));
  });
  return true;
} catch (const OtherDisk&) {
  disk_->remove(draft);  // The series has moved since it was laid out. The next draft follows it.
  return false;
}

// The parts go last, since they are how it is found.
void Snapshots::clean_up(const std::string& name) const {
  for (const std::string& entry : disk_->list_elsewhere(folder_))
    try_remove(*disk_, fmt::format("{}/{}/.{}", folder_, entry, name));
  disk_->remove(parts(name).folder());
}

std::vector<std::string> Snapshots::begun_before(const std::string& next) const {
  const auto begun = [](const auto& numbers) { return std::pair(numbers.at(1), numbers.at(2)); };
  std::vector<std::string> names;
  for (const std::string& entry : disk_->list(folder_)) {
    const auto numbers = numbers_in(entry.substr(1));
    if (entry.starts_with('.') && numbers.size() == 3 && begun(numbers) < begun(numbers_in(next)))
      names.push_back(entry.substr(1));
  }
  return names;
}

void Snapshots::drop_later_programs_parts(std::uint32_t amendments) const {
  for (const std::string& entry : disk_->list(folder_)) {
    const std::string name = entry.substr(1);
    if (!entry.starts_with('.') || numbers_in(name).size() != 3) continue;
    try {
      const auto manifest = parts(name).read_manifest();
      if (manifest && manifest->cursor().amendments() > amendments) clean_up(name);
    } catch (const Damage&) {
      continue;  // Nothing is published from such parts.
    }
  }
}

bool Snapshots::has_parts_of(Step step) const {
  return std::ranges::any_of(disk_->list(folder_), [&](const std::string& entry) {
    const auto numbers = numbers_in(entry.substr(1));
    return entry.starts_with('.') && numbers.size() == 3 && numbers[0] == step &&
           disk_->size(parts(entry.substr(1)).manifest_path());
  });
}

/// Among the snapshots, which may be on a disk of their own. No series has a dot in its name.
std::string Snapshots::superseded_folder(std::uint32_t amendments) const {
  return fmt::format("{}/before-amendment.{}", folder_, amendments);
}

void Snapshots::supersede(Step first, std::uint32_t amendments) const {
  set_aside_superseded(amendments - 1);
  if (disk_->list(folder_).empty()) return;
  write_verified(*disk_, note_path(), "new", fmt::format("{}-{}", amendments, first));
}

int Snapshots::set_aside_superseded(std::uint32_t amendments) const {
  const auto note = numbers_in(read_file(*disk_, note_path()).value_or(""));
  if (note.size() != 2 || note[0] > amendments) return 0;
  const std::string to = superseded_folder(note[0]);
  int moved = set_aside(folder_, note[1], to);
  for (const std::string& series : list_series())
    moved += set_aside(series, note[1], to + series.substr(folder_.size()));
  disk_->remove(note_path());
  disk_->sync_folder(folder_);
  return moved;
}

std::string Snapshots::move_aside(const std::string& file, const std::string& place) const try {
  return rename_aside(*disk_, file, place);
} catch (const OtherDisk&) {
  const std::size_t aside = folder_.size();
  std::string near = file;
  near.insert(file.rfind('/'), place, aside, place.find('/', aside + 1) - aside);
  disk_->create(near);  // For the folder above it.
  return rename_aside(*disk_, file, near);
}

// At the top of a disk there is also `lost+found`, which only root can list.
std::vector<std::string> Snapshots::list_series() const {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '-';
  };
  std::vector<std::string> folders;
  for (const std::string& entry : disk_->list(folder_)) {
    if (std::ranges::all_of(entry, is_plain)) folders.push_back(folder_ + '/' + entry);
  }
  return folders;
}

std::vector<std::string> Snapshots::list_from(const std::string& folder, Step first) const {
  auto files = list_if_folder(*disk_, folder);
  std::erase_if(files, [&](const std::string& entry) {
    const auto step = numbers_in(entry.substr(0, entry.find('.')));
    return step.size() != 1 || entry != file_name(step[0]) || step[0] < first;
  });
  return files;
}

int Snapshots::set_aside(const std::string& folder, Step first, const std::string& to) const {
  const auto files = list_from(folder, first);
  if (files.empty()) return 0;
  edit_movie(*disk_, folder, 0, [&](std::string_view movie) { return xdmf_before(movie, first); });
  const std::string about = to + "/README";
  replace_file(*disk_, about, "new",
               "Snapshots by the job's program before it was amended. Those of a series on another "
               "disk stay there, in a folder of this name.\n");
  std::string moved;
  for (const std::string& file : files)
    moved = move_aside(fmt::format("{}/{}", folder, file), fmt::format("{}/{}", to, file));
  disk_->sync_folder(moved.substr(0, moved.rfind('/')));
  disk_->sync_folder(folder);
  return static_cast<int>(files.size());
}

void Snapshots::drop_frame(const std::string& file, Step step) const {
  const std::string folder = file.substr(0, file.rfind('/'));
  edit_movie(*disk_, folder, 0, [&](std::string_view movie) { return xdmf_without(movie, step); });
}

std::string Snapshots::set_aside_damaged(const std::string& file, Step step) const {
  const std::string folder = file.substr(0, file.rfind('/'));
  drop_frame(file, step);
  std::string to = rename_aside(*disk_, file, file + ".damaged");
  disk_->sync_folder(folder);
  return to;
}

void Snapshots::write(const wire::Manifest& manifest, const Format& format,
                      const Cells& cells) const {
  const std::string file = draft(manifest.snapshot(), manifest.name(), 0, 0);
  try {
    const Skeleton skeleton = format(manifest, cells);
    write_skeleton(*disk_, file, skeleton);
    for (const bool is_written : {false, true}) {
      Assembler assembler(disk_, file, {manifest.schema(), manifest.snapshot()}, skeleton.offsets,
                          {.is_written = is_written});
      while (!assembler.is_done()) assembler.write(cells);
    }
    check_skeleton(*disk_, file, skeleton);
    // A movie that is there may be an earlier run's.
    edit_movie(*disk_, folder_of(manifest.snapshot()), 0, [&](std::string_view movie) {
      return xdmf_before(movie, manifest.cursor().step());
    });
    if (!publish(manifest, file, 0)) throw Error("{} has vanished", file);
  } catch (const Error&) {
    try_remove(*disk_, drafts_folder(manifest.snapshot(), manifest.name()));
    throw;
  }
  disk_->remove(drafts_folder(manifest.snapshot(), manifest.name()));
}

Cells cells_in(const std::shared_ptr<CheckpointReader>& parts) {
  return [parts](int nth, TileId tile) { return parts->read_field(tile, nth); };
}

}  // namespace bellows::store
