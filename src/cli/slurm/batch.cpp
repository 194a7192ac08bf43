#include "cli/slurm/batch.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/leader.hpp"
#include "cli/slurm/lease.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/renewal.hpp"
#include "cli/slurm/steps.hpp"
#include "cli/slurm/succession.hpp"
#include "cli/slurm/supply.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kPollGap = 0.25;
constexpr Seconds kGateGap = 0.5;
constexpr Seconds kExitPatience = 10;    // For the node to exit by itself once the job has ended.
constexpr Seconds kLeasePatience = 1.5;  // Long enough for one look at it.
constexpr Seconds kRestAfterFailure = 30;
constexpr Seconds kLeastReign = 60;

// How many seconds a leader may be silent. The core goes first, since extras may be taken back.
constexpr int kCorePatience = 3;
constexpr int kExtraPatience = 6;

class BatchScript {
 public:
  BatchScript(const Job& job, bool is_core)
      : job_(job),
        is_core_(is_core),
        lease_(job, allocation_id(), is_core ? kCorePatience : kExtraPatience) {}

  void run();

 private:
  bool leaves_sick_machine();
  bool wait_for_gate();
  void replace_core_at_gate();
  bool must_stay();
  bool has_closing_work() const;
  void contend();
  void note_failure_to_lead();
  void step_down(Seconds rest);
  void notice_scancel();
  bool was_amended() const;
  void blame_machine();
  void see_to_clearing_up();

  const Job& job_;
  const bool is_core_;
  Lease lease_;
  std::optional<Leader> leader_;  ///< After the lease, so that its etcd is gone before that is.
  std::optional<Steps> steps_;
  Seconds may_lead_from_ = -kLeastReign;
  Seconds led_at_ = steady_seconds();  ///< When the job was last not known to be leaderless.
  bool has_noticed_stop_ = false;
};

void BatchScript::run() {
  // Now, since this script must be able to take the lead while the controller is away.
  or_warn([this] { describe_node(read_submission(job_).node); });
  if (is_core_ && was_requeued()) insist(kPatienceWithSlurm, [this] { take_wish_up(job_); });
  if (leaves_sick_machine() || !wait_for_gate()) return;
  if (!insist(kPatienceWithSlurm, [this] { steps_.emplace(job_, is_core_); })) return;
  for (; must_stay(); sleep_for(kPollGap)) {
    or_warn([this] { notice_scancel(); });
    or_warn([this] { contend(); });
    or_warn([this] { steps_->look_after(); });
    if (stop_signal() != 0) steps_->give_notice();
    if (leader_) or_warn([this] { leader_->look_after_job(); });
  }
  or_warn([this] { notice_scancel(); });
  or_warn([this] { blame_machine(); });
  or_warn([this] {
    if (!leader_) return see_to_clearing_up();
    leader_->leave(steps_->was_node_killed() || was_amended(), [this] { notice_scancel(); });
  });
  if (!is_core_) or_warn([this] { make_way(job_); });
  while (steps_->running() && stop_signal() == 0 && has_closing_work()) sleep_for(kPollGap);
  const Seconds deadline = steady_seconds() + kExitPatience;
  while (steps_->running() && steady_seconds() < deadline) sleep_for(kPollGap);
  if (has_closing_work()) print_line("warning: " + job_.explain_owed_code());
  steps_->check();
}

/// A request that waited already when the machine was marked does not exclude it. One of the core
/// may be the job's last script, so it asks for its own replacement, and stays if there is none.
bool BatchScript::leaves_sick_machine() {
  bool leaves = false;
  or_warn([&] {
    if (has_several_machines() || std::ranges::count(sick_machines(job_), machine_name()) == 0)
      return;
    if (is_core_ && is_wanted(job_)) request_core(job_, read_submission(job_), 1, {});
    print_line(fmt::format("{} is given back, since a node has failed there", machine_name()));
    leaves = true;
  });
  return leaves;
}

/// Returns false if there is nothing to run a node for. Only the core resumes a job.
bool BatchScript::wait_for_gate() {
  for (; stop_signal() == 0; sleep_for(kGateGap)) {
    std::optional<wire::JobStatus> last;
    bool is_open = false;
    bool is_still_wanted = false;
    const auto look = [&] {
      is_open = !(last = job_.final_status()) && is_gate_open(job_);
      is_still_wanted = is_wanted(job_);
      if (!is_leaderless(job_)) led_at_ = steady_seconds();
    };
    if (!or_warn(look)) continue;
    // The leader may have asked for more just as the user withdrew the job.
    if (!is_still_wanted && leader_) or_warn([this] { cancel_pending(other_requests(job_)); });
    if (!is_still_wanted) return false;
    if (is_open) return true;
    if (!is_core_ || (last && is_over(*last))) return false;
    or_warn([this] { contend(); });
    if (leader_) or_warn([this] { leader_->gather(); });
  }
  if (leader_) or_warn([this] { leader_->stop_gathering(); });
  or_warn([this] { notice_scancel(); });
  or_warn([this] { replace_core_at_gate(); });
  return false;
}

