#include <gtest/gtest.h>

#include <array>

#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

/// The superstep just after the loss of one node, over the best that moving tiles could give.
double overload_without(Problem problem, NodeIndex lost) {
  std::vector<std::vector<NodeIndex>> holders(problem.owners.size());
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    for (NodeIndex* node : {&problem.owners[tile], &problem.keepers[tile]}) {
      *node = *node == lost ? kNobody : *node - (*node > lost ? 1 : 0);
      if (*node != kNobody) holders[tile].push_back(*node);
    }
  }
  problem.nodes.erase(problem.nodes.begin() + lost);
  const auto owners = spread_among(problem, holders, choose_owners_among(problem, holders));
  for (TileId tile = 0; tile < owners.size(); ++tile)
    EXPECT_GT(std::ranges::count(holders[tile], owners[tile]), 0);
  return step_time(problem, owners) / greedy_step_time(problem);
}

// A few tiles are each most of a node's share, so whoever takes one over must shed many others.
TEST(Recovery, NoSurvivorIsLeftWithTwoSharesOfUnevenWork) {
  for (const auto [side, nodes, seeds] : {std::array{8, 24, 10}, {8, 48, 10}, {16, 200, 2}}) {
    for (int seed = 0; seed < seeds; ++seed) {
      std::mt19937 random(seed);
      Problem problem = even_problem(cubes(side, side, side), nodes);
      for (const double factor : {10, 20, 40}) add_hot_region(problem, side / 8.0, factor, random);
      problem = settled(problem);
      for (NodeIndex lost = 0; lost < problem.nodes.size(); ++lost)
        ASSERT_LT(overload_without(problem, lost), 1.25) << nodes << " nodes, seed " << seed;
    }
  }
}

}  // namespace
}  // namespace bellows::plan::testing
