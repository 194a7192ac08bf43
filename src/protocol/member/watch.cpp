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

  // A new era needs nothing that was lost in the last one, but the dead stay dead.
  const bool new_era = std::exchange(era_, view.record().era()) != view.record().era();
  std::erase_if(suspects_, [&](const auto& entry) {
    const auto& [node, suspect] = entry;
    if (view.member(node) == nullptr) return true;
    if (suspect.sign == wire::Suspicion::QUIET) return !neighbours_since_.contains(node);
    return new_era && !contacts_.is_gone(node);
  });
}

void Watch::link_failed(NodeId node, wire::Suspicion::Sign sign) {
  if (!context_.has_view() || context_.view().member(node) == nullptr) return;
  auto& suspect = suspects_[node];
  if (sign > suspect.sign) suspect = {sign, context_.now()};
}

void Watch::advance() {
  for (const auto& [node, since] : neighbours_since_) {
    const Seconds heard = std::max({since, contacts_.heard_at(node), contacts_.running_since()});
    const auto suspect = suspects_.find(node);
    if (context_.due(heard + context_.failure_timeout())) {
      suspects_.try_emplace(node);
    } else if (suspect != suspects_.end() && suspect->second.sign == wire::Suspicion::QUIET) {
      suspects_.erase(suspect);
    }
  }
  for (auto& [node, suspect] : suspects_) {
    // A link that works again has only lost messages, and neither end need go.
    const bool timed_out = suspect.sign == wire::Suspicion::UNREACHABLE;
    if (timed_out && contacts_.answered_at(node) > suspect.since)
      suspect = {wire::Suspicion::RESET};
    if (!context_.due(suspect.next_accusation)) continue;
    // The coordinator gives a link only so long to show that it works again.
    const bool is_urgent = suspect.sign == wire::Suspicion::UNREACHABLE;
    if (is_urgent) contacts_.ping(peer_of(*context_.view().member(node)));
    suspect.next_accusation =
        context_.after(is_urgent ? kProbePatience / 3 : context_.heartbeat_interval());
    wire::Suspicion suspicion;
    suspicion.set_node(node);
    suspicion.set_sign(suspect.sign);
    suspicion.set_era(era_);
    accuse_(suspicion);
  }
}

}  // namespace bellows::protocol
