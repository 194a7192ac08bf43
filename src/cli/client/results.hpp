#pragma once

#include <map>
#include <set>
#include <string>

#include "cli/client/job.hpp"

// Compares what a job has reported with what is in JOB. A resumed job does not make its earlier
// snapshots or output again, so their loss must be noticed. All these read the whole history.
namespace bellows::cli {

struct ReportedSnapshots {
  std::map<std::string, wire::Event> kept;  ///< The events whose files should be in JOB, by file.
  std::set<std::string> given_up;           ///< The files whose loss the user has accepted.
};
ReportedSnapshots reported_snapshots(const Job& job);

/// Whether the file of a `snapshot` event is there, with its reported size.
bool has_reported_size(const Job& job, const wire::Event& snapshot);

/// Throws Error if snapshots or events are missing, and the user has not accepted that.
void refuse_missing_results(const Job& job);

/// Names each missing snapshot and damaged piece of the history in an event, so that a resume is
/// no longer refused for it. Sets aside the snapshots that no longer open. Gives a sentence on
/// it all, which is empty if nothing is missing. For a job that is not running, under its lock.
std::string give_up_missing_results(const Job& job);

}  // namespace bellows::cli
