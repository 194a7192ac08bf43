#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <numeric>

#include <map>

#include "plan/geometry.hpp"
#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;

template <class Place>
Problem placed(std::size_t nodes, Place place) {
  Problem problem = even_problem(cubes(16, 16, 8), nodes);
  for (NodeIndex node = 0; node < nodes; ++node) place(problem.nodes[node], node);
  return settled(problem);
}

/// The part of the tiles for whose owner and keeper `holds` is true.
template <class Test>
double part_where(const Problem& problem, Test holds) {
  double count = 0;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    count += holds(problem.nodes[problem.owners[tile]], problem.nodes[problem.keepers[tile]]);
  }
  return count / problem.owners.size();
}

bool same_rack(const Node& owner, const Node& keeper) {
  return owner.rack == keeper.rack;
}

TEST(Keepers, StayEvenAndFewThroughResizes) {
  std::mt19937 random(1);
  Problem problem = placed(24, [](Node&, int) {});
  for (const int size : {14, 40, 41, 39, 64, 14, 20}) {
    resize_to(problem, size, random);
    problem = settled(problem);
    EXPECT_LE(peak_bytes(problem, problem.keepers), 1.07);
    EXPECT_THAT(keeper_counts(problem, problem.owners, problem.keepers), Each(AllOf(Ge(4), Le(8))));
    EXPECT_EQ(choose_keepers(problem, problem.owners), problem.keepers);
  }
}

TEST(Keepers, AreEvenThoughNearlyEveryTileIsALargePartOfItsNodesWork) {
  for (const int nodes : {300, 500, 600, 1000}) {
    std::mt19937 random(1);
    Problem problem = even_problem(cubes(16, 16, 8), nodes);
    for (double& work : problem.work) work *= random() % 50 == 0 ? 0.7 : 1;
    problem = settled(problem);
    EXPECT_LE(peak_bytes(problem, problem.keepers), 2.5) << nodes << " nodes";
  }
}

TEST(Keepers, AreEvenWithManyNodesOnFewHosts) {
  for (const int hosts : {2, 3, 5}) {
    const Problem problem = placed(30, [&](Node& node, int index) { node.host = index % hosts; });
    EXPECT_LE(peak_bytes(problem, problem.keepers), 1.05);
  }
}

/// The most tiles that one keeper would take over, if `together` consecutive nodes were lost.
int worst_takeover(const Problem& problem, int together) {
  std::map<std::pair<NodeIndex, NodeIndex>, int> taken;
  int worst = 0;
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    worst = std::max(worst, ++taken[{problem.owners[tile] / together, problem.keepers[tile]}]);
  }
  return worst;
}

TEST(Keepers, TakeOverLittleMoreFromAHostThanFromOneNode) {
  constexpr int kPerHost = 7;
  std::mt19937 random(1);
  Problem problem = even_problem(cubes(32, 16, 16), 0);
  for (int size = 37 * kPerHost; size <= 60 * kPerHost; size += kPerHost) {
    resize_to(problem, size, random);
    for (int node = 0; node < size; ++node) problem.nodes[node].host = node / kPerHost;
    problem = settled(problem);
    // An even spread of bytes comes first, so the last few tiles may go to a shared keeper.
    EXPECT_LT(worst_takeover(problem, kPerHost), 2 * worst_takeover(problem, 1)) << size;
  }
}

TEST(Keepers, AreInAnotherRackUnlessToldOtherwise) {
  Problem problem = placed(32, [](Node& node, int index) { node.rack = index / 8; });
  EXPECT_EQ(part_where(problem, same_rack), 0);
  EXPECT_LE(peak_bytes(problem, problem.keepers), 1.05);
  problem.keep_across_racks = false;
  problem = settled(problem);
  EXPECT_EQ(part_where(problem, same_rack), 1);
  EXPECT_LE(peak_bytes(problem, problem.keepers), 1.05);
}

TEST(Keepers, AreInAnotherRackThoughRacksDifferInSize) {
  for (const int larger : {3, 4}) {
    const Problem problem = placed(5, [&](Node& node, int index) { node.rack = index / larger; });
    EXPECT_EQ(part_where(problem, same_rack), 0);
  }
}

