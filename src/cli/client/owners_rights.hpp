#pragma once

#include <filesystem>
#include <optional>
#include <string>

// A job's owner decides what its names lead to, and which addresses its commands call. So root
// touches another user's job only with that user's rights. See journal/an-owners-rights.md.
namespace bellows::cli {

/// If root calls this for another user's folder, the process is that user from now on, for good.
/// It keeps of root's environment only what is no secret. Call it before there are threads.
/// If that user cannot enter the working folder, it leaves that and gives its path. Throws Error.
std::optional<std::filesystem::path> become_owner_of(const std::string& folder);

/// Whether that has happened. The owner can then take over any program that this process starts,
/// so none may get root's terminal or standard streams.
bool has_become_owner();

/// For a command that looks at many jobs: if root calls this, its thread reaches files as the
/// folder's owner until it ends.
void read_as_owner_of(const std::filesystem::path& folder);

/// Throws Error if the folder is another user's, and this thread would reach it as root.
void refuse_roots_rights(const std::filesystem::path& folder, const std::string& name);

}  // namespace bellows::cli
