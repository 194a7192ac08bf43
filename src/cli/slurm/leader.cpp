#include "cli/slurm/leader.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/local/nodes.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/renewal.hpp"
#include "cli/slurm/supply.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kUsualGap = 30;
/// For a node's Slurm job to end after the node has left, and for the job that it made way for to
/// start.
constexpr Seconds kSettling = 8;
constexpr Seconds kExitPatience = 10;   // For nodes to exit by themselves once the job has ended.
constexpr Seconds kJoinPatience = 600;  // For a node to join once its machine has been granted.

}  // namespace

Leader::Leader(const Job& job)
    : job_(job),
      submission_(read_submission(job)),
      history_(*job.disk),
      coordinator_(job),
      settled_at_(steady_seconds() + kSettling),
      waiting_since_(steady_seconds()) {
  history_.skip_to_end();
  if (!job.settings.etcd().empty()) return;
  const node::Options here = describe_node(submission_.node);
  ledger_.emplace(job, ledger::MemberOptions{.listen = here.listen, .may_move = true},
                  here.scratch);
}

// The machines come one by one, and the first of them alone would find that the job does not fit.
// A few may be missing if some are sick, since the site may have no others.
void Leader::gather() {
  keep_house();
  if (steady_seconds() < next_look_) return;
  next_look_ =
      steady_seconds() + std::clamp((steady_seconds() - waiting_since_) / 4, 0.5, kUsualGap);
  const std::vector<Request> requests = list_requests(job_);
  const std::size_t excused =
      std::min<std::size_t>(sick_machines(job_).size(), std::max(1U, submission_.core / 20));
  if (running_core(requests) + excused < submission_.core) {
    if (steady_seconds() > settled_at_) top_up_core(job_, submission_, requests);
    return;
  }
  store::clear_final_status(*job_.disk);
  open_gate(job_);
  waiting_since_ = settled_at_ = steady_seconds();
  next_look_ = waiting_since_ + kSettling;
}

void Leader::look_after_job() {
  keep_house();
  if (!is_gate_open(job_)) return suspend();
  if (steady_seconds() < next_look_ || stop_signal() != 0) return;
  next_look_ = steady_seconds() + kUsualGap;
  review(list_requests(job_));
}

// It must say so before its own node, alone with the ledger, takes all the others for dead.
bool Leader::is_out_of_touch() {
  constexpr Seconds kProbeGap = 1;
  constexpr Seconds kLeastPatience = 3;
  if (!ledger_ || steady_seconds() < next_probe_) return false;
  if (!out_of_touch_since_) out_of_touch_since_ = steady_seconds();
  if (is_in_touch()) out_of_touch_since_.reset();
  next_probe_ = steady_seconds() + kProbeGap;
  const Seconds patience = std::max(kLeastPatience, job_.settings.failure_timeout_s() / 2);
  return out_of_touch_since_ && steady_seconds() > *out_of_touch_since_ + patience;
}

// With one other node there is no telling which of the two is cut off.
bool Leader::is_in_touch() {
  const auto record = coordinator_.read_record();
  if (!record) return false;
  wire::Record others;
  for (const wire::Member& member : record->members()) {
    if (machine_of(member.info().name()) != machine_name()) *others.add_members() = member;
  }
  return others.members_size() < 2 || !has_seen_step_ || coordinator_.any_member_answers(others);
}

void Leader::keep_house() {
  if (const auto news = ledger_ ? ledger_->revive() : std::nullopt) print_line(*news);
  history_.read_new_events([this](const wire::Event& event) { or_warn([&] { hear(event); }); });
}

void Leader::hear(const wire::Event& event) {
  if (const auto text = event_line(event)) print_line(*text);
  const std::string& kind = event.event();
  if (kind == "step" && !std::exchange(has_seen_step_, true)) look_within(0);
  if (kind == "released" || kind == "lost") {
    settled_at_ = steady_seconds() + kSettling;
    look_within(kSettling);
  }
  if (kind == "released" && event.node() == node_name()) has_node_left_ = true;
  if (kind == "sick") mark_sick(job_, machine_of(event.node()));
  if (kind == "checkpoint") {
    note_checkpoint(submission_, event.took_s());
    write_submission(job_, submission_);
  }
}

