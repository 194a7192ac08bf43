#include "cli/slurm/leader.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/summaries.hpp"
#include "cli/client/writer.hpp"
#include "cli/local/nodes.hpp"
#include "cli/show/speeds.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/renewal.hpp"
#include "cli/slurm/succession.hpp"
#include "cli/slurm/supply.hpp"
#include "cli/slurm/wants.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kUsualGap = 30;
constexpr Seconds kWantsGap = 1;
/// For a node's Slurm job to end after the node has left, and for the job that it made way for to
/// start.
constexpr Seconds kSettling = 8;
constexpr Seconds kExitPatience = 10;  // For the final status, once this node has exited.

/// A job waits for as many nodes as its settings name.
void let_start_on(const Job& job, std::uint32_t nodes) {
  if (Job::open_to_run(job.name).settings.nodes() == nodes) return;
  const JobLock lock(job);
  Job now = Job::open_to_run(job.name);
  if (now.settings.job_id() != job.settings.job_id()) return;
  now.settings.set_nodes(nodes);
  lock.write_settings(now);
}

}  // namespace

Leader::Leader(const Job& job)
    : job_(job),
      submission_(read_submission(job)),
      history_(*job.disk),
      coordinator_(job),
      obstacles_(job, submission_),
      settled_at_(steady_seconds() + kSettling),
      waiting_since_(steady_seconds()) {
  if (!or_warn([this] { catch_up_on_story(); })) history_.skip_to_end();
  if (!job.settings.etcd().empty()) return;
  const node::Options here = describe_node(submission_.node);
  ledger_.emplace(job, ledger::MemberOptions{.listen = here.listen, .may_move = true},
                  here.scratch);
}

/// What happened while nobody led is only told. The queue and the marks show what came of it.
void Leader::catch_up_on_story() {
  history_.skip_to_end();
  // A restored history may end before the bookmark, and nothing would be heard until it passed it.
  if (const auto bookmark = read_bookmark(job_);
      bookmark && bookmark->segment <= history_.bookmark().segment) {
    history_.go_to(*bookmark);
    history_.read_new_events([this](const wire::Event& event) {
      const bool is_recent = unix_seconds() < event.t() + kRestAfterTaking;
      if (event.event() == "receipt" && is_recent && is_gate_open(job_))
        taken_.push_back(event.node());
      if (const auto text = event_line(event)) print_line(*text);
    });
  }
  write_bookmark(job_, history_.bookmark());
}

// The machines come one by one, and the first of them alone would find that the job does not fit.
// A few may be missing if some are sick, since the site may have no others.
void Leader::gather() {
  keep_house();
  if (steady_seconds() < next_look_) return;
  next_look_ =
      steady_seconds() + std::clamp((steady_seconds() - waiting_since_) / 4, 0.5, kUsualGap);
  const std::vector<Request> requests = obstacles_.clear_and_list();
  if (make_way_for_next_core(requests)) return;
  std::size_t excused =
      std::min<std::size_t>(sick_machines(job_).size(), std::max(1U, submission_.core / 20));
  // No machine idles for one that only a person can bring. If the job does not fit, it says so.
  for (const Request& request : requests) {
    if (request.is_core && request.need == Request::Need::kPerson &&
        steady_seconds() > waiting_since_ + kUsualGap)
      excused += request.machines;
  }
  if (!is_wanted(job_)) return;  // Slurm may have taken long to answer.
  if (running_core(requests) + excused < submission_.core) {
    tell_of_wait(requests);
    if (steady_seconds() > settled_at_) replace_core(requests);
    return;
  }
  submission_.term_at_opening = newest_term();
  submission_.core_taken = 0;
  or_warn([this] { write_submission(job_, submission_); });
  or_warn([this] { dismiss_sentry(job_); });
  or_warn([&] { let_start_on(job_, std::clamp(running_core(requests), 1U, submission_.core)); });
  store::clear_final_status(*job_.disk);
  open_gate(job_);
  waiting_since_ = settled_at_ = steady_seconds();
  next_look_ = waiting_since_ + kSettling;
}

void Leader::tell_of_wait(const std::vector<Request>& requests) {
  const Seconds waited = steady_seconds() - waiting_since_;
  const auto waiting = std::ranges::find_if(requests, &Request::is_pending);
  if (waited < tells_of_wait_after_ || waiting == requests.end()) return;
  tells_of_wait_after_ = 2 * waited;
  print_line(
      fmt::format("warning: after {:.0f} s the core has {} of its {} machines, which idle; Slurm's "
                  "job {} waits ({})",
                  waited, running_core(requests), submission_.core, waiting->id, waiting->reason));
}

