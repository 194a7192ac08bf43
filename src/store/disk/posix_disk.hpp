#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "store/disk/disk.hpp"

namespace bellows::store {

/// The real folder `root`, which need not exist yet. Permissions follow the umask. `check` is
/// called before each use, on any thread, and may throw Error.
std::shared_ptr<Disk> posix_disk(const std::filesystem::path& root,
                                 std::function<void()> check = {});

}  // namespace bellows::store
