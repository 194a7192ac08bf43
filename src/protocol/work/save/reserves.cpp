#include "protocol/work/save/reserves.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>

namespace bellows::protocol {
namespace {

/// Deals reserves to the leavers whose links are idle.
class Dealer {
 public:
  Dealer(const View& view, const wire::Layout& source, const wire::Layout& target)
      : least_(apartness_of(source)), crosses_racks_(source.separation() == wire::RACKS_APART) {
    least_.outlives_preemption = false;  // Leavers are the preemptible ones, as a rule.
    const std::set<NodeId> staying(target.nodes().begin(), target.nodes().end());
    std::set<std::string> busy_hosts;
    for (const NodeId node : staying) {
      // Where all nodes share a host, its link is no limit.
      if (view.member(node) != nullptr && source.separation() >= wire::SAME_RACK)
        busy_hosts.insert(view.member(node)->info().host());
    }
    for (const NodeId node : source.nodes()) {
      const auto* member = view.member(node);
      if (member != nullptr && !staying.contains(node) &&
          !busy_hosts.contains(member->info().host()))
        ring_for(member->info()).idle.push_back(&member->info());
    }
  }

  /// An idle leaver's tiles go half way round, and any other node's to each in turn.
  NodeId next_holder(const wire::NodeInfo& owner) {
    auto& [idle, dealt] = ring_for(owner);
    const std::size_t place =
        std::ranges::find(idle, owner.id(), &wire::NodeInfo::id) - idle.begin();
    const std::size_t first = place < idle.size() ? place + idle.size() / 2 : dealt++;
    for (std::size_t nth = 0; nth < idle.size(); ++nth) {
      const wire::NodeInfo& holder = *idle[(first + nth) % idle.size()];
      if (holder.id() != owner.id() && are_apart(owner, holder, least_)) return holder.id();
    }
    return 0;
  }

 private:
  struct Ring {
    std::vector<const wire::NodeInfo*> idle;  ///< In the layout's order.
    std::size_t dealt = 0;
  };

  Ring& ring_for(const wire::NodeInfo& node) { return rings_[crosses_racks_ ? "" : node.rack()]; }

  plan::Apartness least_;
  bool crosses_racks_;
  std::map<std::string, Ring> rings_;
};

}  // namespace

/// The tiles of a node that stays have a holder for each keeper, who will fetch them from there.
std::vector<NodeId> holders_of_reserves(const View& view, const wire::Layout& source,
                                        const wire::Layout& target) {
  Dealer dealer(view, source, target);
  std::map<std::pair<NodeId, NodeId>, NodeId> by_owner_and_keeper;
  std::vector<NodeId> holders;
  for (int tile = 0; tile < source.owners_size(); ++tile) {
    const auto* owner = view.member(owner_of(source, tile));
    const auto [holder, is_new] =
        by_owner_and_keeper.try_emplace({owner_of(source, tile), keeper_of(target, tile)}, 0);
    if (is_new && owner != nullptr) holder->second = dealer.next_holder(owner->info());
    holders.push_back(holder->second);
  }
  return holders;
}

}  // namespace bellows::protocol
