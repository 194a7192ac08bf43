#include "cli/slurm/batch.hpp"

#include <algorithm>
#include <csignal>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/local/ledger.hpp"
#include "cli/local/nodes.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/extras.hpp"
#include "cli/slurm/queue.hpp"
#include "store/history/history_reader.hpp"
#include "store/settings.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kPollGap = 0.25;
constexpr Seconds kExitPatience = 10;   // For nodes to exit by themselves once the job has ended.
constexpr Seconds kJoinPatience = 600;  // For all of the core's nodes to join.
constexpr Seconds kOrphanCheckGap = 30;

volatile std::sig_atomic_t time_is_short = 0;

std::filesystem::path nodes_log(const Job& job) {
  return log_path(job, "nodes-" + allocation_id());
}

class Core {
 public:
  explicit Core(const Job& job)
      : job_(job),
        submission_(read_submission(job)),
        history_(*job.disk),
        extras_(job, submission_) {
    history_.skip_to_end();
  }

  /// Gives the status that the job ended or was suspended with. Throws Error if it did neither.
  wire::JobStatus run();

  /// Asks for another core, if this one ran out of time and the job has moved on since `from_step`.
  void renew(const wire::JobStatus& last, Step from_step) const;

  Extras& extras() { return extras_; }

 private:
  void follow_history();
  std::optional<std::string> reason_to_suspend();
  void suspend_if_needed();

  const Job& job_;
  const Submission submission_;
  store::HistoryReader history_;
  Extras extras_;
  std::optional<LocalLedger> ledger_;
  std::optional<Child> srun_;
  std::optional<Child> suspender_;  ///< Apart, so that the ledger is looked after meanwhile.
  Seconds began_ = steady_seconds();
  std::uint32_t joined_ = 0;
};

wire::JobStatus Core::run() {
  if (job_.settings.etcd().empty()) {
    ledger_.emplace(job_, ledger::MemberOptions{.listen = describe_node(submission_.node).listen},
                    submission_.node.scratch);
  }
  srun_.emplace(srun_nodes(job_), nodes_log(job_));
  std::optional<wire::JobStatus> last;
  for (; !(last = job_.final_status()); sleep_for(kPollGap)) {
    follow_history();
    if (const auto news = ledger_ ? ledger_->revive() : std::nullopt) print_line(*news);
    suspend_if_needed();
    // Sooner, they would only wait for the core, and leave the job to start on nodes that may go.
    if (!suspender_ && joined_ >= submission_.core) extras_.top_up_if_due();
  }
  extras_.stop_asking();
  follow_history();
  const Seconds deadline = steady_seconds() + kExitPatience;
  while (srun_->running() && steady_seconds() < deadline) sleep_for(kPollGap);
  return *last;
}

void Core::follow_history() {
  history_.read_new_events([this](const wire::Event& event) {
    if (event.event() == "joined") ++joined_;
    if (event.event() == "released" || event.event() == "lost") extras_.node_left();
    if (const auto text = event_line(event)) print_line(*text);
  });
}

std::optional<std::string> Core::reason_to_suspend() {
  if (time_is_short != 0) return "the core is near its time limit";
  if (stop_signal() != 0) return "Slurm is ending the core";
  if (!srun_->running()) return fmt::format("the core has no node left ({})", srun_->last_words());
  if (joined_ < submission_.core && steady_seconds() > began_ + kJoinPatience) {
    return fmt::format("only {} of the core joined", counted(joined_, "node"));
  }
  return std::nullopt;
}

// The ledger goes with this allocation, and extras cannot be drained without it.
void Core::suspend_if_needed() {
  const std::optional<std::string> reason = reason_to_suspend();
  if (!reason || job_.final_status()) return;
  if (!suspender_) {
    print_line("suspending, because " + *reason);
    extras_.stop_asking();
    suspender_.emplace(
        Launch{{this_program(), "suspend", job_.path}, environment_with("LC_ALL", "C")},
        log_path(job_, "suspend-" + allocation_id()));
  } else if (!suspender_->running() && !job_.final_status()) {
    throw Error(
        "{}, and the job could not be suspended; see {}. Submit it again to go on from "
        "its last checkpoint",
        *reason, nodes_log(job_).string());
  }
}

void Core::renew(const wire::JobStatus& last, Step from_step) const {
  if (time_is_short == 0 || stop_signal() != 0 || !submission_.renew) return;
  if (last.state() != wire::SUSPENDED || last.checkpoint_step() <= from_step) return;
  if (last.needs_mending()) return;
  print_line("it goes on as Slurm job " + request_core(job_, submission_, allocation_id()));
}

/// Also cancels the extras that wait, since a core that was killed has not.
bool is_orphan(const Job& job) {
  std::vector<Request> requests;
  try {
    requests = list_requests(job);
  } catch (const Error&) {
    return false;  // Slurm's controller is away, which says nothing about the core.
  }
  if (std::ranges::any_of(requests, &Request::is_core)) return false;
  cancel_pending(requests);
  return true;
}

}  // namespace

void run_core(Job job) {
  std::signal(SIGUSR1, [](int) { time_is_short = 1; });
  catch_stop_signals();
  std::optional<wire::JobStatus> last = job.final_status();
  if (!last || !is_over(*last)) {
    const Step from_step = store::summarise(*job.disk).checkpoint;
    Core core(job);
    store::clear_final_status(*job.disk);
    try {
      last = core.run();
    } catch (const Error&) {
      core.extras().dismiss(0);
      throw;
    }
    core.renew(*last, from_step);
    core.extras().dismiss(kExitPatience);
  }
  if (last->state() == wire::FAILED || last->needs_mending())
    throw Error("{}", job.explain_end(*last));
  print_line(job.explain_end(*last));
}

void run_extra(const Job& job) {
  catch_stop_signals();  // The node gets them too, and has to drain first.
  // A node that joined a suspended job would resume it.
  if (job.final_status() || is_orphan(job)) return;
  Child srun(srun_nodes(job), nodes_log(job));
  std::optional<Step> step;
  for (Seconds checked_at = steady_seconds(); srun.running(); sleep_for(kPollGap)) {
    if (steady_seconds() < checked_at + kOrphanCheckGap) continue;
    checked_at = steady_seconds();
    // Slurm is spared the question for as long as the job moves.
    const std::optional<Step> before = std::exchange(step, store::summarise(*job.disk).last_step);
    if (step == before && is_orphan(job)) throw Error("the job's core is gone");
  }
  make_way(job);
  if (srun.gave_up()) throw Error("the node failed; see {}", nodes_log(job).string());
}

}  // namespace bellows::cli::slurm
