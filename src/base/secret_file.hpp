#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>

namespace bellows {

using OpenFile = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

/// Opens a secret of a job's, which is about to be shown to an address that the job names. By a
/// link the job's owner could have it be one of the caller's, so it must be the job's owner's,
/// unless that is the caller or root. Gives null, and sets errno, if not.
OpenFile open_secret(const std::filesystem::path& job, const std::filesystem::path& file);

}  // namespace bellows
