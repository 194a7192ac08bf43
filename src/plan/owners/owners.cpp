#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "base/check.hpp"
#include "plan/owners/stages.hpp"
#include "plan/planner.hpp"
#include "plan/preemptibles.hpp"

namespace bellows::plan {
namespace {

/// A plan for an even load may move this many times the least possible bytes.
constexpr double kAllowance = 1.09;
/// The part of that which is spent on shape. The rest is for balance.
constexpr double kShapeAllowance = 1.075;
/// With no node to drain or to bring in, a resize must shorten the superstep by this part.
constexpr double kWorthwhileGain = 0.04;
/// Members stay whole unless the superstep would then be so many times as long. The model has no
/// cost for halos, and cutting a member's to even out the nodes lost that much: see
/// journal/members.md.
constexpr double kWorthCuttingMembers = 1.25;
/// So many times as long a superstep is worth it, if preemptible nodes then own fewer bytes.
constexpr double kWorthLighterNodes = 1.04;
constexpr std::size_t kMaxBands = 8;

/// Whether every cell costs the same, and every node that stays is as fast.
bool is_even(const Problem& problem) {
  const auto close = [](double a, double b) { return std::abs(a - b) <= 0.01 * b; };
  const double per_cell = problem.work[0] / problem.tiling.cells(0);
  for (TileId tile = 1; tile < problem.work.size(); ++tile) {
    if (problem.work[tile] == problem.work[tile - 1]) continue;
    if (!close(problem.work[tile] / problem.tiling.cells(tile), per_cell)) return false;
  }
  const double speed = std::ranges::find(problem.nodes, false, &Node::leaving)->speed;
  return std::ranges::all_of(
      problem.nodes, [&](const Node& node) { return node.leaving || close(node.speed, speed); });
}

/// Sorts the tiles that may move into bands of like cost, costliest first. Sharing out each band
/// by itself gives every node some costly tiles, and so about the same bytes, and leaves the cheap
/// ones to fill the gaps.
std::vector<std::vector<TileId>> bands_by_cost(const Draft& draft, bool even) {
  std::vector<TileId> rest;
  for (TileId tile = 0; tile < draft.work().size(); ++tile) {
    if (!draft.pinned(tile)) rest.push_back(tile);
  }
  const auto work = [&](TileId tile) { return draft.work()[tile]; };
  std::vector<double> sorted = draft.work();
  const auto cheap = sorted.begin() + sorted.size() / 10;
  std::nth_element(sorted.begin(), cheap, sorted.end());

  std::vector<std::vector<TileId>> bands;
  while (!rest.empty()) {
    const double top = work(std::ranges::max(rest, {}, work));
    const bool last = even || top < 3 * *cheap || bands.size() + 1 == kMaxBands;
    const auto cheaper = std::ranges::stable_partition(
        rest, [&](TileId tile) { return last || work(tile) > top * 0.6; });
    bands.emplace_back(rest.begin(), cheaper.begin());
    rest.erase(rest.begin(), cheaper.begin());
  }
  return bands;
}

bool fits_memory(const Problem& problem, const Assignment& owners) {
  std::vector<std::uint64_t> used(problem.nodes.size());
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    used[owners[tile]] += problem.live_bytes[tile];
    if (used[owners[tile]] > problem.nodes[owners[tile]].capacity_bytes) return false;
  }
  return true;
}

/// Whether the present layout will do, and `owners` is too little better to be worth a resize.
bool gains_nothing(const Problem& problem, const Assignment& owners) {
  if (problem.owners.empty()) return false;
  std::vector<bool> owns(problem.nodes.size());
  for (const NodeIndex owner : problem.owners) {
    if (owner == kNobody || problem.nodes[owner].leaving) return false;
    owns[owner] = true;
  }
  const bool brings_in = std::ranges::any_of(owners, [&](NodeIndex node) { return !owns[node]; });
  return !brings_in && fits_memory(problem, problem.owners) &&
         step_time(problem, owners) >= (1 - kWorthwhileGain) * step_time(problem, problem.owners);
}

/// One tile more than a node has threads for costs it a whole round. While that is what makes the
/// slowest node slow, the tile goes to a node with a thread to spare.
void trim_last_rounds(Draft& draft) {
  const Problem& problem = draft.problem();
  std::vector<double> tiles(draft.node_count());
  for (const NodeIndex owner : draft.owners()) ++tiles[owner];
  const auto nodes = std::views::iota(NodeIndex{0}, draft.node_count());
  const auto time = [&](NodeIndex node, double more_work = 0, double more_tiles = 0) {
    return time_in_rounds(problem.nodes[node], draft.load(node) + more_work,
                          tiles[node] + more_tiles);
  };
  for (NodeIndex moves = 0; moves < 2 * draft.node_count(); ++moves) {
    const NodeIndex slowest = std::ranges::max(nodes, {}, time);
    if (problem.nodes[slowest].threads == 1 || draft.movable(slowest).empty()) return;
    const auto work = [&](TileId tile) { return draft.work()[tile]; };
    const TileId tile = std::ranges::min(draft.movable(slowest), {}, work);
    const auto time_with_it = [&](NodeIndex node) {
      const bool can = draft.accepts(node, tile) && draft.has_room(node, problem.live_bytes[tile]);
      return can ? time(node, work(tile), 1) : std::numeric_limits<Seconds>::infinity();
    };
    const NodeIndex taker = std::ranges::min(nodes, {}, time_with_it);
    if (time_with_it(taker) > 0.9 * time(slowest)) return;
    draft.assign(tile, taker);
    --tiles[slowest];
    ++tiles[taker];
  }
}

/// By node: the work to set aside for the last band, so that the others go to preemptible nodes.
/// Where most tiles are frozen, as in a drain, the nodes' loads are already settled.
std::vector<double> work_to_set_aside(const Draft& draft,
                                      const std::vector<std::vector<TileId>>& bands) {
  const Problem& problem = draft.problem();
  std::vector<double> work(draft.node_count());
  if (bands.size() < 2 || 2 * std::ranges::count(problem.frozen, true) > std::ssize(problem.work))
    return work;
  const Seconds lead_s = lead_of_stable_nodes(problem, bands.back());
  for (NodeIndex node = 0; node < draft.node_count(); ++node) {
    if (!problem.nodes[node].preemptible) work[node] = lead_s * problem.nodes[node].speed;
  }
  return work;
}

std::optional<Assignment> balance(const Problem& problem) {
  Draft draft(problem);
  const bool even = is_even(problem);
  const auto bands = bands_by_cost(draft, even);
  const std::vector<double> set_aside = work_to_set_aside(draft, bands);
  const auto reserve = [&](double times) {
    for (NodeIndex node = 0; node < draft.node_count(); ++node)
      draft.reserve(node, times * set_aside[node]);
  };
  reserve(1);
  for (const auto& band : bands) {
    if (&band == &bands.back()) reserve(-1);
    draft.admit(band);
    if (!meet_quotas(draft, band, choose_quotas(draft, band))) return std::nullopt;
    const double needed_bytes = draft.moved_bytes();
    if (needed_bytes > 0) smooth(draft, band, kShapeAllowance);
    level(draft, even ? kAllowance * needed_bytes : std::numeric_limits<double>::max());
  }
  if (!fits_memory(problem, draft.owners())) return std::nullopt;
  trim_last_rounds(draft);
  return draft.owners();
}

std::optional<Assignment> balance_lightly(const Problem& problem) {
  auto owners = balance(problem);
  const auto light = with_cheap_tiles_for_stable_nodes(problem);
  const auto lighter = owners && light ? balance(*light) : std::nullopt;
  const bool is_worth_it =
      lighter && step_time(problem, *lighter) <= kWorthLighterNodes * step_time(problem, *owners);
  return is_worth_it ? lighter : owners;
}

/// Nothing, unless that does nearly as well as `cut`.
std::optional<Assignment> keep_members_whole(const Problem& problem, const Assignment& cut) {
  const auto staying = std::ranges::count(problem.nodes, false, &Node::leaving);
  const Index members = problem.tiling.members();
  if (members == 1 || members < staying || problem.tiling.tiles_per_member() == 1)
    return std::nullopt;
  const Problem coarse = with_members_as_tiles(problem);
  const auto of_members = fits(coarse) ? balance(coarse) : std::nullopt;
  auto owners = of_members ? tiles_with_members(problem, *of_members) : std::nullopt;
  if (!owners || !fits_memory(problem, *owners) ||
      step_time(problem, *owners) > kWorthCuttingMembers * step_time(problem, cut))
    return std::nullopt;
  return owners;
}

bool are_members_whole(const grid::Tiling& tiling, const Assignment& owners) {
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] != owners[tile - tile % tiling.tiles_per_member()]) return false;
  }
  return tiling.members() > 1;
}