TEST(Keepers, OneSmallNodeDoesNotLeaveAnotherRackToKeepItself) {
  for (int large = 5; large <= 12; ++large) {
    Problem problem = even_problem(cubes(large + 4, 4, 5), large + 4);
    const double share = 20.0 * problem.bytes[0];
    for (int index = 0; index < 4; ++index) problem.nodes[index].rack = 1;
    problem.nodes[0].capacity_bytes = 4 * share;
    problem = settled(problem);
    EXPECT_EQ(part_where(problem, same_rack), 0) << large;
    EXPECT_LE(bytes_on(problem, problem.keepers)[0], 1.8 * share) << large;
  }
}

TEST(Keepers, NorIsItFilledPastItsMemoryForTheSakeOfRacks) {
  for (int large = 5; large <= 11; ++large) {
    for (const double room : {1.25, 1.5, 2.0, 2.5}) {
      Problem problem = even_problem(cubes(large + 3, 4, 5), large + 3);
      const double share = 20.0 * problem.bytes[0];
      for (int index = 0; index < 3; ++index) problem.nodes[index].rack = 1;
      problem.nodes[0].capacity_bytes = (3 + 2 * room) * share;
      problem = settled(problem);
      EXPECT_LE(bytes_on(problem, problem.keepers)[0] / share, room) << large;
    }
  }
}

TEST(Keepers, ASmallRackIsNotMadeToKeepALargeOne) {
  const Problem problem = placed(14, [](Node& node, int index) { node.rack = index / 12; });
  EXPECT_LE(peak_bytes(problem, problem.keepers), 1.05);
}

TEST(Keepers, ASmallRackIsKeptByOneThatItCannotKeep) {
  const auto both_in_small = [](const Node& a, const Node& b) { return a.rack + b.rack == 2; };
  for (int large = 10; large <= 30; ++large) {
    for (int small = 2; small <= large / 5; ++small) {
      for (const int preemptible : {0, small}) {
        const Problem problem = placed(large + small, [&](Node& node, int index) {
          node.rack = index / large;
          node.preemptible = index >= large + small - preemptible;
        });
        EXPECT_EQ(part_where(problem, both_in_small), 0) << large << " and " << small;
        EXPECT_LE(peak_bytes(problem, problem.keepers), 1.05);
      }
    }
  }
}

TEST(Keepers, PreemptibleNodesAreKeptOnOthersUpToAPoint) {
  const auto both = [](const Node& a, const Node& b) { return a.preemptible && b.preemptible; };
  const Problem half = placed(32, [](Node& node, int index) { node.preemptible = index >= 16; });
  EXPECT_LE(part_where(half, both), 0.01);
  EXPECT_LE(peak_bytes(half, half.keepers), 1.05);

  const Problem most = placed(32, [](Node& node, int index) { node.preemptible = index >= 8; });
  EXPECT_EQ(part_where(most, both), 0);
  EXPECT_LE(peak_bytes(most, most.keepers), 3 * 1.05);

  Problem nearly_all = placed(32, [](Node& node, int index) { node.preemptible = index >= 4; });
  EXPECT_EQ(part_where(nearly_all, both), 0);
  EXPECT_LE(peak_bytes(nearly_all, nearly_all.keepers), 7 * 1.05);

  const auto share = std::reduce(nearly_all.bytes.begin(), nearly_all.bytes.end()) / 32;
  nearly_all = placed(32, [&](Node& node, int index) {
    node.preemptible = index >= 4;
    node.capacity_bytes = 8 * share;
  });
  EXPECT_NEAR(part_where(nearly_all, both), 0.875 - 1.5 * 0.125, 0.03);
  EXPECT_LE(peak_bytes(nearly_all, nearly_all.keepers), 1.55);
}

TEST(Keepers, OneSmallStableNodeLeavesNoTileToThePreemptible) {
  const auto bytes = placed(32, [](Node&, int) {}).bytes;
  const Problem problem = placed(32, [&](Node& node, int index) {
    node.preemptible = index >= 8;
    if (index == 0) node.capacity_bytes = 8 * std::reduce(bytes.begin(), bytes.end()) / 32;
  });
  const auto both = [](const Node& a, const Node& b) { return a.preemptible && b.preemptible; };
  EXPECT_EQ(part_where(problem, both), 0);
  const double share = std::reduce(bytes.begin(), bytes.end()) / 32.0;
  EXPECT_LE(bytes_on(problem, problem.keepers)[0], 2.5 * share * 1.05);
  EXPECT_LE(peak_bytes(problem, problem.keepers), 21.5 / 7 * 1.05);
}

