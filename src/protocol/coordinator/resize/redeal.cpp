#include "protocol/coordinator/resize/redeal.hpp"

#include <algorithm>
#include <optional>

#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/coordinator/state/backlogs.hpp"

namespace bellows::protocol {
namespace {

/// A receiver asks each source for its tiles in rising order, and keeps all of them busy. One that
/// it has asked for after all only crosses twice.
std::vector<TileId> in_turn(const wire::Record& record, const wire::Resize& drain, NodeId node) {
  std::map<NodeId, std::vector<TileId>> by_source;
  for_each_move(drain, [&](TileId tile, NodeId to) {
    if (to == node) by_source[owner_of(record.layout(), tile)].push_back(tile);
  });
  std::multimap<double, TileId> by_turn;
  for (const auto& [source, tiles] : by_source) {
    for (std::size_t nth = 0; nth < tiles.size(); ++nth)
      by_turn.emplace((static_cast<double>(nth) + 0.5) / std::ssize(tiles), tiles[nth]);
  }
  std::vector<TileId> tiles;
  for (const auto& [turn, tile] : by_turn) tiles.push_back(tile);
  return tiles;
}

/// Deals tiles to the receivers that are not behind, as far as they have time and room.
class Dealer {
 public:
  Dealer(const CoordinatorState& state, const Survey& survey, const Backlogs& others)
      : view_(state.context.view()),
        situation_(survey.situation()),
        link_bytes_per_s_(survey.link_bytes_per_s()),
        most_added_s_(tuning::kMostAddedByRedeal * stall_budget(state.context.settings())) {
    for (const auto& [node, backlog] : others) {
      const auto& planned = situation_.problem.nodes[situation_.index_of(node)];
      takers_[node] = {backlog.left_s, planned.speed, planned.capacity_bytes};
    }
    const auto& record = view_.record();
    for (TileId tile = 0; tile < state.context.tile_count(); ++tile) {
      for (const NodeId node :
           std::set{owner_of(record.layout(), tile), owner_of(record.target(), tile)}) {
        if (!takers_.contains(node)) continue;
        auto& room = takers_.at(node).room_bytes;
        room -= std::min(room, situation_.problem.live_bytes[tile]);
      }
    }
  }

  Seconds crossing_s(TileId tile) const {
    return static_cast<double>(situation_.problem.bytes[tile]) / link_bytes_per_s_;
  }

  /// To the node that would have it soonest, if that is within so long.
  std::optional<NodeId> deal(TileId tile, Seconds within_s) {
    Takers::value_type* best = nullptr;
    for (auto& taker : takers_) {
      if ((best == nullptr || taker.second.left_s < best->second.left_s) && can_take(taker, tile))
        best = &taker;
    }
    if (best == nullptr || best->second.left_s + crossing_s(tile) > within_s) return std::nullopt;
    best->second.left_s += crossing_s(tile);
    best->second.added_s += situation_.problem.work[tile] / best->second.speed;
    best->second.room_bytes -= situation_.problem.live_bytes[tile];
    return best->first;
  }

 private:
  struct Taker {
    Seconds left_s = 0;
    double speed = 0;
    std::uint64_t room_bytes = 0;
    Seconds added_s = 0;  ///< To each of its supersteps.
  };
  using Takers = std::map<NodeId, Taker>;

  bool can_take(const Takers::value_type& entry, TileId tile) const {
    const auto& [node, taker] = entry;
    const auto& record = view_.record();
    const auto* keeper = view_.member(keeper_of(record.target(), tile));
    return keeper != nullptr && keeper->info().id() != node &&
           owner_of(record.layout(), tile) != node &&
           are_apart(view_.member(node)->info(), keeper->info(), apartness_of(record.target())) &&
           taker.room_bytes >= situation_.problem.live_bytes[tile] &&
           taker.added_s + situation_.problem.work[tile] / taker.speed <= most_added_s_;
  }

  const View& view_;
  const Situation situation_;
  const double link_bytes_per_s_;
  const Seconds most_added_s_;
  Takers takers_;
};

}  // namespace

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
  const Seconds budget_s = stall_budget(state.context.settings());
  Backlogs behind;
  for (const NodeId node : far_behind(backlogs, budget_s)) behind.insert(backlogs.extract(node));
  if (behind.empty()) return {};

  struct Giver {
    std::vector<TileId> tiles;
    Seconds left_s = 0;
    double slowdown = 1;
  };
  const Seconds age_s = state.context.job_time() - drain.began_at();
  std::vector<Giver> givers;
  for (const auto& [node, backlog] : behind) {
    auto tiles = in_turn(record, drain, node);
    const auto fetched = (1 - backlog.left_s / backlog.whole_s) * std::ssize(tiles);
    tiles.erase(tiles.begin(), tiles.begin() + static_cast<std::ptrdiff_t>(fetched) + 1);
    const Seconds done_s = std::max(backlog.whole_s - backlog.left_s, budget_s);
    givers.push_back({std::move(tiles), backlog.left_s, std::max(1.0, age_s / done_s)});
  }
  Dealer dealer(state, survey, backlogs);
  std::map<TileId, NodeId> receivers;
  while (!givers.empty()) {
    const auto end_s = [](const Giver& giver) { return giver.left_s * giver.slowdown; };
    const auto last = std::ranges::max_element(givers, {}, end_s);
    // It has asked for a stall budget's worth already.
    if (last->tiles.empty() || end_s(*last) <= budget_s) {
      givers.erase(last);
      continue;
    }
    const TileId tile = last->tiles.back();
    last->tiles.pop_back();
    if (const auto taker = dealer.deal(tile, end_s(*last) - budget_s)) {
      receivers[tile] = *taker;
      last->left_s -= dealer.crossing_s(tile);
    }
  }
  return receivers;
}

}  // namespace bellows::protocol
