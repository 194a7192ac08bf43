#include "cli/slurm/wants.hpp"

#include <algorithm>
#include <cstdlib>
#include <tuple>

namespace bellows::cli::slurm {
namespace {

std::uint32_t below(const Ceiling& ceiling, std::uint32_t extras, Seconds now) {
  return now < ceiling.until ? std::min(extras, ceiling.extras) : extras;
}

}  // namespace

void heed_limits(Submission& submission, const Limits& limits) {
  const Limits heeded = std::exchange(submission.heeded, limits);
  const auto is_new = [&](Limit Limits::* which) {
    return (limits.*which).is_set() && limits.*which != heeded.*which;
  };
  if (is_new(&Limits::core)) {
    submission.core = limits.core.value;
    submission.core_taken = 0;
  }
  if (is_new(&Limits::extras)) {
    submission.extras = limits.extras.value;
    submission.after_taking = submission.after_vain_grow = {};
  }
  if (is_new(&Limits::keeps_extras)) {
    submission.keeps_extras = limits.keeps_extras.value != 0;
    submission.after_vain_grow = {};
  }
}

void keep_within_limits(Submission& submission, const Limits& limits, bool names_extras) {
  submission.heeded = limits;
  if (limits.core.is_set()) submission.core = std::min(submission.core, limits.core.value);
  if (limits.extras.is_set() && (!names_extras || submission.extras > limits.extras.value))
    submission.extras = limits.extras.value;
  submission.keeps_extras |= limits.keeps_extras.value != 0;
}

void note_taken(Submission& submission, const std::vector<std::string>& nodes,
                const std::vector<Request>& requests, Seconds now) {
  if (now >= submission.taken_until) {
    submission.taken.clear();
    submission.core_taken = 0;
  }
  bool is_news = false;
  for (const std::string& node : nodes) {
    // An allocation of several machines can give none back, so its node is started again.
    const auto request = std::ranges::find(requests, node, &Request::node);
    if (request == requests.end() || request->machines > 1) continue;
    if (!submission.taken.insert(node).second) continue;
    submission.core_taken += request->is_core ? 1 : 0;
    is_news = true;
  }
  if (!is_news) return;
  // An extra that waits would be given the very machine that has been taken.
  const auto staying = std::ranges::count_if(requests, [&](const Request& request) {
    return !request.is_core && request.life == Request::Life::kAlive && !request.is_pending &&
           !request.is_preempted && !submission.taken.contains(request.node);
  });
  submission.taken_until = now + kRestAfterTaking;
  submission.after_taking = {below(submission.after_taking, staying, now), submission.taken_until};
}

bool note_speeds(Submission& submission, const wire::JobSummary& summary, Seconds now) {
  if (submission.keeps_extras || summary.extras() == 0 || !summary.speeds().has_vain_grow())
    return false;
  const std::uint32_t enough =
      std::max(summary.speeds().vain_grow().before().nodes(), summary.returnable().fewest());
  const std::uint32_t others = summary.nodes() - std::min(summary.nodes(), summary.extras());
  const std::uint32_t useful = enough - std::min(enough, others);
  if (useful >= below(submission.after_vain_grow, summary.extras(), now)) return false;
  submission.after_vain_grow = {useful, now + kRestAfterVainGrow};
  return true;
}

std::uint32_t wanted_core(const Submission& submission, Seconds now) {
  const std::uint32_t taken = now < submission.taken_until ? submission.core_taken : 0;
  return submission.core - std::min(submission.core, taken);
}

std::uint32_t wanted_extras(const Submission& submission, Seconds now) {
  return below(submission.after_taking, below(submission.after_vain_grow, submission.extras, now),
               now);
}

std::vector<Request> surplus_of(std::vector<Request> requests, bool of_core, std::uint32_t wanted,
                                const wire::JobStatus& status, const std::string& own) {
  std::erase_if(requests, [&](const Request& request) { return request.is_core != of_core; });
  if (std::ranges::any_of(requests, [](const Request& one) { return one.machines > 1; })) return {};
  std::set<std::string> staying;
  for (const wire::NodeStatus& node : status.nodes()) {
    if (!node.has_deadline()) staying.insert(node.info().name());
  }
  std::ranges::stable_sort(requests, {}, [&](const Request& request) {
    return std::tuple(!request.is_pending, !request.is_preempted, staying.contains(request.node),
                      request.node == status.coordinator(), request.allocation == own,
                      -std::strtoll(request.allocation.c_str(), nullptr, 10));
  });
  requests.resize(requests.size() - std::min<std::size_t>(requests.size(), wanted));
  return requests;
}

}  // namespace bellows::cli::slurm
