#include "protocol/coordinator/summary.hpp"

#include <algorithm>

#include "protocol/coordinator/release/outlook.hpp"

namespace bellows::protocol {

std::function<wire::JobSummary()> prepare_summary(const CoordinatorState& state,
                                                  const Survey& survey) {
  const wire::Record& record = state.context.record();
  wire::JobSummary summary;
  summary.set_state(record.state());
  summary.set_term(record.term());
  const wire::Order& order = state.order();
  summary.set_step(order.has_cursor() ? order.cursor().step() : order.saved_step());
  summary.set_nodes(record.members_size());
  summary.set_extras(std::ranges::count_if(
      record.members(), [](const wire::Member& member) { return member.info().preemptible(); }));
  summary.set_leaving(std::ranges::count_if(record.members(), &wire::Member::has_deadline));
  *summary.mutable_speeds() = state.speeds.describe();
  if (record.state() != wire::RUNNING) return [summary] { return summary; };
  return [summary, outlook = Outlook(state, survey)] {
    wire::JobSummary whole = summary;
    *whole.mutable_returnable() = outlook.returnable();
    return whole;
  };
}

}  // namespace bellows::protocol
