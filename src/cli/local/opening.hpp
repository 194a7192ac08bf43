#pragma once

#include <string>

#include "cli/client/job.hpp"
#include "cli/client/writer.hpp"

// Opening a job in order to start or change it. A job may have business left over: a copy has yet
// to become a job of its own, and an `amend` may have been cut off after its commit. These finish
// that first. All throw Error.
namespace bellows::cli {

/// The job as it is now that the lock is held.
Job reopen(const Job& job, const JobLock& lock);

/// The same, but a copy of an older format stays as it is, in case the amendment is refused.
Job reopen_to_amend(const Job& job, const JobLock& lock);

/// The one write that amends a job which was opened so.
void write_amendment(const Job& job, Job& amended, const JobLock& lock);

/// As Job::open_to_run(). It takes the lock only for business that is left over.
Job open_as_own(const std::string& folder);

/// The same, once no command is changing the job. Refuses one of an older format, or whose folder
/// is a mixture of several moments.
Job open_to_start(const std::string& folder);

/// The same, for a node that has opened the job to run it. If it would resume the job, it refuses
/// what `run` does.
Job open_to_join(const Job& opened);

/// For a ledger, which waits for nothing and refuses nothing, unless the job is a copy.
Job open_to_serve(const std::string& folder);

/// The rest of an amendment whose settings have been committed. It can be done again.
void tell_of_amendment(const Job& job, const JobLock& lock);

}  // namespace bellows::cli
