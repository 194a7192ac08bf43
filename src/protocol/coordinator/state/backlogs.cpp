#include "protocol/coordinator/state/backlogs.hpp"

#include <algorithm>
#include <vector>

#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

std::optional<Seconds> most_usual_backlog(const Backlogs& backlogs, Seconds stall_budget_s) {
  std::vector<Seconds> finishing;
  for (const auto& [node, backlog] : backlogs) {
    if (backlog.left_s <= tuning::kAllButFetched * backlog.whole_s)
      finishing.push_back(backlog.left_s);
  }
  if (2 * finishing.size() <= backlogs.size()) return std::nullopt;
  return std::ranges::max(finishing) + tuning::kFarBehind * stall_budget_s;
}

}  // namespace bellows::protocol
