#pragma once

#include <filesystem>

#include "cli/client/job.hpp"

// Where `export`, `report`, `--trace` and `--metrics` may put their files.
namespace bellows::cli {

/// Whether there is a link, a pipe or the like, which no other user can have put there.
bool is_own_special_file(const std::filesystem::path& path);

/// As far as no other user has a say. A link in /proc leads to an open file, and not to a name.
std::filesystem::path follow_own_links(std::filesystem::path path);

/// Throws Error if that absolute path is, or may come to be, a part of this job or of another;
/// or if it is this job's program, or one of its libraries or inputs.
void refuse_file_of_a_job(const Job& job, const std::filesystem::path& file);

}  // namespace bellows::cli
