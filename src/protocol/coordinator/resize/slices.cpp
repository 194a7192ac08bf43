// The part of Resizer for the design that is measured against shadows: it commits a plan one slice
// at a time, one for each superstep. See journal/moving-tiles.md.

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/office/roster.hpp"
#include "protocol/coordinator/resize/resizer.hpp"

namespace bellows::protocol {
namespace {

struct Move {
  TileId tile = 0;
  plan::NodeIndex to = 0;
};

/// The moves that are still to be made, a round of the receivers at a time, so that none is left
/// with only senders whose links are spoken for.
std::vector<Move> moves_left(const Situation& situation, const wire::Record& record,
                             const std::set<TileId>& in_flight) {
  std::multimap<std::size_t, Move> by_round;
  std::map<NodeId, std::size_t> rounds;
  for (const auto& resize : record.resizes()) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      if (owner_of(record.layout(), tile) == to || in_flight.contains(tile)) return;
      by_round.emplace(rounds[to]++, Move{tile, situation.index_of(to)});
    });
  }
  std::vector<Move> moves;
  for (const auto& [round, move] : by_round) moves.push_back(move);
  return moves;
}

/// The owners after the moves that can cross, and then compute, in `time`. An idle pair of links
/// takes one tile in any case.
plan::Assignment slice_within(const plan::Problem& problem, const std::vector<Move>& moves,
                              double link_bytes_per_s, Seconds time) {
  auto owners = problem.owners;
  std::vector<Seconds> sending(problem.nodes.size());
  std::vector<Seconds> receiving(problem.nodes.size());
  for (const auto [tile, to] : moves) {
    const auto from = problem.owners[tile];
    const Seconds begins = std::max(sending[from], receiving[to]);
    const Seconds crossing = static_cast<double>(problem.bytes[tile]) / link_bytes_per_s;
    const Seconds kernel = problem.work[tile] * problem.nodes[to].threads / problem.nodes[to].speed;
    if (begins > 0 && begins + crossing + kernel > time) continue;
    sending[from] += crossing;
    receiving[to] += crossing;
    owners[tile] = to;
  }
  return owners;
}

/// The largest slice that hides behind the compute of the superstep in which it crosses.
plan::Assignment largest_slice(const plan::Problem& problem, const std::vector<Move>& moves,
                               double link_bytes_per_s) {
  const auto within = [&](Seconds time) {
    return slice_within(problem, moves, link_bytes_per_s, time);
  };
  Seconds hidden = 0;
  Seconds too_long =
      plan::step_time(problem, problem.owners) + plan::step_time(problem, within(kNever));
  constexpr int kHalvings = 10;
  for (int i = 0; i < kHalvings; ++i) {
    const Seconds time = (hidden + too_long) / 2;
    (plan::step_time(problem, within(time)) >= time ? hidden : too_long) = time;
  }
  return within(hidden);
}

wire::Layout layout_after_slice(const Situation& situation, const std::vector<Move>& moves,
                                double link_bytes_per_s) {
  const auto& before = situation.problem.owners;
  const auto owners = largest_slice(situation.problem, moves, link_bytes_per_s);
  auto layout = make_layout(situation, owners);
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] == before[tile]) continue;
    auto& handed = *layout.add_handed_over();
    handed.set_tile(tile);
    handed.set_from(situation.ids[before[tile]]);
  }
  return layout;
}

}  // namespace

void Resizer::cut_slice() {
  const auto& record = office_.draft();
  // A reclaim that no plan has answered yet needs the switch first.
  if (record.resizes().empty() || !office_.has_switched() ||
      planning_.are_leavers_left_with_tiles())
    return;
  std::set<TileId> in_flight;
  if (office_.layout_handing_over != 0) {
    for (const auto& handed : record.layout().handed_over()) in_flight.insert(handed.tile());
  }
  auto situation = survey_.situation();
  auto moves = moves_left(situation, record, in_flight);
  if (moves.empty()) return;

  busy_ = true;
  auto work = [situation = std::move(situation), moves = std::move(moves),
               rate = survey_.link_bytes_per_s()] {
    return layout_after_slice(situation, moves, rate);
  };
  tasks_.run(Pool::kPlan, "plan", {}, std::move(work),
             [this, made_for = Premise(office_.draft())](auto layout) {
               busy_ = false;
               const auto may_receive = [this](const wire::Resize& resize) {
                 return are_receivers_staying(office_.draft(), resize);
               };
               if (made_for != Premise(office_.draft()) ||
                   !std::ranges::all_of(office_.draft().resizes(), may_receive)) {
                 return;
               }
               layout.value.value().set_number(office_.next_layout_number());
               commit_slice(std::move(*layout.value));
             });
}

/// A resize counts as committed with its last slice.
void Resizer::commit_slice(wire::Layout layout) {
  auto& record = office_.scribe.edit();
  for (const NodeId node : layout.nodes()) find_member(record, node)->set_working(true);
  auto event = office_.chronicle.event("slice");
  event.set_layout(layout.number());
  event.set_step(office_.order().cursor().step());
  for (const auto& handed : layout.handed_over()) {
    event.set_bytes(event.bytes() + office_.context.engine().packed_bytes(handed.tile()));
  }
  office_.scribe.announce(std::move(event));

  std::vector<std::uint64_t> complete;
  for (const auto& resize : record.resizes()) {
    bool is_complete = true;
    for_each_move(resize, [&](TileId tile, NodeId to) {
      is_complete = is_complete && owner_of(layout, tile) == to;
    });
    if (is_complete) complete.push_back(resize.id());
  }
  for (const auto id : complete) commit(id, layout);
  *record.mutable_layout() = std::move(layout);
}

}  // namespace bellows::protocol
