#include "store/publish/output_folder.hpp"

#include <array>
#include <filesystem>
#include <utility>

#include "base/check.hpp"
#include "store/disk/aside.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr const char* kTaken = "/removed";

}  // namespace

OutputFolder OutputFolder::sibling(std::string folder) const {
  Options options = options_;
  options.folder = std::move(folder);
  return {disk_, std::move(options)};
}

std::string OutputFolder::path_of(const std::string& name) const {
  return options_.folder.empty() ? name : options_.folder + '/' + name;
}

Sight OutputFolder::look_at(const std::string& name) const {
  for (std::string part = name; !part.empty(); part = folder_above(part))
    disk_->refuse_link(path_of(part));
  options_.on_headway();
  return {*disk_, path_of(name), options_.on_headway};
}

// Opened first: a successor that takes bytes back gives the name to a new file.
std::unique_ptr<Disk::Patcher> OutputFolder::open(const Sight& log) {
  auto file = disk_->patch(log.path());
  options_.before_changing();
  if (disk_->size(log.path()) != log.size())
    throw Error("{} is being changed by someone else", log.path());
  return file;
}

void OutputFolder::append(const Sight& log, std::uint64_t offset, std::string_view bytes) {
  BELLOWS_CHECK(offset <= log.size());
  if (!log.exists()) return replace(log, bytes);
  if (log.has_other_names()) cut(log, log.size());
  const auto file = open(log);
  file->write_at(offset, bytes);
  if (options_.is_durable) file->sync();
  // Whoever made it may have died before its name was durable.
  if (offset == 0 || log.size() > offset) note_change(log.path());
}

void OutputFolder::cut(const Sight& log, std::uint64_t length, const std::string& source) {
  const std::string& from = source.empty() ? log.path() : source;
  BELLOWS_CHECK(length <= log.size());
  put(log, [&](const std::string& temporary) {
    write(temporary, [&](Disk::Writer& file) { copy_bytes(*disk_, from, 0, length, file); });
  });
}

void OutputFolder::truncate(const Sight& log, std::uint64_t length) {
  BELLOWS_CHECK(length <= log.size() && !log.has_other_names());
  const auto file = open(log);
  file->extend(length);
  file->sync();
}

void OutputFolder::replace(const Sight& file, std::string_view bytes) {
  put(file, [&](const std::string& temporary) {
    write(temporary, [&](Disk::Writer& next) { next.append(bytes); });
  });
}

void OutputFolder::replace_by(const Sight& file, const std::string& staged,
                              std::optional<std::int64_t> date) {
  put(file, [&](const std::string& temporary) {
    if (!try_link(*disk_, staged, temporary))
      write(temporary, [&](Disk::Writer& next) { copy_bytes(*disk_, staged, 0, kToTheEnd, next); });
    if (date) disk_->set_modified(temporary, *date);
  });
}

void OutputFolder::remove(const Sight& file) {
  BELLOWS_CHECK(file.exists());
  if (!disk_->size(file.path())) return note_change(file.path());  // As after spare().
  with_temporary(file, [&](const std::string& temporary) { take_into(temporary, file); });
}

std::string OutputFolder::keep_aside(const Sight& file, std::uint64_t offset,
                                     const std::string& place) {
  options_.before_changing();
  return store::keep_aside(*disk_, file.path(), offset, place);
}

std::string OutputFolder::spare(const Sight& log, const std::string& folder) {
  using std::filesystem::path;
  if (Sight(*disk_, log.path()).has_other_names()) return log.path();
  const path name = path(log.path()).lexically_relative(options_.folder);
  std::string place = free_place(*disk_, folder / name);
  options_.before_changing();
  disk_->make_folder(folder_above(place));
  if (try_link(*disk_, log.path(), place)) {
    sync_path(*disk_, place);
    return log.path();
  }
  if (!disk_->may_be_open(log.path())) return log.path();
  with_temporary(log, [&](const std::string& temporary) {
    if (temporary != options_.temporary) {
      place = free_place(*disk_, path(temporary).replace_filename(kNearby).concat("uncut") / name);
    }
    // It passes through the temporary, which a successor may remove. So a copy goes ahead.
    store::keep_aside(*disk_, log.path(), 0, place);
    take_into(temporary, log);
    try {
      disk_->rename(temporary + kTaken, place);
    } catch (const OtherDisk&) {
      return;
    }
    sync_path(*disk_, place);
  });
  return place;
}

void OutputFolder::take_into(const std::string& temporary, const Sight& file) {
  disk_->make_folder(temporary);
  options_.before_changing();
  file.check_unchanged();
  disk_->rename(file.path(), temporary + kTaken);
}

void OutputFolder::put(const Sight& file, const WithPath& make) {
  disk_->make_folder(folder_above(file.path()));
  with_temporary(file, [&](const std::string& temporary) {
    make(temporary);
    options_.before_changing();
    file.check_unchanged();
    disk_->rename(temporary, file.path());
  });
}

/// A user may have the folder on another file system, or mount one within it.
void OutputFolder::with_temporary(const Sight& file, const WithPath& use) {
  using std::filesystem::path;
  const std::string nearby = std::string(kNearby) + path(options_.temporary).filename().native();
  const std::array<std::string, 3> places{options_.temporary, path_of(nearby),
                                          path(file.path()).replace_filename(nearby)};
  for (std::size_t nth = is_on_other_disk_ ? 1 : 0;; ++nth) {
    const std::string& temporary = places.at(nth);
    try {
      disk_->remove(temporary);
      disk_->make_folder(folder_above(temporary));
      use(temporary);
      note_change(file.path());
      disk_->remove(temporary);  // A rename does nothing if both names are of one file.
      is_on_other_disk_ |= nth == 1;
      return;
    } catch (const Error& error) {
      try_remove(*disk_, temporary);
      if (dynamic_cast<const OtherDisk*>(&error) == nullptr || nth + 1 == places.size()) throw;
    }
  }
}

void OutputFolder::write(const std::string& path, const std::function<void(Disk::Writer&)>& fill) {
  const auto file = disk_->create(path);
  if (!file) throw Error("{} has another writer", path);
  fill(*file);
  options_.is_durable ? file->sync() : file->close();
}

void OutputFolder::note_change(std::string path) {
  while (options_.is_durable && !path.empty()) {
    path = folder_above(path);
    unsynced_folders_.insert(path);
  }
}

void OutputFolder::sync() {
  for (const std::string& folder : unsynced_folders_) {
    if (folder.empty() || disk_->size(folder)) disk_->sync_folder(folder);
  }
  unsynced_folders_.clear();
}

}  // namespace bellows::store
