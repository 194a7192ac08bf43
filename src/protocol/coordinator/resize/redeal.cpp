#include "protocol/coordinator/resize/redeal.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/coordinator/state/backlogs.hpp"

namespace bellows::protocol {
namespace {

/// The seeds that a receiver will not have asked for when it hears of a redeal, if it asks for
/// `meanwhile` more by then, in the order in which it would. An owner computes on once a tile has
/// been seeded, so another receiver could check that tile only a superstep later.
std::vector<TileId> unasked(const wire::Record& record, NodeId node, const wire::Seeding& seeding,
                            double meanwhile) {
  std::map<NodeId, std::vector<TileId>> by_source;
  double count = 0;
  for_each_move(record.resizes(0), [&](TileId tile, NodeId to) {
    const NodeId source = owner_of(record.layout(), tile);
    if (to != node ||
        (!by_source.contains(source) && std::ranges::count(seeding.next_seeds(), tile) == 0))
      return;
    by_source[source].push_back(tile);
    ++count;
  });
  std::multimap<double, TileId> by_turn;
  for (const auto& [source, tiles] : by_source) {
    const auto size = static_cast<double>(tiles.size());
    for (auto nth = static_cast<std::size_t>(std::ceil(meanwhile * size / count));
         nth < tiles.size(); ++nth)
      by_turn.emplace(static_cast<double>(nth) / size, tiles[nth]);
  }
  std::vector<TileId> tiles;
  for (const auto& [turn, tile] : by_turn) tiles.push_back(tile);
  return tiles;
}

/// Moves tiles between a drain's receivers, on paper.
class Dealer {
 public:
  Dealer(const CoordinatorState& state, const Survey& survey, const Backlogs& backlogs)
      : state_(state),

        situation_(survey.situation()),
        link_bytes_per_s_(survey.link_bytes_per_s()),
        budget_s_(stall_budget(state.context.settings())) {
    const auto& record = view_.record();
    const wire::Resize& drain = record.resizes(0);
    const Seconds age_s = state.context.job_time() - drain.began_at();
    std::vector<Seconds> loads;
    for (const auto& [node, backlog] : backlogs) {
      const Seconds done_s = std::max(backlog.whole_s - backlog.left_s, budget_s_);
      Receiver& it = receivers_[node];
      it.left_s = backlog.left_s;
      it.link_slowdown = std::max(1.0, age_s / done_s);
      it.load_s = state.seeding_of(drain, node).settled_load_s();
      it.room_bytes = situation_.problem.nodes[situation_.index_of(node)].capacity_bytes;
      loads.push_back(it.load_s);
    }
    std::ranges::sort(loads);
    most_load_s_ = loads[3 * loads.size() / 4] + tuning::kMostAddedByRedeal * budget_s_;
    for (TileId tile = 0; tile < state.context.tile_count(); ++tile) note_tile(tile);
  }

  /// Those with more left give, until each would have its seeds about when the others have theirs.
  void relieve(Seconds most_usual_backlog_s) {
    std::vector<Receiver*> givers;
    for (auto& [node, it] : receivers_) {
      if (it.left_s <= most_usual_backlog_s) continue;
      make_giver(node);
      givers.push_back(&it);
    }
    const auto end_s = [](const Receiver* it) { return it->left_s * it->link_slowdown; };
    while (!givers.empty()) {
      const auto last = std::ranges::max_element(givers, {}, end_s);
      Receiver& giver = **last;
      if (!deal_last_of(giver, end_s(&giver) - budget_s_)) givers.erase(last);
    }
  }

  const std::map<TileId, NodeId>& dealt() const { return dealt_; }

 private:
  struct Receiver {
    std::vector<TileId> tiles;  ///< Those that it may yet give away.
    Seconds left_s = 0;
    double link_slowdown = 1;
    Seconds load_s = 0;  ///< A superstep of the target, by its own timing.
    double work = 0;
    std::uint64_t room_bytes = 0;
    bool gives = false;
  };

