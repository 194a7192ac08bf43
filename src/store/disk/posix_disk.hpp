#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "store/disk/disk.hpp"
#include "store/disk/folder.hpp"

namespace bellows::store {

/// The real folder `root`, which need not exist yet. Permissions follow the umask. `check` is
/// called before each use, on any thread, and may throw Error.
std::shared_ptr<Disk> posix_disk(const std::filesystem::path& root,
                                 std::function<void()> check = {});
std::shared_ptr<Disk> posix_disk(const Folder& root, std::function<void()> check = {});

/// Each call that would change something throws Error.
std::shared_ptr<Disk> read_only_disk(const Folder& root);

/// A folder that someone else has named, who might put links in it. Throws Error unless it is ours,
/// and nobody else can write there. The result stays that folder, whatever becomes of its path.
std::shared_ptr<Disk> own_folder(const std::filesystem::path& path);

}  // namespace bellows::store
