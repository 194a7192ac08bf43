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

std::vector<std::uint64_t> bytes_to_fetch(const Context& context, const wire::Resize& resize) {
  std::vector<std::uint64_t> bytes(resize.nodes_size());
  for (int i = 0; i < resize.tiles_size(); ++i)
    bytes[resize.to(i)] += context.engine().whole_bytes(resize.tiles(i));
  return bytes;
}

/// Newcomers have yet to prove themselves, and one that lags is set aside.
bool may_be_redealt(const CoordinatorState& state, const wire::Resize& drain) {
  const auto& view = state.context.view();
  const auto stays = [&](NodeId node) {
    return view.is_working(node) && !view.member(node)->has_deadline();
  };
  return drain.drain() && drain.former_target() == 0 && drain.step_s() > 0 &&
         drain.nodes_size() >= tuning::kLeastToRedealAmong &&
         std::ranges::all_of(drain.nodes(), stays) && is_deep_drain(view, view.record().layout());
}

}  // namespace bellows::protocol
