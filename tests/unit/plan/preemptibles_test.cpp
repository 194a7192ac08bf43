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

// Stable nodes take over the lost tiles, and make room by passing cheap ones to their keepers.
TEST(Preemptibles, AreNotFilledWithCheapTilesByARecovery) {
  for (int seed = 0; seed < 8; ++seed) {
    Problem problem = skewed_fleet(seed);
    for (Node& node : problem.nodes) node.preemptible = false;
    const Assignment even = choose_owners(problem).value();
    for (NodeIndex node = kStable; node < kNodes; ++node) problem.nodes[node].preemptible = true;
    adopt(problem, even);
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
