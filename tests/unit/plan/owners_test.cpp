#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/geometry.hpp"
#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

std::vector<int> tile_counts(const Problem& problem, const Assignment& owners) {
  std::vector<int> counts(problem.nodes.size());
  for (const NodeIndex owner : owners) ++counts[owner];
  return counts;
}

Problem grown(Problem problem, std::size_t size) {
  std::mt19937 unused;
  resize_to(problem, size, unused);
  return problem;
}

TEST(Owners, AFreshLayoutIsCubesWhenItCanBe) {
  const Problem problem = settled(even_problem(cubes(8, 8, 8), 8));
  EXPECT_EQ(halo_surface(problem.tiling, problem.owners), 3 * 256 * 256);
}

TEST(Owners, SparesGetNothingWhenNoNodeHasTwoTiles) {
  const Problem problem = grown(settled(even_problem(cubes(2, 2, 1), 6)), 9);
  EXPECT_EQ(choose_owners(problem), problem.owners);
}

TEST(Owners, NoNodeIsLeftOutWhenThreadsOutnumberTiles) {
  for (std::size_t size = 2; size <= 24; ++size) {
    Problem problem = even_problem(grid::Tiling({37, 29, 23}, {}, {4, 3, 2}), size);
    for (Node& node : problem.nodes) node.speed = node.threads = 4;
    EXPECT_THAT(tile_counts(problem, choose_owners(problem).value()), Each(::testing::Gt(0)));
  }
}

TEST(Owners, EveryDonorSendsTheSameInAGrow) {
  const Problem problem = grown(settled(even_problem(cubes(8, 8, 8), 8)), 16);
  const Assignment owners = choose_owners(problem).value();
  EXPECT_THAT(tile_counts(problem, owners), Each(32));
  EXPECT_EQ(moved_bytes(problem, owners), 256 * problem.bytes[0]);
}

TEST(Owners, NewcomersDrawFromTheirOwnRack) {
  Problem problem = even_problem(cubes(8, 8, 8), 8);
  for (Node& node : problem.nodes) node.rack = node.host % 4;
  problem = grown(settled(problem), 16);
  for (Node& node : problem.nodes) node.rack = node.host % 4;
  const Assignment owners = choose_owners(problem).value();
  int across = 0;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    across += problem.nodes[owners[tile]].rack != problem.nodes[problem.owners[tile]].rack;
  }
  EXPECT_LE(across, 256 / 5);
}

TEST(Owners, StayCompactThroughAHundredResizes) {
  std::mt19937 random(1);
  Problem problem = settled(even_problem(cubes(8, 8, 8), 8));
  for (int resize = 0; resize < 100; ++resize) {
    resize_to(problem, 2 + random() % 15, random);
    problem = settled(problem);
  }
  const Problem fresh = settled(even_problem(problem.tiling, problem.nodes.size()));
  EXPECT_LE(halo_surface(problem.tiling, problem.owners),
            1.5 * halo_surface(problem.tiling, fresh.owners));
}

TEST(Owners, ASecondWaveLeavesTheFirstAloneAndTakesOnlyItsShare) {
  Problem problem = grown(settled(even_problem(cubes(6, 6, 6), 4)), 6);
  const Assignment first = choose_owners(problem).value();
  for (const NodeIndex owner : first) problem.frozen.push_back(owner >= 4);
  problem.owners = first;
  problem = grown(problem, 9);
  const auto counts = tile_counts(problem, choose_owners(problem).value());
  EXPECT_THAT(std::span(counts).subspan(4, 2), Each(36));
  for (int node = 6; node < 9; ++node) {
    EXPECT_GE(counts[node], 20);
    EXPECT_LE(counts[node], 24);
  }
}

TEST(Owners, ANewcomerGetsItsShareAmongAllWhoAreExpectedAndRelievesEveryOwner) {
  Problem problem = grown(settled(even_problem(cubes(6, 6, 6), 4)), 6);
  for (int node = 0; node < 4; ++node) problem.nodes[node].may_receive = false;
  problem.expected_nodes = 18;
  const auto counts = tile_counts(problem, choose_owners(problem).value());
  EXPECT_THAT(std::span(counts).first(4), Each(48));
  EXPECT_THAT(std::span(counts).last(2), Each(12));
}

TEST(Owners, ShadowsSurviveTheLossOfAnotherNewcomer) {
  Problem problem = grown(settled(even_problem(cubes(6, 6, 6), 4)), 8);
  const Assignment aborted = choose_owners(problem).value();
  problem.nodes.pop_back();
  for (const NodeIndex to : aborted) problem.shadows.push_back(to >= 4 && to < 7 ? to : kNobody);
  const Assignment owners = choose_owners(problem).value();
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (problem.shadows[tile] == kNobody) continue;
    ASSERT_EQ(owners[tile], problem.shadows[tile]);
  }
}