/// The next leader would ask for this machine again, which is a renewal like any other.
void Leader::stop_gathering() {
  const auto has_run_out = [](const Request& request) {
    return request.allocation == allocation_id() && request.reason == "TimeLimit";
  };
  if (std::ranges::none_of(list_all_requests(job_), has_run_out)) return;
  ++submission_.renewals_in_vain;
  or_warn([this] { write_submission(job_, submission_); });
  if (is_worth_renewing(submission_)) return;
  print_line(fmt::format(
      "warning: the core has not gathered within its time limit, so its machines are given back; "
      "resume the job with {}, and fewer nodes, a longer --time or --together",
      job_.resume_command()));
  mark_unwanted(job_);
  or_warn([this] { dismiss_sentry(job_); });
  cancel_all(list_requests(job_));
}

void Leader::look_after_job() {
  keep_house();
  if (is_gate_open(job_) && !is_wanted(job_)) close_gate(job_);
  if (!is_gate_open(job_)) return hand_on();
  if (stop_signal() != 0) return;
  if (steady_seconds() >= renew_at_) return renew();
  if (steady_seconds() < next_look_) return;
  next_look_ = steady_seconds() + kSettling;  // If Slurm does not answer.
  const std::vector<Request> requests = obstacles_.clear_and_list();
  next_look_ = steady_seconds() + kUsualGap;
  review(requests);
}

std::uint64_t Leader::newest_term() const {
  return store::read_head(*job_.disk).value_or(store::Head()).term;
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
  make_working_directory(job_,
                         submission_.extras == 0);  // The user may have cleared the logs away.
  if (const auto news = ledger_ ? ledger_->revive() : std::nullopt) print_line(*news);
  history_.read_new_events([this](const wire::Event& event) { or_warn([&] { hear(event); }); });
  if (std::exchange(has_told_more_, false)) write_bookmark(job_, history_.bookmark());
  if (steady_seconds() < next_wants_review_ && taken_.empty()) return;
  next_wants_review_ = steady_seconds() + kWantsGap;
  or_warn([this] { note_taken_nodes(); });
  or_warn([this] { review_wants(); });
}

/// At once, since the nodes may be gone in a second, and this script's own may be among them.
void Leader::note_taken_nodes() {
  if (taken_.empty()) return;
  const std::vector<std::string> nodes = std::exchange(taken_, {});
  std::vector<Request> requests = list_all_requests(job_);
  note_taken(submission_, nodes, requests, unix_seconds());
  or_warn([this] { write_submission(job_, submission_); });
  std::erase_if(requests, [](const Request& one) { return one.life != Request::Life::kAlive; });
  shed_surplus(submission_, requests, [this] { return coordinator_.glance(); });
}

void Leader::review_wants() {
  if (const Limits limits = read_limits(job_); limits != submission_.heeded) {
    heed_limits(submission_, limits);
    print_line(fmt::format("the limits are now a core of {}, and {}",
                           counted(submission_.core, "node"),
                           counted(submission_.extras, "extra")));
    look_within(0);
    write_submission(job_, submission_);
  }
  if (!has_seen_step_ || submission_.extras == 0) return;
  wire::JobSummary summary = last_summary(job_);
  if (summary.term() <= submission_.term_at_opening) summary.Clear();  // An earlier core's.
  if (!may_grow_ && has_timed_core(summary)) {
    may_grow_ = true;
    look_within(0);
  }
  if (!note_speeds(submission_, summary, unix_seconds())) return;
  print_line(
      fmt::format("growing from {}. So the job keeps {}; `bellows limit {} --keep-extras` "
                  "would keep all",
                  grow_text(summary.speeds().vain_grow()),
                  counted(submission_.after_vain_grow.extras, "extra"), job_.name));
  look_within(0);
  write_submission(job_, submission_);
}

/// A job whose summary cannot be written must grow all the same.
bool Leader::has_timed_core(const wire::JobSummary& summary) const {
  constexpr std::uint64_t kAmpleSteps = 20;
  return submission_.keeps_extras || summary.speeds().is_settled() || summary.extras() > 0 ||
         (steps_heard_ > kAmpleSteps && steady_seconds() > waiting_since_ + kUsualGap);
}

void Leader::hear(const wire::Event& event) {
  if (const auto text = event_line(event)) {
    print_line(*text);
    has_told_more_ = true;
  }
  const std::string& kind = event.event();
  if (kind == "step" && !std::exchange(has_seen_step_, true)) look_within(0);
  if (kind == "step") ++steps_heard_;
  if (kind == "receipt") taken_.push_back(event.node());
  attendance_.hear(event, steady_seconds());
  if (kind == "joined") look_within(kSettling);  // It may have been preempted already.
  if (kind == "released" || kind == "lost") {
    settled_at_ = steady_seconds() + kSettling;
    look_within(kSettling);
  }
  if (kind == "released" && event.node() == node_name()) has_node_left_ = true;
  if (kind == "sick") mark_sick(job_, machine_of(event.node()));
  if (kind == "checkpoint") {
    has_told_more_ = true;  // So that a successor has little to read, though nothing is printed.
    note_checkpoint(submission_, event.took_s());
    note_progress(submission_, event.step());
    write_submission(job_, submission_);
  }
}

