#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/client/coordinator_client.hpp"
#include "cli/client/job.hpp"
#include "cli/local/ledger.hpp"
#include "cli/slurm/attendance.hpp"
#include "cli/slurm/obstacles.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/slurm/submission.hpp"
#include "store/history/history_reader.hpp"
#include "wire/summary.pb.h"

namespace bellows::cli::slurm {

/// What one of a job's batch scripts does for all: it serves the ledger, tells the job's story,
/// opens the gate, replaces allocations that end, and renews the core at its time limit. All that
/// it knows is in JOB or in Slurm's queue, so any other script can take over at any moment.
class Leader {
 public:
  /// The job must outlive this. Throws Error if the ledger cannot be started here.
  explicit Leader(const Job& job);

  /// Before this script's node has started: opens the gate once enough of the core runs.
  void gather();

  /// For a script that Slurm ends before the core has gathered.
  void stop_gathering();

  /// While the job runs.
  void look_after_job();

  /// Whether the ledger has for some seconds been of no use to the other machines: its etcd hangs,
  /// or this machine's network is down while its disk is not. Call it often.
  bool is_out_of_touch();

  /// Whether the job is being suspended, so that this script should stay to see it through.
  bool is_suspending() const { return suspender_.has_value() && !is_deserted_; }

  /// For a script whose node has gone. Leaves the job in good hands, or clears up after it.
  /// Slurm signals the node before the script, so `notice_stop` is called if that comes meanwhile.
  /// `is_job_blameless`: the node was ended from outside, so another may well get further.
  void leave(bool is_job_blameless, const std::function<void()>& notice_stop);

 private:
  static constexpr Seconds kNoTimeLimit = std::numeric_limits<Seconds>::max();

  void catch_up_on_story();
  void tell_of_wait(const std::vector<Request>& requests);
  void keep_house();
  bool is_in_touch();
  void hear(const wire::Event& event);
  void note_taken_nodes();
  void review_wants();
  bool has_timed_core(const wire::JobSummary& summary) const;
  void review(const std::vector<Request>& requests);
  void replace_core(const std::vector<Request>& requests);
  std::uint64_t newest_term() const;
  bool has_waited_in_vain() const;
  void send_for_relief(const std::vector<Request>& requests);
  void drop_idle_machines(const std::vector<Request>& requests);
  void renew();
  void hand_on();
  bool may_try_resume_again(bool is_job_blameless);
  bool goes_on_elsewhere();
  void ask_for_replacement();
  void suspend();
  void look_within(Seconds delay);

  const Job& job_;
  Submission submission_;
  store::HistoryReader history_;
  std::optional<LocalLedger> ledger_;
  CoordinatorClient coordinator_;
  Attendance attendance_;
  Obstacles obstacles_;
  Seconds tells_of_wait_after_ = 60;
  std::set<std::string> seen_idle_;  ///< Allocations, at the last look.
  std::optional<Child> suspender_;   ///< Apart, so that the ledger is looked after meanwhile.
  Seconds next_look_ = 0;            ///< At Slurm's queue.
  Seconds settled_at_;  ///< Until then the queue may not show what has happened to the nodes.
  Seconds renew_at_ = kNoTimeLimit;  ///< Remembered, since Slurm may not answer by then.
  Seconds next_suspension_ = 0;
  Seconds next_request_ = 0;  ///< For the next core.
  Seconds next_probe_ = 0;
  Seconds next_wants_review_ = 0;
  std::vector<std::string> taken_;  ///< Nodes released by hand, and not yet in the submission.
  std::uint64_t steps_heard_ = 0;
  bool may_grow_ = false;  ///< It is known how fast the job is without extras, or need not be.
  std::optional<Seconds> out_of_touch_since_;
  std::optional<Seconds> silent_since_;  ///< No coordinator has answered since then.
  std::string relief_;                   ///< The request that was made for that silence.
  std::optional<Seconds> core_gone_since_;
  Seconds waiting_since_;       ///< For the first superstep.
  bool has_told_more_ = false;  ///< Of the story, since the bookmark was moved.
  bool has_asked_for_next_core_ = false;
  bool has_seen_step_ = false;
  bool is_deserted_ = false;    ///< A suspension has failed, and then no coordinator answered.
  bool has_node_left_ = false;  ///< This script's own, by the history.
};

}  // namespace bellows::cli::slurm
