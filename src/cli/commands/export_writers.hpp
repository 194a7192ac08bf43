#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "cli/client/job.hpp"

namespace bellows::cli {

/// Has other processes write shares of the export in `folder`, for as long as the result is kept:
/// the job's nodes if it is running, and those that `launcher` starts if that is not empty. It is
/// the beginning of a shell command, such as "srun -N 16".
std::shared_ptr<void> invite_writers(const Job& job, const std::filesystem::path& folder,
                                     const std::string& launcher);

}  // namespace bellows::cli
