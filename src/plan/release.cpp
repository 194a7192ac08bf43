#include "plan/release.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <tuple>

namespace bellows::plan {
namespace {

/// For planning, writes to the ledger, and messages up and down the tree.
constexpr Seconds kAllowance = 0.5;
/// Of a new save's time: what it takes to move the leavers' copies, for each share of the state
/// that they own. They hold twice as much as that, and it is not spread evenly.
constexpr double kRepairOfShare = 2.63;

std::vector<double> owned_bytes(const Problem& problem) {
  std::vector<double> bytes(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (problem.owners[tile] != kNobody) bytes[problem.owners[tile]] += problem.bytes[tile];
  }
  return bytes;
}

/// The switch comes at the end of the first whole superstep in which the seeding can end.
/// Supersteps lengthen on the way, as the survivors compute the shadows that they have so far.
Seconds time_to_switch(const Drain& drain, Seconds seeding_s) {
  const Seconds seeded = kAllowance + seeding_s;
  constexpr double kTooManyToCount = 100;
  if (drain.step_s * kTooManyToCount <= seeded) return seeded + drain.new_step_s;
  constexpr Seconds kToBegin = 0.25;
  Seconds boundary = drain.step_left_s + (drain.step_left_s < kToBegin ? drain.step_s : 0);
  while (boundary + drain.new_step_s < seeded + kAllowance) {
    boundary += std::lerp(drain.step_s, drain.new_step_s, boundary / seeded);
  }
  return boundary + drain.new_step_s;
}

double costliest_to_move(const Problem& problem) {
  double costliest = 0;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    const NodeIndex owner = problem.owners[tile];
    if (owner != kNobody && problem.nodes[owner].leaving)
      costliest = std::max(costliest, problem.work[tile]);
  }
  return costliest;
}

/// Of the leavers' tiles, for one survivor. They go where there is time to spare, so under a skewed
/// load a node that owns few bytes may still take none.
double largest_share(const Problem& problem, double speed_after) {
  const double total = std::accumulate(problem.work.begin(), problem.work.end(), 0.0);
  std::vector<double> shares(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (problem.owners[tile] == kNobody) continue;
    shares[problem.owners[tile]] +=
        total > 0 ? problem.work[tile] / total : 1.0 / problem.owners.size();
  }
  double wanted = 0;
  double most_wanted = 0;
  for (NodeIndex index = 0; index < shares.size(); ++index) {
    if (problem.nodes[index].leaving) continue;
    const double lacks = std::max(0.0, problem.nodes[index].speed / speed_after - shares[index]);
    wanted += lacks;
    most_wanted = std::max(most_wanted, lacks);
  }
  return wanted > 0 ? most_wanted / wanted : 0;
}

/// What the busiest nodes have to send and receive.
struct Burden {
  double total = 0;
  double drained = 0;
  double most_owned = 0;
  double most_sent = 0;
  double most_received = 0;
  int owners = 0;
  int survivors = 0;
  double slowdown = 1;   ///< Of a superstep.
  double costliest = 0;  ///< Of the tiles that move, as a share of an owner's work.

