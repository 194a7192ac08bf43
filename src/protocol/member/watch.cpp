#include "protocol/member/watch.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

void Watch::view_changed() {
  const View& view = context_.view();
  auto neighbours = view.children(context_.self());
  if (const NodeId parent = view.parent(context_.self())) neighbours.push_back(parent);
  const auto before = std::exchange(neighbours_since_, {});
  for (const NodeId node : neighbours) {
    neighbours_since_[node] = before.contains(node) ? before.at(node) : context_.now();
  }
}

void Watch::found_gone(NodeId node) {
  if (context_.has_view()) gone_since_.try_emplace(node, context_.now());
}

bool Watch::misses_coordinator() const {
  const NodeId coordinator = context_.record().coordinator();
  const auto since = neighbours_since_.find(coordinator);
  const Seconds heard = contacts_.heard_at(coordinator);
  return since != neighbours_since_.end() && heard >= since->second && contacts_.is_overdue(heard);
}

bool Watch::misses_parent() const {
  const auto since = neighbours_since_.find(context_.view().parent(context_.self()));
  return since != neighbours_since_.end() &&
         contacts_.is_overdue(std::max(since->second, contacts_.heard_at(since->first)));
}

Watch::Suspects Watch::find_suspects() {
  Suspects suspects;
  for (const auto& [node, since] : neighbours_since_) {
    const Seconds heard = std::max({since, contacts_.heard_at(node), contacts_.running_since()});
    if (context_.due(heard + context_.failure_timeout())) suspects[node] = wire::Suspicion::QUIET;
  }
  std::erase_if(gone_since_, [&](const auto& entry) {
    return context_.view().member(entry.first) == nullptr || !contacts_.is_gone(entry.first);
  });
  for (const auto& [node, since] : gone_since_) {
    // A leaver has most likely been released, and hundreds who have yet to hear so would all dial
    // the coordinator. If it has died, its neighbours in the tree say so.
    const bool can_wait =
        context_.view().member(node)->has_deadline() && !neighbours_since_.contains(node);
    if (!can_wait || context_.due(since + 2 * context_.heartbeat_interval()))
      suspects[node] = wire::Suspicion::GONE;
  }
  for (const NodeId node : context_.post().out_of_reach()) {
    if (context_.view().member(node) != nullptr) suspects[node] = wire::Suspicion::UNREACHABLE;
  }
  return suspects;
}

void Watch::advance() {
  const auto before = std::exchange(suspects_, find_suspects());
  if (suspects_.empty()) return;
  const bool repeats = context_.every(tuning::kProbeInterval, next_accusation_);
  for (const auto& [node, sign] : suspects_) {
    if (!repeats && before.contains(node) && before.at(node) == sign) continue;
    wire::Suspicion suspicion;
    suspicion.set_node(node);
    suspicion.set_sign(sign);
    if (const auto gets = context_.post().gets_chunks_besides(node))
      suspicion.set_gets_other_chunks(*gets);
    accuse_(suspicion);
  }
}

}  // namespace bellows::protocol
