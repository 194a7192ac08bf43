#pragma once

#include <string>
#include <vector>

#include "cli/client/job.hpp"

// Holds JOB/files against the history. A file that is absent counts as removed by the user, unless
// the job may have been restored: a copy takes time, and can miss one. All throw Error when the
// disk fails.
namespace bellows::cli {

struct FileCheck {
  std::vector<std::string> problems;  ///< A line for each.
  std::vector<std::string> removed;
  std::size_t mendable = 0;  ///< So many of the problems go by mend_files().
};
/// Reads all of them.
FileCheck check_files(const Job& job);

/// A sentence on the files that neither the history nor a replay can bring back. Empty if none is
/// known. It reads them only if the job may have been restored, or has noted such a file.
std::string describe_lost_files(const Job& job);

/// Throws Error if a job that has stopped has not published all that its history has.
void require_published_files(const Job& job);

// These are for a job that is not running, under its lock.

/// Names each lost file in an event, and gives that sentence.
std::string give_up_lost_files(const Job& job);
/// Makes them what the history says, as far as that can be done, and prints what it has done.
void mend_files(const Job& job);

}  // namespace bellows::cli
