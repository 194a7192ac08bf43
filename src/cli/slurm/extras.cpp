#include "cli/slurm/extras.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/queue.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kUsualGap = 60;
/// For a node's Slurm job to end after the node has left, and for the job that it made way for to
/// start.
constexpr Seconds kSettling = 8;
constexpr Seconds kDismissGap = 1;

std::vector<Request> list_extras(const Job& job) {
  std::vector<Request> requests = list_requests(job);
  std::erase_if(requests, [](const Request& request) { return request.is_core; });
  return requests;
}

bool is_under_preemption(const std::vector<Request>& extras) {
  return std::ranges::any_of(extras, &Request::is_preempted);
}

void warn(const Error& error) {
  print_line(fmt::format("warning: {}", error.what()));
}

}  // namespace

void make_way(const Job& job) try {
  const std::vector<Request> extras = list_extras(job);
  if (is_under_preemption(extras)) cancel_pending(extras);
} catch (const Error& error) {
  warn(error);
}

void Extras::node_left() {
  next_look_ = steady_seconds() + kSettling;
}

void Extras::top_up_if_due() try {
  if (steady_seconds() < next_look_ || submission_.extras == 0) return;
  next_look_ = steady_seconds() + kUsualGap;
  const std::vector<Request> extras = list_extras(job_);
  if (is_under_preemption(extras)) {
    next_look_ = steady_seconds() + kSettling;
    return;
  }
  const auto present = static_cast<std::uint32_t>(extras.size());
  if (present >= submission_.extras) return;
  request_extras(job_, submission_, submission_.extras - present);
  print_line("asked Slurm for " + counted(submission_.extras - present, "extra node"));
} catch (const Error& error) {
  warn(error);
}

void Extras::stop_asking() try { cancel_pending(list_extras(job_)); } catch (const Error& error) {
  warn(error);
}

void Extras::dismiss(Seconds patience) try {
  stop_asking();
  const Seconds deadline = steady_seconds() + patience;
  while (steady_seconds() < deadline && !list_extras(job_).empty()) sleep_for(kDismissGap);
  cancel_all(list_extras(job_));
} catch (const Error& error) {
  warn(error);
}

}  // namespace bellows::cli::slurm
