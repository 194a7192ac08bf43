#pragma once

#include "base/types.hpp"
#include "cli/slurm/submission.hpp"
#include "wire/client.pb.h"

// When a core that nears its time limit makes way for the next, and whether one follows.
namespace bellows::cli::slurm {

/// How long before the time limit the job is suspended. It is never less than the user asked for.
/// It is more if checkpoints have been slow, or the last core ended without one, up to half of the
/// limit.
Seconds margin_before(Seconds time_limit, const Submission& submission);

void note_checkpoint(Submission& submission, Seconds took);

/// A core that has written a newer checkpoint has not run in vain, however it ends.
void note_progress(Submission& submission, Step checkpoint);

/// False once several cores in a row have left the job no further than they found it.
bool is_getting_anywhere(const Submission& submission);

/// That, and the user has not said to stop at the time limit.
bool is_worth_renewing(const Submission& submission);

/// Whether a job that has ended so, and is still wanted, needs only another core to go on.
/// `was_asked_by_leader`: the gate had been closed.
bool can_go_on(const wire::JobStatus& last, bool was_asked_by_leader);

}  // namespace bellows::cli::slurm