/// Newcomers count as so much slower that each gets its share among all who are expected. Every
/// owner is then relieved alike, which it would not be if tiles were set aside for the absent.
Problem with_room_for_the_expected(Problem problem) {
  std::vector<bool> owns(problem.nodes.size());
  for (const NodeIndex owner : problem.owners) {
    if (owner != kNobody) owns[owner] = true;
  }
  const auto owners = static_cast<double>(std::ranges::count(owns, true));
  const double absent = problem.expected_nodes - static_cast<double>(problem.nodes.size());
  for (NodeIndex node = 0; node < owns.size(); ++node) {
    if (!owns[node] && owners > 0) problem.nodes[node].speed *= owners / (owners + absent);
  }
  return problem;
}

}  // namespace

double toll_of_cutting(const Problem& problem, const Assignment& owners) {
  const bool cuts = are_members_whole(problem.tiling, problem.owners) &&
                    !are_members_whole(problem.tiling, owners);
  return cuts ? kWorthCuttingMembers : 1;
}

std::optional<Assignment> choose_owners(const Problem& problem) {
  const TileId tiles = problem.tiling.tile_count();
  BELLOWS_CHECK(problem.work.size() == tiles && problem.bytes.size() == tiles &&
                problem.live_bytes.size() == tiles);
  BELLOWS_CHECK(problem.owners.empty() || problem.owners.size() == tiles);
  if (!fits(problem)) return std::nullopt;
  auto owners = problem.expects_more() ? balance(with_room_for_the_expected(problem))
                                       : balance_lightly(problem);
  if (!owners) owners = pack(problem);
  if (!owners) return std::nullopt;
  if (auto whole = keep_members_whole(problem, *owners)) owners = std::move(whole);
  if (gains_nothing(problem, *owners)) owners = problem.owners;
  employ_idle_nodes(problem, *owners);
  return owners;
}

Seconds time_in_rounds(const Node& node, double work, double tiles) {
  return tiles == 0 ? 0
                    : work * (std::ceil(tiles / node.threads) * node.threads / tiles) / node.speed;
}

Seconds step_time(const Problem& problem, const Assignment& owners) {
  std::vector<double> work(problem.nodes.size());
  std::vector<double> tiles(problem.nodes.size());
  Seconds slowest = 0;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] == kNobody) continue;
    const Node& node = problem.nodes[owners[tile]];
    work[owners[tile]] += problem.work[tile];
    ++tiles[owners[tile]];
    slowest = std::max(slowest, node.time_on_one_thread(problem.work[tile]));
  }
  for (std::size_t index = 0; index < work.size(); ++index) {
    slowest = std::max(slowest, time_in_rounds(problem.nodes[index], work[index], tiles[index]));
  }
  return slowest;
}

}  // namespace bellows::plan
