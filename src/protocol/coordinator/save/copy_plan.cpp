#include "protocol/coordinator/save/copy_plan.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/save/tuning.hpp"

namespace bellows::protocol {

CopyPlan::CopyPlan(const CoordinatorState& state, double link_bytes_per_s)
    : state_(state), link_bytes_per_s_(link_bytes_per_s) {
  for (const auto& member : view_.record().members()) {
    if (member.working() && !member.has_deadline()) staying_.push_back(member.info().id());
  }
  for (const auto& resize : view_.record().resizes()) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      if (!state.seeding_of(resize, to).seeded())
        to_fetch_bytes_[to] += static_cast<double>(state.context.engine().whole_bytes(tile));
    });
  }
  const auto saving = state.context.layout(state.order().next().layout());
  for (TileId tile = 0; saving && tile < state.context.tile_count(); ++tile) {
    if (!state.catalog.holds(keeper_of(*saving, tile), cut_of(state.order().next()), tile))
      to_fetch_bytes_[keeper_of(*saving, tile)] +=
          static_cast<double>(state.context.engine().whole_bytes(tile));
  }
}

/// A newcomer's copies count from its drain's commit.
bool CopyPlan::stays(NodeId node) const {
  const auto* member = view_.member(node);
  return member != nullptr && !is_draining(*member) &&
         (member->working() || receives_in_drain(view_.record(), node));
}

bool CopyPlan::is_apart_from_any(NodeId node, const std::vector<NodeId>& others) const {
  return std::ranges::any_of(others, [&](NodeId other) {
    return other != node &&
           are_apart(view_.member(node)->info(), view_.member(other)->info(), apartness_);
  });
}

bool CopyPlan::has_pair(const std::vector<NodeId>& nodes) const {
  return std::ranges::any_of(nodes, [&](NodeId node) { return is_apart_from_any(node, nodes); });
}

/// `nodes` are those that have said that they hold it.
CopyPlan::Holders CopyPlan::holders_of(TileId tile, const wire::Goal& goal,
                                       const wire::Layout& layout,
                                       std::vector<NodeId> nodes) const {
  const bool is_only_on_leaver =
      goal.is_open() && !stays(owner_of(layout, tile)) &&
      std::ranges::none_of(nodes, [&](NodeId node) { return stays(node); });
  std::ranges::stable_partition(nodes, [&](NodeId node) { return stays(node); });
  const NodeId keeper = keeper_of(layout, tile);
  const bool is_keeper_slow = slow_keepers_.contains(keeper);
  // Leavers with no tiles have idle links, and one keeper's copies are of few owners.
  if (is_keeper_slow) std::ranges::reverse(nodes);
  for (const NodeId node : {owner_of(layout, tile), keeper}) {
    if (goal.is_open() && std::ranges::count(nodes, node) == 0 &&
        !(node == keeper && is_keeper_slow))
      nodes.push_back(node);
  }
  Holders holders{.is_only_on_leaver = is_only_on_leaver};
  for (const NodeId node : nodes) {
    const auto* member = view_.member(node);
    if (member == nullptr) continue;
    holders.sources.push_back(node);
    if (stays(node)) holders.staying.push_back(node);
    if (is_draining(*member)) holders.due = std::min(holders.due, member->deadline());
  }
  return holders;
}

/// A keeper that lacks a tile of an open cut must be told where that is, once its owner has gone.
std::optional<CopyPlan::Route> CopyPlan::route_to_keeper(TileId tile, const wire::Goal& goal,
                                                         const wire::Layout& layout,
                                                         std::vector<NodeId> holders) const {
  const NodeId keeper = keeper_of(layout, tile);
  if (!goal.is_open() || view_.is_working(owner_of(layout, tile)) || !view_.is_working(keeper) ||
      std::ranges::count(holders, keeper) > 0)
    return std::nullopt;
  std::erase_if(holders, [&](NodeId node) { return !view_.is_working(node); });
  if (holders.empty()) return std::nullopt;
  return Route{goal.cut(), kNever, keeper, std::move(holders)};
}

bool CopyPlan::is_in_record(const Route& route, TileId tile) const {
  const auto& [cut, due, to, from] = route;
  return std::ranges::any_of(
      view_.record().copy_moves(), [&, cut = cut, to = to, &from = from](const auto& move) {
        return move.cut() == cut && move.to() == to && std::ranges::equal(move.from(), from) &&
               std::ranges::count(move.tiles(), tile) > 0;
      });
}