TEST(Keepers, StableNodesOfAnySizesKeepThePreemptibleWithinTheirMemory) {
  const auto both = [](const Node& a, const Node& b) { return a.preemptible && b.preemptible; };
  int with_room = 0;
  for (int seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const int stable = 2 + random() % 7;
    const int nodes = stable + 1 + random() % 24;
    const int racks = 1 + random() % 3;
    Problem problem = even_problem(cubes(nodes, 4, 5), nodes);
    problem.keep_across_racks = random() % 4 > 0;
    const double share = 20.0 * problem.bytes[0];
    // In shares. A node holds its live tiles, and two saves of those and of the ones that it keeps.
    std::vector<double> rooms;
    for (int index = 0; index < nodes; ++index) {
      Node& node = problem.nodes[index];
      node.rack = random() % racks;
      node.preemptible = index >= stable;
      if (node.preemptible) continue;
      rooms.push_back(random() % 2 == 0 ? 2 : 2 + random() % 12);
      node.capacity_bytes = share * (3 + 2 * rooms.back());
    }
    problem = settled(problem);
    if (std::reduce(rooms.begin(), rooms.end()) < nodes - stable) continue;
    ++with_room;
    EXPECT_EQ(part_where(problem, both), 0);
    EXPECT_TRUE(best_apartness(problem, problem.owners).outlives_preemption);
    const auto kept = bytes_on(problem, problem.keepers);
    // Copies that stay in their racks are shared out evenly in each, whatever the memory.
    if (racks > 1 && !problem.keep_across_racks) continue;
    for (int index = 0; index < stable; ++index)
      EXPECT_LE(kept[index] / share, rooms[index] + 0.75);
  }
  EXPECT_GT(with_room, 100);
}

// Node 1 is the only stable node that could keep the copies of the first host.
TEST(Keepers, RoomOnTheOwnersOwnHostIsNoReasonToOverfillASmallNode) {
  Problem problem = even_problem(cubes(18, 4, 5), 18);
  const double share = 20.0 * problem.bytes[0];
  for (NodeIndex index = 2; index < 18; ++index) {
    problem.nodes[index].preemptible = true;
    if (index < 10) problem.nodes[index].host = problem.nodes[0].host;
  }
  problem.nodes[1].capacity_bytes = 7 * share;
  problem = settled(problem);
  EXPECT_LE(bytes_on(problem, problem.keepers)[1], 2 * share);
}

TEST(Keepers, APreemptionIsLikelierThanTheLossOfARack) {
  const Problem problem = placed(9, [](Node& node, int index) {
    node.preemptible = index >= 5;
    node.rack = index / 7;
  });
  EXPECT_EQ(part_where(problem,
                       [](const Node& a, const Node& b) { return a.preemptible && b.preemptible; }),
            0);
}

// Nodes 0 and 2 are in one rack, and 1 and 3 in the other.
TEST(Keepers, PreemptibleNodesAreKeptOnOthersThoughOneRackHasMoreOfTheirTiles) {
  Problem problem = even_problem(cubes(6, 4, 1), 4);
  for (NodeIndex node = 0; node < 4; ++node) {
    problem.nodes[node].rack = node % 2;
    problem.nodes[node].preemptible = node >= 2;
  }
  for (TileId larger = 6; larger <= 9; ++larger) {
    problem.owners.clear();
    for (TileId tile = 0; tile < 24; ++tile)
      problem.owners.push_back(tile < 12 ? tile / 6 : tile < 12 + larger ? 2 : 3);
    problem.keepers.clear();
    problem.keepers = choose_keepers(problem, problem.owners);
    for (TileId tile = 12; tile < 24; ++tile) EXPECT_LT(problem.keepers[tile], 2u) << larger;
  }
}

TEST(Keepers, ARecoveryCopiesOnlyWhatWasLost) {
  Problem problem = placed(16, [](Node&, int) {});
  Assignment owners = problem.owners;
  problem.nodes.pop_back();
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    if (owners[tile] == 15)
      std::tie(owners[tile], problem.owners[tile]) = std::pair(problem.keepers[tile], kNobody);
    if (problem.keepers[tile] == 15) problem.keepers[tile] = kNobody;
  }
  const Assignment keepers = choose_keepers(problem, owners);
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    const NodeIndex before = problem.keepers[tile];
    if (before == kNobody || before == owners[tile]) continue;
    ASSERT_EQ(keepers[tile], before);
  }
  EXPECT_LE(peak_bytes(problem, keepers), 1.1);
}

}  // namespace
}  // namespace bellows::plan::testing
