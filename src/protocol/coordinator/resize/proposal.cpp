#include "protocol/coordinator/resize/proposal.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/resize/tuning.hpp"

namespace bellows::protocol {
namespace {

std::uint32_t owner_count(const plan::Assignment& owners) {
  return static_cast<std::uint32_t>(std::set(owners.begin(), owners.end()).size());
}

/// Until the switch a node computes what it gives away as well as what it gets. Leaves out the
/// moves that would make a superstep longer than `step_s` that way. A later round of
/// balancing can make them.
void limit_overlap(const plan::Problem& problem, Seconds step_s, plan::Assignment& owners) {
  std::vector<double> work(problem.nodes.size());
  std::vector<double> tiles(problem.nodes.size());
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    work[problem.owners[tile]] += problem.work[tile];
    ++tiles[problem.owners[tile]];
  }
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    const auto to = owners[tile];
    if (to == problem.owners[tile]) continue;
    const auto more = work[to] + problem.work[tile];
    if (plan::time_in_rounds(problem.nodes[to], more, tiles[to] + 1) > step_s) {
      owners[tile] = problem.owners[tile];
    } else {
      work[to] = more;
      ++tiles[to];
    }
  }
}

/// How long the nodes that gain tiles will take, on average, over all that they then have.
Seconds time_of_receivers(const plan::Problem& problem, const plan::Assignment& owners) {
  std::vector<bool> receives(problem.nodes.size());
  double speed = 0;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] == problem.owners[tile] || receives[owners[tile]]) continue;
    receives[owners[tile]] = true;
    speed += problem.nodes[owners[tile]].speed;
  }
  double work = 0;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (receives[owners[tile]]) work += problem.work[tile];
  }
  return work / speed;
}

/// For when no plan would shorten the superstep.
plan::Assignment only_employ(const plan::Problem& problem) {
  auto owners = problem.owners;
  plan::employ_idle_nodes(problem, owners);
  return owners;
}

/// After a loss a survivor may hold more than it should. It keeps that until the next balancing: if
/// it traded tiles, a shadow might never fit into a superstep beside those that it gives away.
std::optional<plan::Assignment> drain_beside_overfull(plan::Problem problem) {
  const auto frozen = std::exchange(problem.frozen, {});
  if (!plan::fits(problem)) return std::nullopt;
  problem.frozen = frozen;
  std::vector<std::uint64_t> held(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    auto& capacity = problem.nodes[problem.owners[tile]].capacity_bytes;
    capacity = std::max(capacity, held[problem.owners[tile]] += problem.live_bytes[tile]);
  }
  return plan::choose_owners(problem);
}

std::optional<plan::Assignment> choose_owners(const plan::Problem& problem, Aim aim,
                                              Seconds stall_budget_s) {
  if (aim == Aim::kPart) return problem.owners;
  // Idle nodes come first. For that no node both gives and takes, which may prove too much for it.
  if (aim == Aim::kBalance) {
    if (auto employed = only_employ(problem); employed != problem.owners) return employed;
  }
  auto owners = plan::choose_owners(problem);
  if (!owners && aim == Aim::kDrain) return drain_beside_overfull(problem);
  if (!owners && aim == Aim::kWave) {
    // After a loss nodes may hold more than they should, and any newcomer is a relief.
    auto overfull = problem;
    for (auto& node : overfull.nodes) {
      if (!node.may_receive)
        node.capacity_bytes = plan::Node{}.capacity_bytes / overfull.nodes.size();
    }
    owners = plan::choose_owners(overfull);
  }
  if (!owners) return std::nullopt;
  const Seconds before = plan::step_time(problem, problem.owners);
  const Seconds after = plan::step_time(problem, *owners);
  // To put one node to work by making another idle gains nothing, unless the job gets faster.
  const std::set still_owners(owners->begin(), owners->end());
  const bool employs =
      std::ranges::all_of(problem.owners, [&](auto it) { return still_owners.contains(it); });
  if (aim == Aim::kWave)
    return after <= (1 + (employs ? 1 : -1) * tuning::kWorthwhile) * before ? *owners
                                                                            : only_employ(problem);
  if (aim == Aim::kDrain) return owners;
  // A boundary waits for shadows only within what noise leaves of the budget. A long superstep may
  // leave nothing, and its slowest node would then never get to run one.
  limit_overlap(
      problem,
      (1 - tuning::kNoise) * std::max(before, after) + tuning::kMostOverlap * stall_budget_s,
      *owners);
  return plan::step_time(problem, *owners) < (1 - tuning::kWorthwhile) * before ? *owners
                                                                                : problem.owners;
}

}  // namespace

