#include "store/disk/aside.hpp"

#include <functional>

#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kComparedAtOnce = 4 << 20;

/// The first that is free, or that `will_do`, given its path and size.
std::string choose_place(Disk& disk, const std::string& place,
                         const std::function<bool(const std::string&, std::uint64_t)>& will_do) {
  std::string path = place;
  for (int taken = 1;; ++taken) {
    const auto status = disk.status(path);
    if (!status || (!status->is_folder && will_do(path, status->size))) return path;
    path = taken == 1 ? place + ".again" : fmt::format("{}.again-{}", place, taken);
  }
}

bool is_end_of(Disk& disk, const std::string& file, std::uint64_t offset, const std::string& copy) {
  for (std::uint64_t at = 0;; at += kComparedAtOnce) {
    const Bytes bytes = disk.read(file, offset + at, kComparedAtOnce);
    if (bytes != disk.read(copy, at, kComparedAtOnce)) return false;
    if (bytes.size() < kComparedAtOnce) return true;
  }
}

}  // namespace

// Equal bytes would not do here: `file` may be a link to them.
std::string rename_aside(Disk& disk, const std::string& file, const std::string& place) {
  std::string path =
      choose_place(disk, place, [](const std::string&, std::uint64_t size) { return size == 0; });
  disk.rename(file, path);
  return path;
}

std::string keep_aside(Disk& disk, const std::string& file, std::uint64_t offset,
                       const std::string& place) {
  const std::optional<Disk::Status> status = disk.status(file);
  if (!status) throw Error("{} has been removed", file);
  std::string path = choose_place(disk, place, [&](const std::string& other, std::uint64_t size) {
    return offset + size == status->size && is_end_of(disk, file, offset, other);
  });
  if (!disk.size(path)) {
    disk.make_folder(folder_above(path));
    // A link also keeps what a process that has the file open adds later. But a file with other
    // names could be changed through those.
    if (offset > 0 || status->has_other_names || !try_link(disk, file, path)) {
      replace_file(disk, path, "bellows",
                   [&](Disk::Writer& copy) { copy_bytes(disk, file, offset, kToTheEnd, copy); });
    }
  }
  disk.sync_file(path);
  sync_path(disk, path);
  return path;
}

std::string free_place(Disk& disk, const std::string& place) {
  return choose_place(disk, place, [](const std::string&, std::uint64_t) { return false; });
}

}  // namespace bellows::store
