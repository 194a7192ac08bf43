#pragma once

#include "cli/client/job.hpp"
#include "node/options.hpp"

namespace bellows::cli {

/// For a finished job that has been copied or restored, perhaps while it ran. If its code after
/// run() has yet to succeed, its files are mended for that. Throws Error unless they are whole.
void see_to_files_of_backup(const Job& job);

/// For a finished job. Returns once the program's code after run() has succeeded, and runs it here
/// if no node has begun it. Throws Error if it was cut off or has failed, unless it may be
/// repeated.
void see_to_code_after_run(const Job& job, node::Options node, bool may_repeat);

}  // namespace bellows::cli