void note_shadows(Situation& situation,
                  const google::protobuf::RepeatedPtrField<wire::Resize>& resizes) {
  auto& shadows = situation.problem.shadows;
  shadows.assign(situation.problem.owners.size(), plan::kNobody);
  for (const auto& resize : resizes) {
    for_each_move(resize, [&](TileId tile, NodeId to) { shadows[tile] = situation.index_of(to); });
  }
}

void assume_moves(Situation& situation, std::span<const wire::Resize> resizes) {
  auto& problem = situation.problem;
  problem.frozen.resize(problem.owners.size());
  for (const auto& resize : resizes) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      problem.frozen[tile] = true;
      if (situation.index_of(to) == plan::kNobody) return;
      problem.owners[tile] = situation.index_of(to);
    });
  }
}

void relieve_only(plan::Problem& problem, Seconds stall_budget_s) {
  std::vector<double> work(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile)
    work[problem.owners[tile]] += problem.work[tile];
  double speed = 0;
  for (const auto& node : problem.nodes) speed += node.leaving ? 0 : node.speed;
  const Seconds even_s = std::reduce(work.begin(), work.end()) / speed;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    const auto& owner = problem.nodes[problem.owners[tile]];
    if (work[problem.owners[tile]] / owner.speed < tuning::kOverloaded * even_s ||
        problem.work[tile] / owner.speed > tuning::kMostOverlap * stall_budget_s)
      problem.frozen[tile] = true;
  }
}

void allow_for_later_arrivals(plan::Problem& problem,
                              const google::protobuf::RepeatedPtrField<wire::Resize>& waves) {
  double expected = 0;
  for (const auto& wave : waves) expected += wave.wave() ? wave.nodes_size() : 0;
  const auto nodes = static_cast<double>(problem.nodes.size());
  const double share = std::max(nodes / (nodes + expected), tuning::kLeastEarlyShare);
  const std::set owners(problem.owners.begin(), problem.owners.end());
  for (plan::NodeIndex node = 0; node < problem.nodes.size(); ++node) {
    if (!owners.contains(node)) problem.nodes[node].speed *= share;
  }
}

std::optional<Proposal> propose(const Situation& situation, Aim aim,
                                const std::optional<plan::Ration>& ration, Seconds stall_budget_s,
                                const Turns& turns) {
  const auto& problem = situation.problem;
  auto target = choose_owners(problem, aim, stall_budget_s);
  if (!target) return std::nullopt;
  deal_shares_by_age(problem, turns, *target);
  const auto owners = ration ? plan::next_wave(problem, *target, *ration) : *target;
  Proposal proposal{.step_before = plan::step_time(problem, problem.owners),
                    .step_after = plan::step_time(problem, owners)};
  auto& resize = proposal.resize;
  std::map<plan::NodeIndex, std::uint32_t> receivers;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    const auto to = owners[tile];
    if (to != (*target)[tile]) proposal.put_off.emplace_back(tile, situation.ids[(*target)[tile]]);
    if (to == problem.owners[tile]) continue;
    const auto [receiver, is_new] = receivers.try_emplace(to, resize.nodes_size());
    if (is_new) resize.add_nodes(situation.ids[to]);
    resize.add_tiles(tile);
    resize.add_to(receiver->second);
    resize.set_bytes(resize.bytes() + problem.bytes[tile]);
  }
  resize.set_from_count(owner_count(problem.owners));
  resize.set_to_count(owner_count(owners));
  proposal.left_out = std::max(owner_count(*target), resize.to_count()) - resize.to_count();
  resize.set_leaves_time_to_spare(resize.to_count() > resize.from_count() &&
                                  time_of_receivers(problem, owners) <
                                      tuning::kSpareBelow * proposal.step_before);
  resize.set_wave(aim == Aim::kWave);
  resize.set_drain(aim == Aim::kDrain);
  return proposal;
}

wire::Layout layout_after(const Situation& situation, std::span<const wire::Resize> resizes) {
  auto owners = situation.problem.owners;
  for (const auto& resize : resizes)
    for_each_move(resize, [&](TileId tile, NodeId to) { owners[tile] = situation.index_of(to); });
  return make_layout(situation, owners);
}

}  // namespace bellows::protocol
