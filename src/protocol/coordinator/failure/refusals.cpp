#include "protocol/coordinator/failure/refusals.hpp"

#include <algorithm>

namespace bellows::protocol {

bool Refusals::review(const std::set<NodeId>& refusing) {
  auto& context = state_.context;
  if (refusing.empty()) {
    since_ = kNever;
    return false;
  }
  for (const NodeId node : refusing) since_ = std::min(since_, contacts_.refusing_since(node));
  // Three heartbeats are missed, a fourth may pass before that is noticed, and then it is written.
  const Seconds lit_by = std::max(since_, contacts_.running_since()) +
                         4 * context.heartbeat_interval() + 1.5 * tuning::kBeaconInterval;
  if (!context.due(lit_by)) return false;
  beacon_watch_.watch();
  context.after(tuning::kProbeInterval);
  const auto is_unheard = [&](NodeId node) {
    return node != context.self() && state_.member(node) != nullptr &&
           !contacts_.has_answered(node, since_);
  };
  const auto lit = beacon_watch_.lit_since(lit_by);
  return lit && std::ranges::none_of(*lit, is_unheard) && !state_.record_writer.is_ledger_away();
}

}  // namespace bellows::protocol