void Leader::review(const std::vector<Request>& requests) {
  for (const Request& request : requests) {
    if (!request.is_core || request.is_pending) continue;
    const Seconds spare =
        request.time_limit - request.time_used - margin_before(request.time_limit, submission_);
    if (spare <= 0) return renew(requests);
    look_within(std::min(spare, kUsualGap));
  }
  if (steady_seconds() < settled_at_) return look_within(settled_at_ - steady_seconds());
  if (is_under_preemption(requests)) look_within(kSettling);
  or_warn([&] { top_up_core(job_, submission_, requests); });
  // Sooner, extras would only wait for the core, and leave the job to start on nodes that may go.
  if (has_seen_step_) return top_up_extras(job_, submission_, requests);
  if (steady_seconds() > waiting_since_ + kJoinPatience) drop_mute_machines(requests);
}

/// A new job waits for all of its core, so one machine that hangs as it starts would hold it up.
void Leader::drop_mute_machines(const std::vector<Request>& requests) {
  const auto status = coordinator_.glance();
  if (!status || status->state() != wire::STARTING || submission_.together) return;
  for (const Request& request : requests) {
    const auto is_there = [&](const wire::NodeStatus& node) {
      return machine_of(node.info().name()) == request.machine;
    };
    if (request.is_pending || std::ranges::any_of(status->nodes(), is_there)) continue;
    if (request.time_used < kJoinPatience) continue;
    print_line(
        fmt::format("warning: the node on {} has not joined, and is replaced", request.machine));
    mark_sick(job_, request.machine);
    cancel_all({request});
  }
}

/// The next core is asked for first, because this one may not live to see its checkpoint. If Slurm
/// cannot be asked, the checkpoint matters more.
void Leader::renew(std::vector<Request> requests) {
  print_line("suspending, because the core is near its time limit");
  or_warn([&] {
    cancel_pending(requests);
    if (!is_worth_renewing(submission_)) {
      if (submission_.renew)
        print_line("warning: core after core has got the job no further; give it a longer --time");
      return;
    }
    const std::string id = request_core(job_, submission_, submission_.core, requests);
    print_line("it goes on as Slurm job " + id);
    ++submission_.renewals_in_vain;  // Until the checkpoint shows otherwise.
    write_submission(job_, submission_);
  });
  close_gate(job_);
  suspend();
}

/// It is tried again for as long as it fails, since the disk may recover before the time is up.
void Leader::suspend() {
  if (suspender_ && (suspender_->running() || steady_seconds() < next_suspension_)) return;
  if (suspender_ && suspender_->gave_up()) print_line("warning: " + suspender_->last_words());
  next_suspension_ = steady_seconds() + kSettling;
  suspender_.emplace(
      Launch{{this_program(), "slurm", job_.path, "suspend"}, environment_with("LC_ALL", "C")},
      log_path(job_, "suspend-" + allocation_id()));
}

// The node may have exited because the job is ending, a moment before its final status is written.
void Leader::leave() {
  constexpr Seconds kPollGap = 0.1;
  const Seconds deadline = steady_seconds() + kExitPatience;
  for (;; sleep_for(kPollGap)) {
    const auto last = job_.final_status();
    keep_house();
    if (last) return clear_up(*last);
    const auto status = has_node_left_ ? std::nullopt : coordinator_.glance();
    const bool goes_on = status && !has_ended(*status) && !status->suspending();
    if (has_node_left_ || goes_on || steady_seconds() > deadline) break;
  }
  // This may be the last script. A job that never stepped would only fail again.
  if (!has_seen_step_ || stop_signal() != 0 || !is_gate_open(job_)) return;
  top_up_core(job_, submission_, other_requests(job_));
}

void Leader::clear_up(const wire::JobStatus& last) {
  const bool is_renewal =
      last.state() == wire::SUSPENDED && !last.needs_mending() && !is_gate_open(job_);
  close_gate(job_);
  std::vector<Request> requests = other_requests(job_);
  if (is_renewal)
    std::erase_if(requests,
                  [](const Request& request) { return request.is_core && request.is_pending; });
  cancel_pending(requests);
  if (is_renewal && last.checkpoint_step() > submission_.resumed_from) {
    submission_.renewals_in_vain = 0;
    submission_.resumed_from = last.checkpoint_step();
    or_warn([&] { write_submission(job_, submission_); });
  }
  print_line(job_.explain_end(last));
  dismiss(job_, requests, kExitPatience);
}

void Leader::look_within(Seconds delay) {
  next_look_ = std::min(next_look_, steady_seconds() + delay);
}

}  // namespace bellows::cli::slurm
