#include "cli/slurm/supply.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/wants.hpp"

namespace bellows::cli::slurm {

std::uint32_t running_core(const std::vector<Request>& requests) {
  std::uint32_t machines = 0;
  for (const Request& request : requests) {
    if (request.is_core && !request.is_pending) machines += request.machines;
  }
  return machines;
}

void top_up_core(const Job& job, const Submission& submission,
                 const std::vector<Request>& requests) {
  std::uint32_t present = 0;
  for (const Request& request : requests) present += request.is_core ? request.machines : 0;
  // A core that is still gathering needs all its machines.
  const std::uint32_t wanted =
      is_gate_open(job) ? wanted_core(submission, unix_seconds()) : submission.core;
  if (present >= wanted) return;
  const std::uint32_t missing = wanted - present;
  request_core(job, submission, missing, {});
  print_line(fmt::format("asked Slurm for {} for the core", counted(missing, "node")));
}

bool is_under_preemption(const std::vector<Request>& requests) {
  return std::ranges::any_of(
      requests, [](const Request& request) { return !request.is_core && request.is_preempted; });
}

void top_up_extras(const Job& job, const Submission& submission,
                   const std::vector<Request>& requests) {
  const auto present =
      static_cast<std::uint32_t>(std::ranges::count(requests, false, &Request::is_core));
  const std::uint32_t wanted = wanted_extras(submission, unix_seconds());
  if (present >= wanted || is_under_preemption(requests)) return;
  request_extras(job, submission, wanted - present);
  print_line("asked Slurm for " + counted(wanted - present, "extra node"));
}

bool shed_surplus(const Submission& submission, const std::vector<Request>& requests,
                  const std::function<std::optional<wire::JobStatus>()>& glance) {
  const auto surplus_by = [&](const wire::JobStatus& status) {
    const std::uint32_t extras = wanted_extras(submission, unix_seconds());
    std::vector<Request> surplus = surplus_of(requests, false, extras, status, allocation_id());
    // Otherwise a larger core is one that has been sent relief or a replacement.
    if (!submission.heeded.core.is_set() || status.state() != wire::RUNNING) return surplus;
    for (Request& request : surplus_of(requests, true, submission.core, status, allocation_id()))
      surplus.push_back(std::move(request));
    return surplus;
  };
  wire::JobStatus unseen;
  unseen.set_state(wire::RUNNING);
  if (surplus_by(unseen).empty()) return false;
  const auto status = glance();
  std::vector<Request> surplus = surplus_by(status.value_or(wire::JobStatus()));
  cancel_pending(surplus);
  // A job that is recovering may need every copy that its nodes have.
  std::erase_if(surplus, [](const Request& request) { return request.is_pending; });
  if (status && status->state() == wire::RUNNING) signal_nodes(surplus);
  return true;
}

void pass_on_preemptions(std::vector<Request> requests) {
  std::erase_if(requests, [](const Request& one) { return one.is_pending || !one.is_preempted; });
  signal_nodes(requests);
}

void make_way(const Job& job) {
  std::vector<Request> extras = list_requests(job);
  std::erase_if(extras, [](const Request& request) { return request.is_core; });
  if (is_under_preemption(extras)) cancel_pending(extras);
}

void dismiss(const Job& job, std::vector<Request> requests, Seconds patience) {
  constexpr Seconds kLookGap = 1;
  const Seconds deadline = steady_seconds() + patience;
  while (!requests.empty() && steady_seconds() < deadline) {
    sleep_for(kLookGap);
    const std::vector<Request> left = list_requests(job);
    std::erase_if(requests, [&](const Request& request) {
      return std::ranges::count(left, request.id, &Request::id) == 0;
    });
  }
  cancel_all(requests);
}

}  // namespace bellows::cli::slurm
