#pragma once

#include <string>

#include "cli/client/job.hpp"

namespace bellows::cli::report {

/// The job's story so far, as HTML that needs no other file.
std::string page(const Job& job);

}  // namespace bellows::cli::report
