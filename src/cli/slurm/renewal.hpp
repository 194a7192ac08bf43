#pragma once

#include "base/types.hpp"
#include "cli/slurm/submission.hpp"

// When a core that nears its time limit makes way for the next, and whether one follows.
namespace bellows::cli::slurm {

/// How long before the time limit the job is suspended. It is never less than the user asked for.
/// It is more if checkpoints have been slow, or the last core ended without one, up to half of the
/// limit.
Seconds margin_before(Seconds time_limit, const Submission& submission);

void note_checkpoint(Submission& submission, Seconds took);

/// False once several cores in a row have left the job no further than they found it.
bool is_worth_renewing(const Submission& submission);

}  // namespace bellows::cli::slurm
