#include "store/snapshot/snapshots.hpp"

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "store/snapshot/xdmf.hpp"

namespace bellows::store {
namespace {

std::string file_name(Step step) {
  return fmt::format("{:012}.h5", step);
}

}  // namespace

PartSet Snapshots::parts(const std::string& name) const {
  return {disk_, fmt::format("{}/.{}", folder_, name), name};
}

std::string Snapshots::draft(const std::string& name, NodeId creator) const {
  return fmt::format("{}/draft-{:016x}", parts(name).folder(), creator);
}

std::string Snapshots::folder_of(const wire::Snapshot& snapshot) const {
  return snapshot.series().empty() ? folder_ : folder_ + '/' + snapshot.series();
}

std::string Snapshots::path(const wire::Snapshot& snapshot, Step step) const {
  return folder_of(snapshot) + '/' + file_name(step);
}

void Snapshots::publish(const wire::Manifest& manifest, const std::string& draft,
                        NodeId publisher) const {
  const Step step = manifest.cursor().step();
  const std::string file = path(manifest.snapshot(), step);
  const std::string folder = folder_of(manifest.snapshot());
  const std::string index = folder + "/movie.xdmf";
  const std::string movie =
      xdmf_with_frame(read_file(*disk_, index).value_or(""), manifest, file_name(step));
  // A publisher that was killed may have left its draft.
  for (const std::string& entry : disk_->list(folder)) {
    if (entry.starts_with("movie.xdmf.") && entry.ends_with(".tmp"))
      try_remove(*disk_, fmt::format("{}/{}", folder, entry));
  }
  // This also makes the series' folder. The index names no file that is not there.
  Draft next_index(*disk_, index, fmt::format("{:x}", publisher));
  try {
    next_index.file().append(movie);
    next_index.read_back(0, movie);
    if (disk_->size(draft) || !disk_->size(file)) disk_->rename(draft, file);
    if (!movie.empty()) return next_index.commit();
    next_index.discard();
    sync_path(*disk_, file);
  } catch (const Error&) {
    next_index.discard();
    throw;
  }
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

void Snapshots::write(const wire::Manifest& manifest, const Format& format,
                      const Cells& cells) const {
  const std::string file = draft(manifest.name(), 0);
  try {
    const Skeleton skeleton = format(manifest, cells);
    write_skeleton(*disk_, file, skeleton);
    Assembler assembler(disk_, file, {manifest.schema(), manifest.snapshot()}, skeleton.offsets,
                        {});
    while (!assembler.is_done()) assembler.write(cells);
    publish(manifest, file, 0);
  } catch (const Error&) {
    try_remove(*disk_, parts(manifest.name()).folder());
    throw;
  }
  clean_up(manifest.name());
}

Cells cells_in(const std::shared_ptr<CheckpointReader>& parts) {
  return [parts](int nth, TileId tile) { return parts->read_field(tile, nth); };
}

}  // namespace bellows::store