  void make_giver(NodeId node) {
    Receiver& it = receivers_.at(node);
    const auto& record = view_.record();
    const Seconds seed_s = crossing_s(0) * it.link_slowdown;
    it.tiles = unasked(record, node, state_.seeding_of(record.resizes(0), node),
                       tuning::kTimeToHearOfRedeal / seed_s);
    it.gives = true;
  }

  Seconds crossing_s(TileId tile) const {
    return static_cast<double>(situation_.problem.bytes[tile]) / link_bytes_per_s_;
  }

  /// Until the switch a node has both the tiles that it gives and those that it gets.
  void note_tile(TileId tile) {
    const NodeId future = owner_of(view_.record().target(), tile);
    for (const NodeId node : std::set{owner_of(view_.record().layout(), tile), future}) {
      const auto it = receivers_.find(node);
      if (it == receivers_.end()) continue;
      it->second.room_bytes -= std::min(it->second.room_bytes, situation_.problem.live_bytes[tile]);
      if (node == future) it->second.work += situation_.problem.work[tile];
    }
  }

  Seconds load_of(TileId tile, const Receiver& on) const {
    return on.work > 0 ? situation_.problem.work[tile] * on.load_s / on.work : 0;
  }

  bool can_take(NodeId node, TileId tile) const {
    const Receiver& it = receivers_.at(node);
    const auto& record = view_.record();
    const auto* keeper = view_.member(keeper_of(record.target(), tile));
    return !it.gives && keeper != nullptr && keeper->info().id() != node &&
           owner_of(record.layout(), tile) != node &&
           are_apart(view_.member(node)->info(), keeper->info(), apartness_of(record.target())) &&
           it.room_bytes >= situation_.problem.live_bytes[tile] &&
           it.load_s + load_of(tile, it) <= most_load_s_;
  }

  /// To the node that would have it soonest, if any would within so long. Returns false if the
  /// giver has none left to give.
  bool deal_last_of(Receiver& giver, Seconds within_s) {
    if (giver.tiles.empty()) return false;
    const TileId tile = giver.tiles.back();
    giver.tiles.pop_back();
    const auto& problem = situation_.problem;
    Receiver* taker = nullptr;
    for (auto& [node, it] : receivers_) {
      const bool is_sooner =
          taker != nullptr ? it.left_s < taker->left_s : it.left_s + crossing_s(tile) <= within_s;
      if (!is_sooner || !can_take(node, tile)) continue;
      taker = &it;
      dealt_[tile] = node;
    }
    if (taker == nullptr) return true;
    for (const auto& [it, sign] : {std::pair(&giver, -1), std::pair(taker, 1)}) {
      it->left_s += sign * crossing_s(tile);
      it->load_s += sign * load_of(tile, *it);
      it->work += sign * problem.work[tile];
    }
    taker->room_bytes -= problem.live_bytes[tile];
    return true;
  }

  const CoordinatorState& state_;
  const View& view_ = state_.context.view();
  const Situation situation_;
  const double link_bytes_per_s_;
  const Seconds budget_s_;
  Seconds most_load_s_ = 0;
  std::map<NodeId, Receiver> receivers_;
  std::map<TileId, NodeId> dealt_;
};

}  // namespace

std::map<TileId, NodeId> redeal(const CoordinatorState& state, const Survey& survey) {
  const auto& record = state.context.record();
  if (record.resizes_size() != 1 || !state.has_switched() || survey.censuses() == 0 ||
      !may_be_redealt(state, record.resizes(0)))
    return {};
  const wire::Resize& drain = record.resizes(0);
  const auto shares = bytes_to_fetch(state.context, drain);
  const double rate = survey.link_bytes_per_s();
  Backlogs backlogs;
  for (int i = 0; i < drain.nodes_size(); ++i) {
    const auto done = std::min(shares[i], state.seeding_of(drain, drain.nodes(i)).bytes_done());
    backlogs[drain.nodes(i)] = {static_cast<double>(shares[i]) / rate,
                                static_cast<double>(shares[i] - done) / rate};
  }
  const auto usual_s = most_usual_backlog(backlogs, stall_budget(state.context.settings()));
  if (!usual_s) return {};
  Dealer dealer(state, survey, backlogs);
  dealer.relieve(*usual_s);
  return dealer.dealt();
}

}  // namespace bellows::protocol
