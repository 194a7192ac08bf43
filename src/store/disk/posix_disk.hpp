#pragma once

#include <filesystem>
#include <memory>

#include "store/disk/disk.hpp"

namespace bellows::store {

/// The real folder `root`, which need not exist yet. Permissions follow the umask.
std::shared_ptr<Disk> posix_disk(const std::filesystem::path& root);

}  // namespace bellows::store
