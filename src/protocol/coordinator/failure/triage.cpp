#include "protocol/coordinator/failure/triage.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/coordinator/office/retirement.hpp"

namespace bellows::protocol {
namespace {

/// For the others to try once more, and to say so if they fail too.
constexpr Seconds kSecondOpinion = 3;

}  // namespace

void Triage::review() {
  const auto& record = office_.draft();
  std::vector<NodeId> failing;
  for (const auto& member : record.members()) {
    const NodeId node = member.info().id();
    if (!office_.report_of(node).keeps_failing().empty()) failing.push_back(node);
  }
  std::ranges::sort(failing);
  // Reports come one by one, both when a fault of the site begins and when it ends.
  if (std::exchange(failing_, failing) != failing) failing_since_ = office_.context.now();
  if (failing.empty()) return void(has_warned_ = false);
  if (!office_.context.due(failing_since_ + kSecondOpinion)) return;

  const auto witnesses = std::ranges::count_if(record.members(), [&](const wire::Member& member) {
    return member.working() && !member.has_deadline() &&
           office_.report_of(member.info().id()).keeps_failing().empty();
  });
  const bool are_few = std::ssize(failing) <= witnesses && survey_.has_room_for_saves();
  // No tile moves in a job that is ending. It goes back to its last save instead.
  const bool can_drain = !office_.order().cursor().finished() && !record.suspending();
  for (const NodeId node : failing) {
    const auto& report = office_.report_of(node);
    const auto& evidence = report.keeps_failing();
    const auto how =
        can_drain && !report.cannot_be_drained() ? wire::Retirement::DRAIN : wire::Retirement::LOSE;
    const bool is_sick = are_few || retirement_of(record, node) != nullptr;
    if (is_sick && retire(office_, node, evidence, how)) continue;
    if (std::exchange(has_warned_, true)) continue;
    office_.chronicle.warn(fmt::format(
        "node {} is not retired, as the job cannot spare it or other nodes fail too, but {}",
        find_member(record, node)->info().name(), evidence));
  }
}

}  // namespace bellows::protocol
