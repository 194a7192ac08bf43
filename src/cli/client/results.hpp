#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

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

/// Reads all of it.
bool has_reported_crc(const Job& job, const wire::Event& snapshot);

/// A backup or the user may bring back snapshots that an amendment has superseded. Gives each
/// that lies among the present program's, and where it belongs.
std::map<std::string, std::string> find_revived_snapshots(const Job& job);
/// Moves them there. For a job that is not running, under its lock.
void set_aside_revived_snapshots(const Job& job);
/// A restore leaves what lies behind a link as it was, perhaps by a later program. Moves aside the
/// snapshots there that have its stamp, or are beyond the checkpoint and were never reported.
/// Under the same terms. Throws Error, and moves nothing, if it cannot tell whose they are, or read
/// a checkpoint.
void set_aside_later_snapshots(const Job& job);
/// Such snapshots of a job that has finished, and so is not resumed.
std::vector<std::string> find_snapshots_beyond_end(const Job& job);
/// Moves them aside too, or throws Error if it cannot tell whose they are. Under the job's lock.
void set_aside_snapshots_beyond_end(const Job& job);

/// Throws Error if a link among the series leads to snapshots of which the job knows nothing.
void refuse_foreign_series(const Job& job);

/// A line for each loss that refuses a resume, and that no reported file shows: a frame of a movie,
/// or a snapshot that a job which is not running was making. And one for each movie that has
/// changed.
std::vector<std::string> find_unreported_losses(const Job& job);

/// A refusal, if snapshots or events are missing and the user has not accepted that.
std::optional<std::string> find_missing_results(const Job& job);

/// Throws that as an Error.
void refuse_missing_results(const Job& job);

/// Names each missing snapshot and damaged piece of the history in an event, so that a resume is
/// no longer refused for it. Sets aside the snapshots that no longer open. Gives a sentence on
/// it all, which is empty if nothing is missing. For a job that is not running, under its lock.
std::string give_up_missing_results(const Job& job);

}  // namespace bellows::cli
