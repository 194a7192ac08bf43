#include "cli/slurm/succession.hpp"

#include <algorithm>
#include <vector>

#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/attendance.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/slurm/renewal.hpp"
#include "cli/slurm/supply.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kExitPatience = 10;  // For nodes to exit by themselves once the job has ended.

bool is_waiting_core(const Request& request) {
  return request.is_core && request.is_pending && request.need != Request::Need::kReplacement;
}

bool is_awaited(const Request& request, const std::vector<Request>& requests) {
  return std::ranges::any_of(requests, [&](const Request& next) { return next.awaits(request); });
}

/// The next core waits for all of this one, also for what is being requeued, and may then be held.
void cancel_leftovers(const Job& job) {
  const std::vector<Request> all = list_all_requests(job);
  std::vector<Request> leftovers;
  for (const Request& request : all) {
    const bool may_return = request.is_pending || request.life == Request::Life::kEnding;
    if (may_return && is_awaited(request, all)) leftovers.push_back(request);
  }
  cancel_all(leftovers);
}

/// Returns whether there is a next core.
bool provide_next_core(const Job& job, const wire::JobStatus& last, bool is_renewal) {
  Submission submission = read_submission(job);
  const bool has_got_further = last.checkpoint_step() > submission.resumed_from;
  // A renewal was judged when it began.
  if (!is_renewal && !has_got_further && !is_getting_anywhere(submission)) {
    print_line("warning: core after core has got the job no further, so no other is asked for");
    return false;
  }
  insist(kPatienceWithSlurm, [&] { ask_for_next_core(job, submission); });
  if (has_got_further) {
    submission.renewals_in_vain = submission.renewals_forgiven = 0;
    submission.resumed_from = last.checkpoint_step();
    or_warn([&] { write_submission(job, submission); });
  }
  return is_wanted(job);
}

}  // namespace

void ask_for_next_core(const Job& job, Submission& submission) {
  std::vector<Request> requests = other_requests(job);
  if (std::ranges::any_of(requests, is_waiting_core) || !is_wanted(job)) return;
  requests.push_back({.id = allocation_id()});  // Which is not listed once Slurm is ending it.
  const std::string id = request_core(job, submission, submission.core, requests);
  ++submission.renewals_in_vain;  // Until the checkpoint shows otherwise.
  or_warn([&] { write_submission(job, submission); });
  print_line("it goes on as Slurm job " + id);
}

bool make_way_for_next_core(const std::vector<Request>& requests) {
  const auto own = std::ranges::find(requests, allocation_id(), &Request::allocation);
  if (own == requests.end() || !is_awaited(*own, requests)) return false;
  print_line(fmt::format("Slurm's job {} is of an earlier core, and makes way", own->id));
  cancel_all({*own});
  return true;
}

void give_core_back(const Job& job, const std::vector<Request>& requests, const std::string& logs) {
  print_line(fmt::format(
      "warning: no node has been able to start the job in {:.0f} s, so its machines are given "
      "back; see {}, and then resume it with {}",
      kJoinPatience, (job.path / kLogFolder / logs).string(), job.resume_command()));
  cancel_all(requests);
  mark_unwanted(job);
}

void clear_up(const Job& job, const wire::JobStatus& last) {
  const bool is_renewal = !is_gate_open(job);
  // What waits while the gate is open was to join the job that has just ended.
  if (!is_renewal) or_warn([&] { cancel_pending(other_requests(job)); });
  close_gate(job);
  print_line(job.explain_end(last));
  const bool goes_on =
      is_wanted(job) && can_go_on(last, is_renewal) && provide_next_core(job, last, is_renewal);
  const bool may_be_requeued = is_wish_set_aside(job) && can_go_on(last, true);
  insist(kExitPatience, [&] {
    std::vector<Request> requests = other_requests(job);
    if (goes_on || may_be_requeued) std::erase_if(requests, is_waiting_core);
    cancel_pending(requests);
    const auto has_finished_job = [&](const Request& request) {
      return last.state() == wire::FINISHED &&
             last.coordinator().ends_with("-" + request.allocation);
    };
    if (job.after_run().is_owed()) std::erase_if(requests, has_finished_job);
    dismiss(job, requests, kExitPatience);
    if (goes_on) cancel_leftovers(job);
    if (!goes_on) dismiss_sentry(job);
  });
}

}  // namespace bellows::cli::slurm
