#pragma once

#include <string>
#include <vector>

#include "cli/client/job.hpp"

namespace bellows::cli::report {

/// The job's story so far, as HTML that needs no other file. For each layout that it could not
/// read, `unread` is told why.
std::string page(const Job& job, std::vector<std::string>& unread);

}  // namespace bellows::cli::report