bool CopyPlan::add(const wire::Goal& goal, const std::set<NodeId>& slow_keepers) {
  slow_keepers_ = slow_keepers;
  const Cut cut = cut_of(goal);
  const auto layout = state_.context.layout(goal.layout());
  apartness_ = apartness_of(*layout);
  const auto& engine = state_.context.engine();
  std::multimap<TileId, const wire::CopyMove*> under_way;
  for (const auto& move : view_.record().copy_moves()) {
    const auto is_member = [&](NodeId node) { return view_.member(node) != nullptr; };
    if (move.cut() != cut.id || move.due() == kNever || !stays(move.to()) ||
        std::ranges::none_of(move.from(), is_member))
      continue;
    for (const TileId tile : move.tiles()) {
      if (state_.catalog.holds(move.to(), cut, tile)) continue;
      under_way.emplace(tile, &move);
      to_fetch_bytes_[move.to()] += static_cast<double>(engine.whole_bytes(tile));
    }
  }

  Routes routes;
  bool has_new_moves = false;
  auto held = state_.catalog.holders(cut);
  for (TileId tile = 0; tile < held.size(); ++tile) {
    if (const auto route = route_to_keeper(tile, goal, *layout, held[tile])) {
      has_new_moves = has_new_moves || !is_in_record(*route, tile);
      routes[*route].push_back(tile);
    }
    Holders holders = holders_of(tile, goal, *layout, std::move(held[tile]));
    if (has_pair(holders.staying)) continue;
    if (holders.sources.empty()) return false;
    for (auto [next, end] = under_way.equal_range(tile); next != end; ++next) {
      const auto& move = *next->second;
      holders.staying.push_back(move.to());
      routes[{cut.id, move.due(), move.to(), {move.from().begin(), move.from().end()}}].push_back(
          tile);
    }
    while (!has_pair(holders.staying)) {
      const auto to = choose(tile, holders);
      if (!to) return false;
      holders.staying.push_back(*to);
      to_fetch_bytes_[*to] += static_cast<double>(engine.whole_bytes(tile));
      // One that replaces a leaver which has gone waits for no seeds.
      routes[{cut.id, holders.due == kNever ? 0 : holders.due, *to, holders.sources}].push_back(
          tile);
      has_new_moves = true;
    }
  }
  routes_.merge(routes);
  has_new_moves_ = has_new_moves_ || has_new_moves;
  return true;
}

std::optional<NodeId> CopyPlan::choose(TileId tile, const Holders& holders) {
  const auto& next = next_layout(view_.record());
  const double in_time_bytes =
      tuning::kTimeToMoveCopies * (holders.due - state_.context.job_time()) * link_bytes_per_s_;
  std::optional<NodeId> late;
  for (const NodeId node : {owner_of(next, tile), keeper_of(next, tile)}) {
    if (!stays(node) || std::ranges::count(holders.staying, node) > 0 ||
        slow_keepers_.contains(node) ||
        (!holders.staying.empty() && !is_apart_from_any(node, holders.staying)))
      continue;
    // Its shadow may spare it the fetch, and spare the leaver's link.
    if (to_fetch_bytes_[node] < in_time_bytes ||
        (holders.is_only_on_leaver && node == owner_of(next, tile)))
      return node;
    late = late.value_or(node);
  }
  // The first of two must be one that some other node is far enough from.
  const auto other = holders.staying.empty() ? std::nullopt : least_busy(holders);
  if (other && (!late || to_fetch_bytes_[*other] < to_fetch_bytes_[*late])) return other;
  if (late) return late;
  // No node is far enough from those that stay, so the tile gets both of its future holders.
  for (const NodeId node : {owner_of(next, tile), keeper_of(next, tile)}) {
    if (stays(node) && std::ranges::count(holders.staying, node) == 0) return node;
  }
  return std::nullopt;
}

std::optional<NodeId> CopyPlan::least_busy(const Holders& holders) {
  const auto will_do = [&](NodeId node) {
    return std::ranges::count(holders.staying, node) == 0 && !slow_keepers_.contains(node) &&
           is_apart_from_any(node, holders.staying);
  };
  if (last_chosen_ != 0 && taken_in_a_row_++ < tuning::kCopiesInARow && will_do(last_chosen_))
    return last_chosen_;
  std::optional<NodeId> best;
  for (const NodeId node : staying_) {
    if ((!best || to_fetch_bytes_[node] < to_fetch_bytes_[*best]) && will_do(node)) best = node;
  }
  last_chosen_ = best.value_or(0);
  taken_in_a_row_ = 1;
  return best;
}

std::vector<wire::CopyMove> CopyPlan::moves() const {
  std::vector<wire::CopyMove> moves;
  for (const auto& [route, tiles] : routes_) {
    const auto& [cut, due, to, from] = route;
    auto& move = moves.emplace_back();
    move.set_cut(cut);
    move.set_due(due);
    move.set_to(to);
    move.mutable_from()->Assign(from.begin(), from.end());
    move.mutable_tiles()->Assign(tiles.begin(), tiles.end());
  }
  return moves;
}

}  // namespace bellows::protocol