void Leader::review(const std::vector<Request>& requests) {
  renew_at_ = kNoTimeLimit;
  for (const Request& request : requests) {
    if (!request.is_core || request.is_pending) continue;
    const Seconds spare =
        request.time_limit - request.time_used - margin_before(request.time_limit, submission_);
    renew_at_ = std::min(renew_at_, steady_seconds() + spare);
  }
  if (steady_seconds() >= renew_at_) return;
  or_warn([&] { pass_on_preemptions(requests); });
  or_warn([&] {
    if (shed_surplus(submission_, requests, [this] { return coordinator_.glance(); }))
      look_within(kSettling);
  });
  if (steady_seconds() < settled_at_) return look_within(settled_at_ - steady_seconds());
  if (std::ranges::any_of(requests, &Request::is_preempted)) look_within(kSettling);
  if (has_waited_in_vain()) return give_core_back(job_, requests, "nodes-*.log");
  or_warn([&] { replace_core(requests); });
  or_warn([&] { drop_idle_machines(requests); });
  // Sooner, extras would only wait for the core, and leave the job to start on nodes that may go.
  if (may_grow_) top_up_extras(job_, submission_, requests);
}

/// If all of it is gone, that may be the user's `scancel`, which its scripts are about to notice.
void Leader::replace_core(const std::vector<Request>& requests) {
  if (std::ranges::any_of(requests, &Request::is_core)) {
    core_gone_since_.reset();
  } else {
    if (!core_gone_since_) core_gone_since_ = steady_seconds();
    if (steady_seconds() < *core_gone_since_ + kSettling) return look_within(kSettling);
  }
  top_up_core(job_, submission_, requests);
  core_gone_since_.reset();
}

/// No node has coordinated since the gate was opened, so none holds anything.
bool Leader::has_waited_in_vain() const {
  return !has_seen_step_ && steady_seconds() > waiting_since_ + kJoinPatience &&
         submission_.term_at_opening == newest_term();
}

/// Only a node can count another as lost, so a job whose nodes all hang needs a new one. That one
/// decides, as after any loss, how long to wait for them.
void Leader::send_for_relief(const std::vector<Request>& requests) {
  if (std::ranges::count(requests, relief_, &Request::array_id) == 0) relief_.clear();
  if (submission_.term_at_opening == newest_term() || !relief_.empty()) return;
  if (!silent_since_) silent_since_ = steady_seconds();
  const Seconds silence = steady_seconds() - *silent_since_;
  if (silence < coordinator_.recovery_patience()) return look_within(kSettling);
  const auto is_on_its_way = [](const Request& one) { return one.is_core && one.is_pending; };
  if (running_core(requests) > submission_.core || std::ranges::any_of(requests, is_on_its_way))
    return;
  const auto record = coordinator_.read_record();
  if (!record || coordinator_.any_member_answers(*record)) return;
  relief_ = request_core(job_, submission_, 1, {});
  print_line(
      fmt::format("warning: no node has answered for {:.0f} s, so Slurm's job {} is to take over",
                  silence, relief_));
}

void Leader::drop_idle_machines(const std::vector<Request>& requests) {
  const auto status = coordinator_.glance();
  const std::set<std::string> seen_idle = std::exchange(seen_idle_, {});
  if (!status) return send_for_relief(requests);
  silent_since_.reset();
  if (!relief_.empty()) cancel_pending({{.id = std::exchange(relief_, "")}});
  const Seconds now = steady_seconds();
  std::vector<Request> dropped;
  for (const Request& request : attendance_.idle(requests, *status, now - waiting_since_, now)) {
    look_within(kSettling);
    seen_idle_.insert(request.id);
    if (!seen_idle.contains(request.id)) continue;  // Its node may have left this very moment.
    print_line(
        fmt::format("warning: the node on {} is not in the job, and is replaced", request.machine));
    or_warn([&] { mark_sick(job_, request.machine); });
    dropped.push_back(request);
  }
  // The replacement comes first, or the last of the core would take this for a user's `scancel`.
  std::vector<Request> rest = requests;
  std::erase_if(rest, [&](const Request& request) {
    return std::ranges::count(dropped, request.id, &Request::id) > 0;
  });
  if (std::ranges::any_of(dropped, &Request::is_core) &&
      std::ranges::none_of(rest, &Request::is_core))
    top_up_core(job_, submission_, rest);
  if (!dropped.empty()) cancel_all(dropped);
}

