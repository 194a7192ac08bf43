#include "cli/slurm/extras.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "cli/process.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/text.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kUsualGap = 60;
constexpr Seconds kEagerGap = 3;
constexpr Seconds kEagerFor = 10;  // A node's Slurm job ends a moment after the node has left.
constexpr Seconds kDismissGap = 1;

std::vector<Request> list_extras(const Job& job) {
  std::vector<Request> requests = list_requests(job);
  std::erase_if(requests, [](const Request& request) { return request.is_core; });
  return requests;
}

void warn(const Error& error) {
  print_line(fmt::format("warning: {}", error.what()));
}

}  // namespace

void Extras::node_left() {
  eager_until_ = steady_seconds() + kEagerFor;
  next_look_ = std::min(next_look_, steady_seconds() + kEagerGap);
}

void Extras::top_up_if_due() try {
  const Seconds now = steady_seconds();
  if (now < next_look_ || submission_.extras == 0) return;
  next_look_ = now + (now < eager_until_ ? kEagerGap : kUsualGap);
  const auto present = static_cast<std::uint32_t>(list_extras(job_).size());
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
