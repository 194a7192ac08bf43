#include "plan/uplinks.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/geometry.hpp"

namespace bellows::plan {
namespace {

struct Newcomer {
  NodeIndex node = 0;
  Crossing seeds;
  double rack_surface = 0;  ///< What it would add to the surface between racks, once at work.
  std::map<NodeIndex, Seconds> takes;  ///< Off the superstep of each old owner.
};

std::vector<Seconds> times_in(const Problem& problem) {
  std::vector<Seconds> times(problem.nodes.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    times[problem.owners[tile]] += problem.work[tile] / problem.nodes[problem.owners[tile]].speed;
  }
  return times;
}

/// About how many of the slowest nodes would no longer be so. A little off each of several is worth
/// more than much off one.
double relief(const Newcomer& newcomer, const std::vector<Seconds>& times, Seconds slowest) {
  const auto weight = [&](Seconds time) { return slowest > 0 ? std::pow(time / slowest, 16) : 0; };
  double sum = 0;
  for (const auto& [node, taken] : newcomer.takes) {
    sum += weight(times[node]) - weight(times[node] - taken);
  }
  return sum;
}

std::vector<Newcomer> newcomers_in(const Problem& problem, const Assignment& target) {
  const Geometry geometry(problem.tiling);
  const auto rack = [&](NodeIndex node) { return problem.nodes[node].rack; };
  std::map<NodeIndex, Newcomer> by_node;
  for (TileId tile = 0; tile < target.size(); ++tile) {
    const NodeIndex from = problem.owners[tile];
    const NodeIndex to = target[tile];
    if (from == to) continue;
    auto& newcomer = by_node.try_emplace(to, Newcomer{to}).first->second;
    newcomer.seeds.add(problem.nodes[from], problem.nodes[to],
                       static_cast<double>(problem.bytes[tile]));
    newcomer.takes[from] += problem.work[tile] / problem.nodes[from].speed;
    for (const auto& face : geometry.faces(tile)) {
      if (target[face.other] == to) continue;
      const auto beside = rack(problem.owners[face.other]);
      newcomer.rack_surface += face.area * ((beside != rack(to)) - (beside != rack(from)));
    }
  }
  std::vector<Newcomer> newcomers;
  for (auto& [node, newcomer] : by_node) newcomers.push_back(std::move(newcomer));
  return newcomers;
}

/// The mean of `others` over the racks in `own`, weighted by that.
double mean_over(const Crossing::ByRack& own, const Crossing::ByRack& others) {
  double sum = 0;
  double weight = 0;
  for (const auto& [rack, bytes] : own) {
    if (const auto found = others.find(rack); found != others.end()) sum += bytes * found->second;
    weight += bytes;
  }
  return weight > 0 ? sum / weight : 0;
}

/// The bytes that these seeds would wait behind. The way into a rack of newcomers counts for less,
/// as it has fewer halos to carry.
double bytes_ahead(const Crossing& seeds, const Crossing& waiting) {
  return std::max(mean_over(seeds.out, waiting.out), mean_over(seeds.in, waiting.in) / 1.5);
}

/// In tile faces; the least goes first. Relieving the slowest nodes shortens the superstep while
/// the rest still wait. Uplinks that have most `left` to carry should not be the last to finish.
/// And halos between racks take room from the seeds of all who follow.
double rank(const Newcomer& newcomer, const Crossing& left, double share, double relief) {
  constexpr double kForRelief = 100;
  constexpr double kForAShareLeft = 20;
  const double bytes_left =
      mean_over(newcomer.seeds.out, left.out) + mean_over(newcomer.seeds.in, left.in);
  return newcomer.rack_surface - kForRelief * relief - kForAShareLeft * bytes_left / share;
}

}  // namespace

void Crossing::add(const Node& from, const Node& to, double bytes) {
  if (from.rack == to.rack) return;
  out[from.rack] += bytes;
  in[to.rack] += bytes;
}

void Crossing::add(const Crossing& more) {
  for (const auto& [rack, bytes] : more.out) out[rack] += bytes;
  for (const auto& [rack, bytes] : more.in) in[rack] += bytes;
}

double Crossing::busiest() const {
  double most = 0;
  for (const auto& [rack, bytes] : out) most = std::max(most, bytes);
  for (const auto& [rack, bytes] : in) most = std::max(most, bytes);
  return most;
}

Assignment next_wave(const Problem& problem, const Assignment& target, Ration ration) {
  const double share = std::reduce(problem.bytes.begin(), problem.bytes.end(), 0.0) /
                       static_cast<double>(std::set(target.begin(), target.end()).size());
  const double room = ration.shares * share;
  auto newcomers = newcomers_in(problem, target);
  std::erase_if(newcomers, [&](const Newcomer& it) { return ration.seeding.contains(it.node); });

  Crossing all = ration.waiting;
  for (const auto& newcomer : newcomers) all.add(newcomer.seeds);
  // The last few would gain nothing by waiting.
  if (all.busiest() <= room + std::min(room, 2 * share) + share / 4) return target;

  double mean_left = 0;
  for (const auto& [rack, bytes] : all.in) mean_left += bytes / static_cast<double>(all.in.size());
  const auto must_wait = [&](const Newcomer& newcomer) {
    // A rack that has fallen behind would end alone, on an uplink that its halos fill by then.
    const double lag = std::max(0.0, mean_over(newcomer.seeds.in, all.in) - mean_left);
    const double limit = room - share / 4 + std::min(lag / 2, share);
    return ration.seeding.contains(newcomer.node) ||
           bytes_ahead(newcomer.seeds, ration.waiting) > limit;
  };
  auto times = times_in(problem);
  std::erase_if(newcomers, must_wait);
  while (!newcomers.empty()) {
    const Seconds slowest = std::ranges::max(times);
    const auto& next = *std::ranges::min_element(newcomers, {}, [&](const Newcomer& it) {
      return rank(it, all, share, relief(it, times, slowest));
    });
    for (const auto& [node, taken] : next.takes) times[node] -= taken;
    ration.waiting.add(next.seeds);
    ration.seeding.insert(next.node);
    std::erase_if(newcomers, must_wait);
  }
  Assignment wave = target;
  for (TileId tile = 0; tile < wave.size(); ++tile) {
    if (!ration.seeding.contains(wave[tile])) wave[tile] = problem.owners[tile];
  }
  return wave;
}

}  // namespace bellows::plan
