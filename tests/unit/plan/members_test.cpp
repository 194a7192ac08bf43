#include <gtest/gtest.h>

#include <set>

#include "plan/geometry.hpp"
#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

grid::Tiling members_of(Index members, const Triple& counts) {
  return {{32 * counts[0], 32 * counts[1], 32 * counts[2]}, {}, counts, {1, 1, 1}, members};
}

/// Beyond one for each member.
std::size_t extra_pieces(const Problem& problem) {
  std::set<std::pair<Index, NodeIndex>> pieces;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile)
    pieces.emplace(problem.tiling.member(tile), problem.owners[tile]);
  return pieces.size() - problem.tiling.members();
}

TEST(Members, MoveWholeAmongNodesThatDivideThem) {
  std::mt19937 random(1);
  Problem problem = settled(even_problem(members_of(24, {2, 3, 4}), 8));
  for (const std::size_t size : {4, 8, 2, 12, 3, 6}) {
    resize_to(problem, size, random);
    problem = settled(problem);
    EXPECT_EQ(halo_surface(problem.tiling, problem.owners), 0) << size;
  }
}

TEST(Members, AreCutOnlyWhereThatGainsMuchAndBecomeWholeAgain) {
  std::mt19937 random(1);
  Problem problem = settled(even_problem(members_of(24, {2, 3, 4}), 5));
  EXPECT_EQ(extra_pieces(problem), 0U);
  resize_to(problem, 16, random);
  problem = settled(problem);
  EXPECT_GT(extra_pieces(problem), 0U);
  EXPECT_LT(extra_pieces(problem), 16U);
  EXPECT_DOUBLE_EQ(peak_bytes(problem, problem.owners), 1);
  resize_to(problem, 8, random);
  EXPECT_EQ(extra_pieces(settled(problem)), 0U);
}

TEST(Members, StayWholeOnANodeThatIsALittleSlowButNotOnOneThatIsVery) {
  Problem problem = settled(even_problem(members_of(8, {1, 2, 4}), 8));
  problem.nodes[3].speed = 0.75;
  EXPECT_EQ(choose_owners(problem), problem.owners);
  problem.nodes[3].speed = 0.5;
  EXPECT_LE(std::ranges::count(choose_owners(problem).value(), 3), 5);
}

TEST(Members, CostATollOnlyWhenTheyAreFirstCut) {
  Problem problem = settled(even_problem(members_of(8, {1, 2, 4}), 8));
  Assignment cut = problem.owners;
  cut[1] = cut.back();
  Assignment moved = problem.owners;
  std::ranges::reverse(moved);
  EXPECT_GT(toll_of_cutting(problem, cut), 1.2);
  EXPECT_EQ(toll_of_cutting(problem, moved), 1);
  problem.owners = cut;
  EXPECT_EQ(toll_of_cutting(problem, cut), 1);
  Problem one = settled(even_problem(members_of(1, {1, 2, 4}), 1));
  EXPECT_EQ(toll_of_cutting(one, {0, 0, 0, 0, 1, 1, 1, 1}), 1);
}

TEST(Members, FollowNoNodeThatMayNotReceiveAndMoveNoFrozenTile) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    Problem problem = settled(even_problem(members_of(4 + round % 20, {2, 2, 1}), 2 + round % 7));
    for (int resize = 0; resize < 4; ++resize) {
      resize_to(problem, 1 + random() % 12, random);
      for (Node& node : problem.nodes) node.speed = 0.7 + 0.1 * static_cast<double>(random() % 7);
      problem.frozen.clear();
      for (const NodeIndex owner : problem.owners)
        problem.frozen.push_back(random() % 16 == 0 && !problem.nodes[owner].leaving);
      const Assignment owners = choose_owners(problem).value();
      for (TileId tile = 0; tile < owners.size(); ++tile) {
        ASSERT_FALSE(problem.nodes[owners[tile]].leaving);
        if (owners[tile] == problem.owners[tile]) continue;
        ASSERT_TRUE(problem.nodes[owners[tile]].receives() && !problem.frozen[tile]);
      }
      adopt(problem, owners);
    }
  }
}

TEST(Members, OfOneTileEachHaveNoFaces) {
  std::mt19937 random(1);
  Problem problem = settled(even_problem(members_of(120, {1, 1, 1}), 4));
  for (const std::size_t size : {8, 3}) {
    resize_to(problem, size, random);
    problem = settled(problem);
    EXPECT_EQ(std::ranges::count(problem.owners, 0), 120 / size);
  }
}

}  // namespace
}  // namespace bellows::plan::testing
