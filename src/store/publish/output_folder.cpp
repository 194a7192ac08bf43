#include "store/publish/output_folder.hpp"

#include <utility>

#include "base/check.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kCopiedAtOnce = 4 << 20;

std::string folder_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return path.substr(0, slash == path.npos ? 0 : slash);
}

}  // namespace

OutputFolder OutputFolder::sibling(std::string folder) const {
  Options options = options_;
  options.folder = std::move(folder);
  return {disk_, std::move(options)};
}

std::string OutputFolder::path_of(const std::string& name) const {
  return options_.folder.empty() ? name : options_.folder + '/' + name;
}

std::string OutputFolder::checked_path(const std::string& name) const {
  for (std::string part = name; !part.empty(); part = folder_of(part))
    disk_->refuse_link(path_of(part));
  return path_of(name);
}

std::optional<std::uint64_t> OutputFolder::size(const std::string& name) const {
  return disk_->size(checked_path(name));
}

void OutputFolder::append(const std::string& name, std::uint64_t offset, std::string_view bytes) {
  if (offset == 0) return replace(name, bytes);
  const auto file = disk_->patch(checked_path(name));
  file->write_at(offset, bytes);
  if (options_.is_durable) file->sync();
}

void OutputFolder::replace(const std::string& name, std::string_view bytes) {
  put(checked_path(name), bytes);
}

void OutputFolder::replace_by(const std::string& name, const std::string& staged) {
  const std::string path = checked_path(name);
  disk_->remove(options_.temporary);
  std::string from = options_.temporary;
  try {
    disk_->link(staged, from);
  } catch (const OtherDisk&) {
    from = staged;
  }
  options_.before_renaming();
  move(from, path);
  disk_->remove(from);  // A rename does nothing if both names are of one file.
}

void OutputFolder::replace_other(const std::string& path, std::string_view bytes) {
  put(path, bytes);
  sync();
}

void OutputFolder::put(const std::string& path, std::string_view bytes) {
  disk_->remove(options_.temporary);
  {
    const auto file = disk_->create(options_.temporary);
    if (!file) throw Error("{} has another writer", options_.temporary);
    file->append(bytes);
    options_.is_durable ? file->sync() : file->close();
  }
  options_.before_renaming();
  move(options_.temporary, path);
}

void OutputFolder::move(const std::string& from, const std::string& to) {
  disk_->make_folder(folder_of(to));
  try {
    disk_->rename(from, to);
  } catch (const OtherDisk&) {
    // A user may have the folder on another file system.
    copy(from, 0, to);
    disk_->remove(from);
  }
  note_change(to);
}

void OutputFolder::copy(const std::string& from, std::uint64_t offset, const std::string& to) {
  replace_file(*disk_, to, "bellows", [&](Disk::Writer& file) {
    for (Bytes bytes; !(bytes = disk_->read(from, offset, kCopiedAtOnce)).empty();) {
      file.append(bytes);
      offset += bytes.size();
    }
    options_.before_renaming();
  });
}

bool OutputFolder::keep(const std::string& name, const std::string& path) {
  if (!size(name)) return false;
  try {
    disk_->link(path_of(name), path);
  } catch (const OtherDisk&) {
    copy(path_of(name), 0, path);
  }
  return true;
}

bool OutputFolder::set_aside(const std::string& name, std::optional<std::uint64_t> length,
                             const std::string& aside) {
  const std::string path = checked_path(name);
  const std::optional<std::uint64_t> size = disk_->size(path);
  if (!size || size <= length) return false;
  const bool is_kept = disk_->size(aside).has_value();
  options_.before_renaming();
  if (length) {
    if (!is_kept) copy(path, *length, aside);
    const auto file = disk_->patch(path);
    file->extend(*length);
    file->sync();
  } else {
    is_kept ? disk_->remove(path) : move(path, aside);
    note_change(path);
  }
  return true;
}

void OutputFolder::note_change(std::string path) {
  while (options_.is_durable && !path.empty()) {
    path = folder_of(path);
    unsynced_folders_.insert(path);
  }
}

void OutputFolder::sync() {
  for (const std::string& folder : std::exchange(unsynced_folders_, {})) disk_->sync_folder(folder);
}

}  // namespace bellows::store
