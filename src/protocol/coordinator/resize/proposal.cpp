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

/// The planner takes every tile off a leaver, even one that is only on its way there.
std::optional<plan::Assignment> but_for_the_frozen(const plan::Problem& problem,
                                                   std::optional<plan::Assignment> owners) {
  for (TileId tile = 0; owners && tile < owners->size(); ++tile) {
    if (problem.is_frozen(tile)) (*owners)[tile] = problem.owners[tile];
  }
  return owners;
}

/// The owners once the first of two rounds is over, and at the end.
struct Rounds {
  plan::Assignment first;
  plan::Assignment last = first;
};

std::optional<Rounds> plan_wave(const plan::Problem& problem) {
  auto owners = plan::choose_owners(problem);
  if (!owners) {
    // After a loss nodes may hold more than they should, and any newcomer is a relief.
    auto overfull = problem;
    for (auto& node : overfull.nodes) {
      if (!node.may_receive)
        node.capacity_bytes = plan::Node{}.capacity_bytes / overfull.nodes.size();
    }
    owners = plan::choose_owners(overfull);
  }
  owners = but_for_the_frozen(problem, std::move(owners));
  if (!owners) return std::nullopt;
  const Seconds before = plan::step_time(problem, problem.owners);
  const Seconds after = plan::step_time(problem, *owners);
  // To put one node to work by making another idle gains nothing, unless the job gets faster.
  const std::set still_owners(owners->begin(), owners->end());
  const bool employs =
      std::ranges::all_of(problem.owners, [&](auto it) { return still_owners.contains(it); });
  return Rounds{after <= (1 + (employs ? 1 : -1) * tuning::kWorthwhile) * before
                    ? *owners
                    : only_employ(problem)};
}

/// A node that gives tiles away gets, in a second round, those that would have made the first take
/// longer than `step_s`.
Rounds in_rounds(const plan::Problem& problem, Seconds step_s, const plan::Assignment& owners) {
  Rounds rounds{owners};
  limit_overlap(problem, step_s, rounds.first);
  std::set<plan::NodeIndex> givers;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (rounds.first[tile] != problem.owners[tile]) givers.insert(problem.owners[tile]);
  }
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (!givers.contains(owners[tile])) rounds.first[tile] = owners[tile];
  }
  return rounds;
}

/// A survivor that traded tiles would compute both those that it gives and those that it gets. So
/// none does, unless a few leavers have tiles that are too bulky to be shared out evenly.
std::optional<Rounds> plan_drain(const plan::Problem& problem, const Terms& terms) {
  auto plain = problem;
  plan::forbid_trades(plain);
  auto owners = plan::choose_owners(plain);
  if (!owners) owners = drain_beside_overfull(plain);
  owners = but_for_the_frozen(problem, std::move(owners));
  if (!owners) return std::nullopt;
  const Seconds before = plan::step_time(problem, problem.owners);
  const Seconds unnoticed = tuning::kUnnoticed * terms.stall_budget_s;
  const Seconds too_long =
      (1 - tuning::kWorthwhile) * plan::step_time(problem, *owners) - unnoticed;
  if (!terms.is_sparing || before > too_long) return Rounds{*owners};
  const auto traded = but_for_the_frozen(problem, plan::choose_owners_sparingly(problem));
  if (!traded || plan::step_time(problem, *traded) > too_long) return Rounds{*owners};
  if (!terms.has_time_for_two_rounds) return Rounds{but_for_the_frozen(plain, traded).value()};
  const Seconds step_s = std::max(before, plan::step_time(problem, *traded));
  return in_rounds(problem, step_s + unnoticed, *traded);
}

std::optional<Rounds> plan_balancing(const plan::Problem& problem, const Terms& terms) {
  // Idle nodes come first. For that no node both gives and takes, which may prove too much for it.
  if (auto employed = only_employ(problem); employed != problem.owners) return Rounds{employed};
  const auto owners =
      but_for_the_frozen(problem, terms.is_sparing ? plan::choose_owners_sparingly(problem)
                                                   : plan::choose_owners(problem));
  if (!owners) return std::nullopt;
  // A boundary waits for shadows only within what noise leaves of the budget. A long superstep may
  // leave nothing, and its slowest node would then never get to run one.
  const auto limit_for = [&](const plan::Problem& from) {
    return std::max((1 - tuning::kNoise) * plan::step_time(from, from.owners),
                    (1 - tuning::kNoise) * plan::step_time(from, *owners) +
                        tuning::kMostOverlap * terms.stall_budget_s);
  };
  Rounds rounds{*owners};
  limit_overlap(problem, limit_for(problem), rounds.first);
  auto later = problem;
  later.owners = rounds.first;
  limit_overlap(later, limit_for(later), rounds.last);
  const auto gains = [&](const plan::Assignment& to, const plan::Assignment& from) {
    return plan::step_time(problem, to) <
           (1 - tuning::kWorthwhile) * plan::step_time(problem, from);
  };
  if (!gains(rounds.last, problem.owners)) return Rounds{problem.owners};
  const bool is_first_enough =
      gains(rounds.first, problem.owners) && !gains(rounds.last, rounds.first);
  return is_first_enough ? Rounds{rounds.first} : rounds;
}

