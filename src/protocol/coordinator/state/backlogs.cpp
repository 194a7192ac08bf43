#include "protocol/coordinator/state/backlogs.hpp"

#include <algorithm>
#include <vector>

#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

std::set<NodeId> far_behind(const Backlogs& backlogs, Seconds stall_budget_s) {
  std::vector<Seconds> finishing;
  for (const auto& [node, backlog] : backlogs) {
    if (backlog.left_s <= tuning::kAllButFetched * backlog.whole_s)
      finishing.push_back(backlog.left_s);
  }
  if (2 * finishing.size() <= backlogs.size()) return {};
  const Seconds usual_s = std::ranges::max(finishing) + tuning::kFarBehind * stall_budget_s;
  std::set<NodeId> behind;
  for (const auto& [node, backlog] : backlogs) {
    if (backlog.left_s > usual_s) behind.insert(node);
  }
  return behind;
}

}  // namespace bellows::protocol