void Leader::renew() {
  print_line("suspending, because the core is near its time limit");
  if (!is_worth_renewing(submission_)) {
    if (submission_.renew)
      print_line("warning: core after core has got the job no further; give it a longer --time");
    mark_unwanted(job_);
  }
  close_gate(job_);
  suspend();
  or_warn([this] { cancel_pending(list_requests(job_)); });
  hand_on();
}

/// The next core is asked for meanwhile, because this one may not live to see its checkpoint.
void Leader::hand_on() {
  suspend();
  if (has_asked_for_next_core_ || steady_seconds() < next_request_ || !is_wanted(job_)) return;
  next_request_ = steady_seconds() + kSettling;
  ask_for_next_core(job_, submission_);
  has_asked_for_next_core_ = true;
}

/// It is tried again for as long as it fails, since the disk may recover before the time is up.
void Leader::suspend() {
  if (suspender_ && (suspender_->running() || steady_seconds() < next_suspension_)) return;
  if (suspender_ && suspender_->gave_up()) {
    print_line("warning: " + suspender_->last_words());
    or_warn([this] { is_deserted_ = !coordinator_.glance(); });
  }
  next_suspension_ = steady_seconds() + kSettling;
  suspender_.emplace(Launch{command_for(job_, "suspend"), environment_with("LC_ALL", "C")},
                     log_path(job_, "suspend-" + allocation_id()));
}

/// For a core that has lost its last node before any superstep. That counts as a renewal in vain.
bool Leader::may_try_resume_again(bool is_job_blameless) {
  bool is_preempted = false;  // Which is no fault of the job's.
  or_warn([&] { is_preempted = is_taken_back_for_good(); });
  if (is_preempted && is_worth_renewing(submission_) && !store::summarise(*job_.disk).last_step) {
    ++submission_.renewals_in_vain;
    write_submission(job_, submission_);
    return true;
  }
  if (!is_wanted(job_) || (!is_job_blameless && !store::summarise(*job_.disk).last_step) ||
      std::ranges::any_of(other_requests(job_), &Request::is_core))
    return false;
  ++submission_.renewals_in_vain;
  write_submission(job_, submission_);
  if (is_getting_anywhere(submission_)) return true;
  print_line("warning: core after core has got the job no further, so no other is asked for");
  return false;
}

bool Leader::goes_on_elsewhere() {
  if (has_node_left_) return true;
  const auto status = coordinator_.glance();
  return status && !has_ended(*status) && !status->suspending();
}

// The node may have exited because the job is ending, a moment before its final status is written.
void Leader::leave(bool is_job_blameless, const std::function<void()>& notice_stop) {
  constexpr Seconds kPollGap = 0.1;
  // Nodes that Slurm ends as they start exit at once, and leave no status to clear up after.
  const auto heed_stop = [&] {
    if (stop_signal() == 0 || job_.final_status()) return;
    notice_stop();
    if (has_asked_for_next_core_ || is_gate_open(job_)) return;
    ask_for_next_core(job_, submission_);
    has_asked_for_next_core_ = true;
  };
  const Seconds deadline = steady_seconds() + kExitPatience;
  for (;; sleep_for(kPollGap)) {
    or_warn(heed_stop);
    const auto last = job_.final_status();
    keep_house();
    if (last) return clear_up(job_, *last);
    if (goes_on_elsewhere() || steady_seconds() > deadline) break;
  }
  // This may be the last script. A job that has failed by itself before any superstep would only
  // fail again.
  if (stop_signal() == 0 && (has_seen_step_ || may_try_resume_again(is_job_blameless)))
    ask_for_replacement();
  or_warn(heed_stop);
}

// Others can try for longer, if there are any. Until then the ledger is this script's to serve.
void Leader::ask_for_replacement() {
  const Seconds hands_over_at = steady_seconds() + kUsualGap;
  insist(kPatienceWithSlurm, [&] {
    if (const auto last = job_.final_status()) return clear_up(job_, *last);
    if (!is_wanted(job_) || (steady_seconds() > hands_over_at && goes_on_elsewhere())) return;
    if (submission_.core_taken > 0 && !goes_on_elsewhere()) submission_.core_taken = 0;
    if (is_gate_open(job_)) return top_up_core(job_, submission_, other_requests(job_));
    ask_for_next_core(job_, submission_);
  });
}

void Leader::look_within(Seconds delay) {
  next_look_ = std::min(next_look_, steady_seconds() + delay);
}

}  // namespace bellows::cli::slurm
