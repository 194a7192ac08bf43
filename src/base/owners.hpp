#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <system_error>

// Whose a folder or a file is, and what follows from that.
namespace bellows {

/// Whether the folder is neither the caller's nor root's.
bool is_colleagues(const std::filesystem::path& folder);

/// Lets only its owner into a folder. The bit that keeps new files in a project's group stays.
std::error_code keep_to_owner(const std::filesystem::path& folder);

using OpenFile = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

/// Opens a secret of a job's, which is about to be shown to an address that the job names. By a
/// link, the job's owner could have it be a file of the caller's, or their terminal. Gives null,
/// and sets errno, if it is.
OpenFile open_secret(const std::filesystem::path& job, const std::filesystem::path& file);

}  // namespace bellows