TEST(Owners, ShadowsDoNotOverloadANode) {
  Problem problem = grown(settled(even_problem(cubes(6, 6, 6), 2)), 4);
  problem.shadows.assign(216, 3);
  problem.nodes[0].may_receive = problem.nodes[1].may_receive = true;
  EXPECT_THAT(tile_counts(problem, choose_owners(problem).value()), Each(54));
}

TEST(Owners, FollowSpeed) {
  Problem problem = settled(even_problem(cubes(6, 6, 5), 4));
  problem.nodes[0].speed = problem.nodes[1].speed = 2;
  EXPECT_THAT(tile_counts(problem, choose_owners(problem).value()), ElementsAre(60, 60, 30, 30));
}

TEST(Owners, CostlyRegionsAreSharedSoThatBytesStayEven) {
  for (int seed = 0; seed < 5; ++seed) {
    std::mt19937 random(seed);
    Problem problem = settled(even_problem(cubes(12, 12, 12), 12));
    for (const double factor : {10, 25, 40}) add_hot_region(problem, 2, factor, random);
    const Assignment owners = choose_owners(problem).value();
    EXPECT_LE(step_time(problem, owners), 1.04 * greedy_step_time(problem));
    EXPECT_LE(peak_bytes(problem, owners), 1.2);
  }
}

TEST(Owners, ADoublingMovesTheOddCostlyTileRatherThanManyCheapOnes) {
  Problem problem = even_problem(cubes(8, 8, 8), 8);
  for (const TileId tile : {0, 100, 200, 300, 400, 500}) problem.work[tile] *= 30;
  problem = grown(settled(problem), 16);
  const Assignment owners = choose_owners(problem).value();
  EXPECT_LE(step_time(problem, owners), 1.04 * greedy_step_time(problem));
  // With the costly tiles left where they are, it is over half.
  EXPECT_LT(moved_bytes(problem, owners), 0.35 * 512 * problem.bytes[0]);
}

TEST(Owners, BytesAreLevelledWhereTimeIsFree) {
  Problem problem = even_problem(cubes(10, 4, 1), 4);
  problem.work[0] *= 100;
  problem.work[39] *= 30;
  EXPECT_THAT(tile_counts(problem, choose_owners(problem).value()),
              ::testing::UnorderedElementsAre(1, 13, 13, 13));
}

TEST(Owners, TheCostliestTileGoesToAFastThread) {
  Problem problem = even_problem(cubes(4, 4, 4), 2);
  problem.nodes[0] = {.speed = 4, .threads = 8};
  problem.work[5] *= 40;
  const Assignment owners = choose_owners(problem).value();
  EXPECT_EQ(owners[5], 1u);
  EXPECT_DOUBLE_EQ(step_time(problem, owners), problem.work[5]);
}

TEST(Owners, MemoryComesBeforeBalance) {
  Problem problem = settled(even_problem(cubes(4, 4, 4), 4));
  problem.nodes[0].capacity_bytes = 4 * problem.live_bytes[0];
  EXPECT_THAT(tile_counts(problem, choose_owners(problem).value()), ElementsAre(4, 20, 20, 20));
  for (Node& node : problem.nodes) node.capacity_bytes = 21 * problem.live_bytes[0];
  EXPECT_TRUE(fits(problem));
  problem.nodes[2].leaving = true;
  EXPECT_FALSE(fits(problem));
  EXPECT_EQ(choose_owners(problem), std::nullopt);
}

TEST(Owners, ALostNodesTilesAreSharedAmongTheirHolders) {
  Problem problem = even_problem(cubes(6, 1, 1), 2);
  problem.owners = {0, 0, kNobody, kNobody, kNobody, kNobody};
  const Assignment owners =
      choose_owners_among(problem, {{0}, {1, 0}, {0, 1}, {0, 1}, {0, 1}, {1}});
  EXPECT_THAT(tile_counts(problem, owners), ElementsAre(3, 3));
}

TEST(Owners, KeepersPassOnWhatALossWouldAddToThem) {
  constexpr NodeIndex kLeft = 249;
  Problem problem = even_problem(cubes(16, 16, 16), 256);
  for (NodeIndex node = 0; node < 256; ++node) problem.nodes[node].host = (255 - node) / 7;
  problem = settled(problem);
  std::vector<std::vector<NodeIndex>> holders(problem.owners.size());
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    for (const NodeIndex node : {problem.owners[tile], problem.keepers[tile]}) {
      if (node < kLeft) holders[tile].push_back(node);
    }
    if (problem.owners[tile] >= kLeft) problem.owners[tile] = kNobody;
  }
  problem.nodes.resize(kLeft);
  const Assignment taken_over = choose_owners_among(problem, holders);
  const Assignment owners = spread_among(problem, holders, taken_over);
  EXPECT_GE(std::ranges::max(tile_counts(problem, taken_over)), 20);
  EXPECT_EQ(std::ranges::max(tile_counts(problem, owners)), 17);
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    ASSERT_GT(std::ranges::count(holders[tile], owners[tile]), 0);
  }
  EXPECT_LE(moved_bytes(problem, owners), 2.5 * moved_bytes(problem, taken_over));
}

}  // namespace
}  // namespace bellows::plan::testing