  /// Survivors do not trade tiles in a drain, so a costly one lengthens some node's superstep
  /// whole.
  double worst_slowdown() const { return std::max(slowdown, 1 + costliest); }
};

Burden burden_of(const Problem& problem) {
  const std::vector<double> owned = owned_bytes(problem);
  Burden burden{.total = std::accumulate(owned.begin(), owned.end(), 0.0)};
  double speed_before = 0;
  double speed_after = 0;
  for (NodeIndex index = 0; index < owned.size(); ++index) {
    const Node& node = problem.nodes[index];
    if (owned[index] > 0) {
      speed_before += node.speed;
      ++burden.owners;
    }
    if (node.leaving) {
      burden.most_sent = std::max(burden.most_sent, owned[index]);
      burden.drained += owned[index];
    } else {
      speed_after += node.speed;
      ++burden.survivors;
    }
  }
  if (burden.survivors == 0) return burden;
  burden.slowdown = std::max(1.0, speed_before / speed_after);
  const double work = std::accumulate(problem.work.begin(), problem.work.end(), 0.0);
  if (work > 0) burden.costliest = costliest_to_move(problem) * burden.owners / work;

  burden.most_owned = std::ranges::max(owned);
  burden.most_received = burden.drained * largest_share(problem, speed_after);
  return burden;
}

/// The nodes of a host share its link, and none of them ever sees how fast that is. But the busiest
/// host takes a save's time over what it owns.
void allow_for_shared_links(const Problem& problem, Seconds save_s, Drain& drain) {
  struct Host {
    double owned = 0;
    double sent = 0;
    double speed_after = 0;
    int owners = 0;
  };
  const std::vector<double> owned = owned_bytes(problem);
  std::map<std::uint32_t, Host> hosts;
  Host all;
  for (NodeIndex index = 0; index < owned.size(); ++index) {
    const Node& node = problem.nodes[index];
    for (Host* host : {&hosts[node.host], &all}) {
      host->owned += owned[index];
      host->owners += owned[index] > 0;
      host->sent += node.leaving ? owned[index] : 0;
      host->speed_after += node.leaving ? 0 : node.speed;
    }
  }
  const Host busiest = std::ranges::max(hosts | std::views::values, {}, &Host::owned);
  if (busiest.owners < 2 || all.speed_after == 0) return;
  // A save's slow start and its stragglers come only once, however many more bytes there are.
  const auto time_for = [&](double bytes) {
    const double saves = bytes / busiest.owned;
    return save_s * std::min(saves, 1 + (saves - 1) / kUneven);
  };
  for (const Host& host : hosts | std::views::values) {
    const double share = host.speed_after / all.speed_after;
    drain.seeding_s = std::max(drain.seeding_s, time_for(std::max(host.sent, share * all.sent)));
    if (drain.saving_s > 0) drain.saving_s = std::max(drain.saving_s, time_for(share * all.owned));
  }
}

}  // namespace

ReleaseEstimate estimate_release(const Drain& drain) {
  // Seeding that ends near a boundary may fall on either side of it.
  Seconds switched = std::sqrt(time_to_switch(drain, 0.9 * drain.seeding_s) *
                               time_to_switch(drain, 1.2 * drain.seeding_s));
  // A small debt comes again until the shadows are level. A deep one comes about every other time,
  // and each superstep waits for some of it.
  constexpr Seconds kTolerated = 2;
  constexpr Seconds kPaidEachStep = 1.7;
  switched +=
      std::max(2 * std::min(drain.debt_s, kTolerated),
               std::max(0.0, drain.debt_s - kTolerated) / kPaidEachStep / 2 * drain.new_step_s);
  // Copies cross once the seeds have, and count from the switch on.
  const Seconds copying_s = (drain.repairs() ? kRepairOfShare * drain.leaving : 1) * drain.saving_s;
  const Seconds saved = kAllowance + drain.seeding_s + copying_s;
  return {switched, std::max(switched, saved) + kAllowance};
}