/// A node that is taken at short notice must send all its bytes in that time, however cheap its
/// tiles are. So none is given far more than its share of them.
plan::Problem with_light_preemptibles(plan::Problem problem) {
  double speed = 0;
  for (const auto& node : problem.nodes) speed += node.leaving ? 0 : node.speed;
  std::vector<std::uint64_t> held(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile)
    held[problem.owners[tile]] += problem.live_bytes[tile];
  const auto all = static_cast<double>(std::reduce(held.begin(), held.end()));
  const std::uint64_t odd_tiles = 2 * std::ranges::max(problem.live_bytes);
  for (std::size_t index = 0; index < held.size(); ++index) {
    auto& node = problem.nodes[index];
    if (!node.preemptible || node.leaving) continue;
    const auto most =
        static_cast<std::uint64_t>(tuning::kMostBytesOnPreemptible * all * node.speed / speed);
    node.capacity_bytes = std::min(node.capacity_bytes, std::max(held[index], most + odd_tiles));
  }
  return problem;
}

std::optional<Rounds> choose_owners(const plan::Problem& problem, Aim aim, const Terms& terms) {
  if (aim == Aim::kPart) return Rounds{problem.owners};
  const auto plan_for = [&](const plan::Problem& it) {
    if (aim == Aim::kWave) return plan_wave(it);
    return aim == Aim::kDrain ? plan_drain(it, terms) : plan_balancing(it, terms);
  };
  if (std::ranges::any_of(problem.nodes, &plan::Node::preemptible) && plan::fits(problem)) {
    if (auto rounds = plan_for(with_light_preemptibles(problem))) return rounds;
  }
  return plan_for(problem);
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

void freeze_what_has_run(plan::Problem& problem, double done, std::size_t newcomers) {
  std::vector<double> to_run(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (!problem.frozen[tile]) to_run[problem.owners[tile]] += problem.work[tile];
  }
  const double share = std::reduce(problem.work.begin(), problem.work.end()) /
                       std::max(problem.expected_nodes, static_cast<double>(problem.nodes.size()));
  const double left = (1 - done) * std::reduce(to_run.begin(), to_run.end());
  if (static_cast<double>(newcomers) * share > tuning::kMostOfWhatIsLeft * left) return;
  for (double& work : to_run) work *= done;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    double& work = to_run[problem.owners[tile]];
    const bool has_shadow = !problem.shadows.empty() && problem.shadows[tile] != plan::kNobody;
    if (problem.frozen[tile] || has_shadow || work <= 0) continue;
    work -= problem.work[tile];
    problem.frozen[tile] = true;
  }
}

std::optional<Proposal> propose(const Situation& situation, Aim aim, const Terms& terms) {
  const auto& problem = situation.problem;
  auto rounds = choose_owners(problem, aim, terms);
  if (!rounds) return std::nullopt;
  std::set<TileId> second_round;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (rounds->first[tile] != rounds->last[tile]) second_round.insert(tile);
  }
  auto& target = rounds->last;
  deal_shares_by_age(problem, terms.turns, target);
  const auto owners = terms.ration ? plan::next_wave(problem, target, *terms.ration) : target;

  Proposal proposal{
      .step_before = plan::step_time(problem, problem.owners),
      .step_after = plan::step_time(problem, owners) * plan::toll_of_cutting(problem, owners)};
  proposal.second_round = std::move(second_round);
  auto& resize = proposal.resize;
  std::map<plan::NodeIndex, std::uint32_t> receivers;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    const auto to = owners[tile];
    if (to != target[tile]) proposal.put_off.emplace_back(tile, situation.ids[target[tile]]);
    if (to == problem.owners[tile]) continue;
    const auto [receiver, is_new] = receivers.try_emplace(to, resize.nodes_size());
    if (is_new) resize.add_nodes(situation.ids[to]);
    resize.add_tiles(tile);
    resize.add_to(receiver->second);
    resize.set_bytes(resize.bytes() + problem.bytes[tile]);
  }
  resize.set_from_count(owner_count(problem.owners));
  resize.set_to_count(owner_count(owners));
  proposal.planned_for =
      std::max<double>(std::max(owner_count(target), resize.to_count()), problem.expected_nodes);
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
