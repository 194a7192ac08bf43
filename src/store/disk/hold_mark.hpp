#pragma once

#include <filesystem>
#include <memory>

// Stands in for a lock, on file systems where one may not reach other machines: an empty file
// beside the one in use, which its holder keeps touching. That of a holder who is killed lapses in
// minutes.
namespace bellows::store {

/// Gives null if the mark cannot be made.
std::shared_ptr<void> mark_as_held(const std::filesystem::path& file);
bool is_marked_as_held(const std::filesystem::path& file);

}  // namespace bellows::store
