#pragma once

#include "base/types.hpp"
#include "cli/client/job.hpp"
#include "cli/slurm/submission.hpp"

namespace bellows::cli::slurm {

/// For an extra to call before it gives up its machine. While any is being preempted, none may be
/// waiting: backfill would start it on the freed machine, and the urgent job would wait again.
void make_way(const Job& job);

/// Keeps as many extras waiting or running as the submission wants. It asks Slurm early only after
/// a node has left, so extras that fail as they start are replaced once a minute at most.
/// Slurm's failures are logged, and never end the job.
class Extras {
 public:
  /// Both must outlive this.
  Extras(const Job& job, const Submission& submission) : job_(job), submission_(submission) {}

  void node_left();
  void top_up_if_due();

  /// Cancels those that wait.
  void stop_asking();

  /// Gives those that run a while to end by themselves, and then cancels them.
  void dismiss(Seconds patience);

 private:
  const Job& job_;
  const Submission& submission_;
  Seconds next_look_ = 0;
};

}  // namespace bellows::cli::slurm