ReleaseEstimate estimate_release(const Problem& problem, const Pulse& pulse) {
  const Burden burden = burden_of(problem);
  const double link = pulse.link_bytes_per_s;
  // What a save loses to its start, its stragglers and the faces, so do both halves of a drain.
  const Seconds bare_save_s = burden.total / std::max(burden.owners, 1) / link;
  // But not what it loses to uplinks, of which a drain needs less. Where there are racks the two
  // cannot be told apart, and a loss beyond the save's own time points to an uplink in any case.
  const bool has_racks = std::ranges::any_of(
      problem.nodes, [&](const Node& node) { return node.rack != problem.nodes[0].rack; });
  const Seconds hindrance =
      std::clamp(pulse.save_s - bare_save_s, 0.0, (has_racks ? kUneven - 1 : 1) * bare_save_s);

  Drain drain{.step_s = pulse.step_s,
              .new_step_s = pulse.step_s * burden.worst_slowdown(),
              .step_left_s = pulse.step_left_s,
              .debt_s = pulse.step_s * (burden.worst_slowdown() - burden.slowdown)};
  // They keep as many tiles as others, whatever they own.
  const double of_nodes = 1 - std::min(1.0, 1.0 * burden.survivors / std::max(burden.owners, 1));
  const double of_state = burden.drained / burden.total;
  if (pulse.can_repair) drain.leaving = (of_state + std::max(of_state, of_nodes)) / 2;
  // Seeds that are fewer than a save's bytes on its busiest link lose that much less. Those of a
  // few leavers lose nothing, since no receiver is busy with another.
  const double seeds = std::max(burden.most_sent, burden.most_received);
  drain.seeding_s = seeds / link;
  if (!drain.repairs())
    drain.seeding_s += (seeds < burden.most_owned ? seeds / burden.most_owned : 1) * hindrance;
  // A save under way is dropped, but what it has queued at the uplinks crosses before any seed.
  if (pulse.is_saving && has_racks)
    drain.seeding_s += std::min(1.0, 1.0 / 3 + kRepairOfShare * of_state / 2) * bare_save_s / 2;
  if (pulse.saves && burden.survivors > 1) {
    const double most_kept = std::max(burden.most_sent, burden.total / burden.survivors);
    drain.saving_s = std::max(most_kept / link + hindrance, pulse.save_s);
  }

  // Where costly tiles move, those of many nodes who take the cheap ones have far more to fetch.
  constexpr int kMany = 8;
  constexpr double kCostly = 0.25;
  if (drain.repairs() && burden.survivors > kMany && burden.costliest > kCostly)
    drain.saving_s *= kUneven;
  allow_for_shared_links(problem, pulse.save_s, drain);
  auto estimate = estimate_release(drain);
  if (pulse.goes_on_saving && drain.repairs()) {
    estimate.released = std::max(
        estimate.released, 2 * kAllowance + kUneven * (drain.seeding_s + burden.most_sent / link));
  }
  return estimate;
}

double slowdown_of_release(const Problem& problem) {
  return burden_of(problem).worst_slowdown();
}

void forbid_trades(Problem& problem) {
  problem.frozen.resize(problem.owners.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (!problem.nodes[problem.owners[tile]].leaving) problem.frozen[tile] = true;
  }
}

std::vector<NodeIndex> choose_leavers(const Problem& problem, std::size_t count, NodeIndex spared) {
  const std::vector<double> owned = owned_bytes(problem);
  std::map<std::uint32_t, int> on_host;
  std::map<std::uint32_t, int> in_rack;
  std::vector<NodeIndex> candidates;
  for (NodeIndex index = 0; index < owned.size(); ++index) {
    if (problem.nodes[index].leaving) continue;
    candidates.push_back(index);
    ++on_host[problem.nodes[index].host];
    ++in_rack[problem.nodes[index].rack];
  }
  std::vector<std::pair<const int*, const int*>> crowd;
  for (const Node& node : problem.nodes)
    crowd.emplace_back(&in_rack[node.rack], &on_host[node.host]);

  // A tile more or less matters little. It matters much that the survivors stay spread over racks
  // and hosts, because everything that moves has to come in through their uplinks.
  const double mean = std::accumulate(owned.begin(), owned.end(), 1.0) / owned.size();
  const auto cost = [&](NodeIndex index) {
    return std::tuple(!problem.nodes[index].preemptible, index == spared, owned[index] > 0,
                      owned[index] > mean * 0.6, owned[index] > mean * 1.5, -*crowd[index].first,
                      -*crowd[index].second, owned[index], ~index);
  };
  std::vector<NodeIndex> leavers;
  while (leavers.size() < count && !candidates.empty()) {
    const auto cheapest = std::ranges::min_element(candidates, {}, cost);
    leavers.push_back(*cheapest);
    --on_host[problem.nodes[*cheapest].host];
    --in_rack[problem.nodes[*cheapest].rack];
    candidates.erase(cheapest);
  }
  return leavers;
}

}  // namespace bellows::plan