/// Slurm may take all of the core back before anybody leads. The lease lets only one script ask.
void BatchScript::replace_core_at_gate() {
  if (!is_core_ || is_gate_open(job_) || !is_taken_back_for_good()) return;
  const Seconds deadline = steady_seconds() + kLeasePatience;
  for (; !lease_.hold(); sleep_for(kPollGap)) {
    if (steady_seconds() > deadline) return;
  }
  Submission submission = read_submission(job_);
  if (is_worth_renewing(submission) &&
      std::ranges::none_of(other_requests(job_), &Request::is_core))
    ask_for_next_core(job_, submission);
}

/// The node that has finished the job runs the code after run(), however long that takes.
bool BatchScript::has_closing_work() const {
  std::optional<wire::JobStatus> last;
  if (job_.after_run().is_owed()) or_warn([&] { last = job_.final_status(); });
  return last && last->state() == wire::FINISHED &&
         last->coordinator().ends_with("-" + allocation_id());
}

bool BatchScript::must_stay() {
  if (!leader_) return steps_->running();
  bool has_ended = false;
  or_warn([&] { has_ended = job_.final_status().has_value(); });
  return !has_ended && (steps_->running() || leader_->is_suspending());
}

/// Throws Error if this machine should lead and cannot.
void BatchScript::contend() {
  if (steady_seconds() < may_lead_from_ || !lease_.hold()) return leader_.reset();
  if (leader_) {
    // If nobody else took over the last time, the fault is not here.
    if (steady_seconds() < may_lead_from_ + kLeastReign || !leader_->is_out_of_touch()) return;
    print_line(fmt::format("warning: the ledger on {} is out of touch, and moves", machine_name()));
    return step_down(kExtraPatience);
  }
  try {
    leader_.emplace(job_);
    or_warn([this] { mark_led(job_); });
    print_line(fmt::format("the job is looked after from {}", machine_name()));
  } catch (const Error&) {
    or_warn([this] { note_failure_to_lead(); });
    step_down(kRestAfterFailure);
    throw;
  }
}

/// Only a leader opens the gate, so a core that finds none would be held to its time limit.
void BatchScript::note_failure_to_lead() {
  mark_leaderless(job_);
  if (!steps_ && steady_seconds() > led_at_ + kJoinPatience)
    give_core_back(job_, list_requests(job_), "slurm-*.out");
}

void BatchScript::step_down(Seconds rest) {
  leader_.reset();
  lease_.give_up();
  may_lead_from_ = steady_seconds() + rest;
}

/// One allocation that is ended is replaced. If all of the core is, the job is suspended, and stays
/// so unless that was Slurm's own doing.
void BatchScript::notice_scancel() {
  if (!is_core_ || stop_signal() == 0 || has_noticed_stop_) return;
  const std::vector<Request> others = other_requests(job_);
  const bool is_last = std::ranges::none_of(others, &Request::is_core);
  const bool goes_on =
      !is_last || (is_taken_back_for_good() && is_worth_renewing(read_submission(job_)));
  has_noticed_stop_ = true;
  if (!goes_on) set_wish_aside(job_);
  if (!is_last || !is_gate_open(job_)) return;
  print_line("suspending, because Slurm is ending the core");
  close_gate(job_);
  cancel_pending(others);
}

/// Since this script began. A node that was still starting then exits with an error.
bool BatchScript::was_amended() const {
  bool has_changed = false;
  or_warn([&] {
    has_changed = Job::open(job_.name).settings.amendments() != job_.settings.amendments();
  });
  return has_changed;
}

/// A node that was killed, or that ended with the job, says nothing about its machine.
void BatchScript::blame_machine() {
  if (!steps_->has_node_failed() || stop_signal() != 0) return;
  if (job_.final_status() || read_submission(job_).together || was_amended()) return;
  print_line(fmt::format("warning: the node on {} failed, so that machine is not asked for again",
                         machine_name()));
  mark_sick(job_, machine_name());
}

/// The job may have ended just as its leader left. Whoever clears up closes the gate.
void BatchScript::see_to_clearing_up() {
  const Seconds deadline = steady_seconds() + kExitPatience;
  for (; steady_seconds() < deadline && stop_signal() == 0; sleep_for(kPollGap)) {
    const auto last = job_.final_status();
    if (!last || !is_gate_open(job_)) return;
    if (lease_.hold()) return clear_up(job_, *last);
  }
}

}  // namespace

void run_batch_script(const Job& job, bool is_core) {
  catch_stop_signals();  // The node gets them too, and has to drain first.
  BatchScript(job, is_core).run();
}

}  // namespace bellows::cli::slurm
