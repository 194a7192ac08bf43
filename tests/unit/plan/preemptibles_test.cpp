#include "plan/preemptibles.hpp"

#include <gtest/gtest.h>

#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

constexpr NodeIndex kNodes = 32;
constexpr NodeIndex kStable = 8;

/// Laid out before its costs were known. Three regions have over half of the work.
Problem skewed_fleet(int seed) {
  std::mt19937 random(seed);
  Problem problem = even_problem(cubes(12, 12, 12), kNodes);
  for (NodeIndex node = kStable; node < kNodes; ++node) problem.nodes[node].preemptible = true;
  problem = settled(problem);
  for (const double factor : {10, 20, 40}) add_hot_region(problem, 2, factor, random);
  return problem;
}

/// Balanced as if all nodes were stable.
Problem evenly_mixed_fleet(int seed) {
  Problem problem = skewed_fleet(seed);
  for (Node& node : problem.nodes) node.preemptible = false;
  const Assignment even = choose_owners(problem).value();
  for (NodeIndex node = kStable; node < kNodes; ++node) problem.nodes[node].preemptible = true;
  adopt(problem, even);
  return problem;
}

/// In even shares.
double bytes_on_a_preemptible(const Problem& problem, const Assignment& owners) {
  const auto bytes = bytes_on(problem, owners);
  return std::reduce(bytes.begin() + kStable, bytes.end()) / (kNodes - kStable) /
         (std::reduce(bytes.begin(), bytes.end()) / kNodes);
}

TEST(Preemptibles, GetTheCostlyTilesAndSoFewerBytesAtNoCostInTime) {
  for (int seed = 0; seed < 8; ++seed) {
    const Problem problem = skewed_fleet(seed);
    const Assignment owners = choose_owners(problem).value();
    EXPECT_LT(bytes_on_a_preemptible(problem, owners), 0.85) << seed;
    EXPECT_LT(step_time(problem, owners), 1.05 * greedy_step_time(problem)) << seed;
  }
}

TEST(Preemptibles, KeepTheirBytesIfStableNodesNeedTheirMemoryForCopies) {
  Problem problem = skewed_fleet(0);
  const auto share = std::reduce(problem.live_bytes.begin(), problem.live_bytes.end()) / kNodes;
  for (Node& node : problem.nodes) node.capacity_bytes = 9 * share;
  EXPECT_GT(bytes_on_a_preemptible(problem, choose_owners(problem).value()), 0.9);
}

TEST(Preemptibles, DoNotFillUpWithCheapTilesWhenOthersGo) {
  for (int seed = 0; seed < 8; ++seed) {
    Problem problem = settled(skewed_fleet(seed));
    const auto before = bytes_on(problem, problem.owners);
    for (NodeIndex node = kNodes - 6; node < kNodes; ++node) problem.nodes[node].leaving = true;
    const auto after = bytes_on(problem, choose_owners_sparingly(problem).value());
    const double share = std::reduce(after.begin(), after.end()) / (kNodes - 6);
    for (NodeIndex node = kStable; node < kNodes; ++node)
      ASSERT_LE(after[node], std::max(before[node], share)) << seed << ", node " << node;
  }
}

TEST(Preemptibles, ThatAreFullOfCheapTilesAreGivenCostlyOnes) {
  for (int seed = 0; seed < 8; ++seed) {
    Problem problem = evenly_mixed_fleet(seed);
    // Four have only cheap tiles, as many as they may. The others share out the rest evenly.
    const double cheap = std::ranges::min(problem.work);
    const auto most = most_bytes_to_give(problem);
    problem.frozen.resize(problem.owners.size());
    TileId tile = 0;
    for (NodeIndex node = kNodes - 4; node < kNodes; ++node) {
      std::ranges::replace(problem.owners, node, NodeIndex{0});
      problem.nodes[node].may_receive = false;
      for (std::uint64_t left = most[node] / problem.live_bytes[0]; left > 0; ++tile) {
        if (problem.work[tile] > cheap) continue;
        problem.owners[tile] = node;
        problem.frozen[tile] = true;
        --left;
      }
    }
    adopt(problem, choose_owners(problem).value());
    problem.frozen.clear();
    const auto held = bytes_on(problem, problem.owners);
    for (NodeIndex node = kStable; node < kNodes; ++node)
      problem.nodes[node].capacity_bytes = std::max<std::uint64_t>(most[node], held[node]);
    ASSERT_GT(step_time(problem, problem.owners), 1.05 * greedy_step_time(problem)) << seed;
    const auto owners = choose_owners_sparingly(problem);
    ASSERT_TRUE(owners) << seed;
    EXPECT_LT(step_time(problem, *owners), 0.96 * step_time(problem, problem.owners)) << seed;
  }
}

// In a stream some tiles are always on their way, and so frozen.
TEST(Preemptibles, ThatJoinTakeTheCostlyTilesOffStableNodes) {
  for (int seed = 0; seed < 8; ++seed) {
    Problem problem = evenly_mixed_fleet(seed);
    std::mt19937 random(seed);
    resize_to(problem, kNodes + 6, random);
    for (NodeIndex node = kNodes; node < kNodes + 6; ++node) problem.nodes[node].preemptible = true;
    for (const NodeIndex owner : problem.owners) problem.frozen.push_back(owner == kNodes - 1);
    const Assignment owners = choose_owners(problem).value();
    const auto costly_work_on_stable = [&](const Assignment& layout) {
      double work = 0;
      for (TileId tile = 0; tile < layout.size(); ++tile) {
        const bool is_costly = problem.work[tile] > 2 * std::ranges::min(problem.work);
        if (is_costly && layout[tile] < kStable) work += problem.work[tile];
      }
      return work;
    };
    EXPECT_LT(costly_work_on_stable(owners), 0.5 * costly_work_on_stable(problem.owners)) << seed;
  }
}

// Stable nodes take over the lost tiles, and make room by passing cheap ones to their keepers.
TEST(Preemptibles, AreNotFilledWithCheapTilesByARecovery) {
  for (int seed = 0; seed < 8; ++seed) {
    Problem problem = evenly_mixed_fleet(seed);
    const auto before = bytes_on(problem, problem.owners);

    constexpr NodeIndex kLeft = kNodes - 4;
    Holders holders(problem.owners.size());
    for (TileId tile = 0; tile < holders.size(); ++tile) {
      for (NodeIndex* node : {&problem.owners[tile], &problem.keepers[tile]}) {
        if (*node >= kLeft) *node = kNobody;
        if (*node != kNobody) holders[tile].push_back(*node);
      }
    }
    problem.nodes.resize(kLeft);
    const auto after =
        bytes_on(problem, spread_among(problem, holders, choose_owners_among(problem, holders)));
    const double share = std::reduce(after.begin(), after.end()) / kLeft;
    for (NodeIndex node = kStable; node < kLeft; ++node)
      ASSERT_LE(after[node], std::max(before[node], 1.1 * share)) << seed << ", node " << node;
  }
}

}  // namespace
}  // namespace bellows::plan::testing
