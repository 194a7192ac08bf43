#pragma once

#include <string>
#include <vector>

#include "store/disk/folder.hpp"
#include "wire/job.pb.h"

// A program may compute from its environment, so a job has only one: that of its `create`, as
// each `amend` has changed it. The record may hold secrets and can name code to load, so only the
// owner may read or write it. All of these throw Error.
namespace bellows::cli {

/// This process's variables, and those of the job's record, if any, that it lacks: the program may
/// compute from them. What steers the loader or an interpreter is not taken over, since `amend`
/// sees for itself what those have loaded. To empty a recorded one drops it.
std::vector<std::string> amended_environment(const store::Folder& job,
                                             const wire::Settings& settings);

/// Keeps those entries beside the job's copy of its program.
void record_environment(const store::Folder& job, const wire::Settings& settings,
                        const std::vector<std::string>& entries);

/// For the job's program, as NAME=VALUE: the record, and this process's values of the variables
/// that may differ by node.
std::vector<std::string> program_environment(const store::Folder& job,
                                             const wire::Settings& settings);

/// The names of those that an amendment sets, changes or drops. None if `before` has no record.
std::vector<std::string> changed_variables(const store::Folder& job, const wire::Settings& before,
                                           const wire::Settings& after);

}  // namespace bellows::cli
