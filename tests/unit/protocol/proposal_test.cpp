#include "protocol/coordinator/resize/proposal.hpp"

#include <gtest/gtest.h>

namespace bellows::protocol {
namespace {

/// Sixteen tiles of one byte. Node 0 has ten, node 1 is leaving with six, and the others have none.
Situation after_a_loss(int nodes, std::uint64_t capacity) {
  Situation situation{{grid::Tiling({16, 1, 1}, {}, {16, 1, 1})}};
  auto& problem = situation.problem;
  problem.work.assign(16, 1);
  problem.bytes = problem.live_bytes = std::vector<std::uint64_t>(16, 1);
  for (TileId tile = 0; tile < 16; ++tile) problem.owners.push_back(tile < 10 ? 0 : 1);
  for (int node = 0; node < nodes; ++node) {
    problem.nodes.push_back({.capacity_bytes = capacity, .leaving = node == 1});
    situation.indices[node + 1] = node;
    situation.ids.push_back(node + 1);
  }
  plan::forbid_trades(problem);
  return situation;
}

TEST(Proposal, AnOverfullSurvivorNeitherGivesNorTakesInADrain) {
  const auto proposal = propose(after_a_loss(4, 6), Aim::kDrain, {});
  ASSERT_TRUE(proposal);
  EXPECT_EQ(proposal->resize.tiles_size(), 6);
  for (const TileId tile : proposal->resize.tiles()) EXPECT_GE(tile, 10);
  for (const NodeId node : proposal->resize.nodes()) EXPECT_NE(node, 1);
}

TEST(Proposal, BeingOverfullMakesNoRoomForAJobThatDoesNotFit) {
  EXPECT_FALSE(propose(after_a_loss(3, 6), Aim::kDrain, {}));
}

/// Five nodes with a superstep of 4 s each. The first has a tile of 2 s, and all others take 0.1 s.
Situation with_a_bulky_tile() {
  constexpr int kTiles = 181;
  Situation situation{{grid::Tiling({kTiles, 1, 1}, {}, {kTiles, 1, 1})}};
  auto& problem = situation.problem;
  problem.work.assign(kTiles, 0.1);
  problem.work[0] = 2;
  problem.bytes = problem.live_bytes = std::vector<std::uint64_t>(kTiles, 1);
  for (TileId tile = 0; tile < kTiles; ++tile) problem.owners.push_back((tile + 19) / 40);
  problem.nodes.resize(5);
  for (int node = 0; node < 5; ++node) {
    situation.indices[node + 1] = node;
    situation.ids.push_back(node + 1);
  }
  return situation;
}

TEST(Proposal, InAStreamASurvivorMakesRoomBeforeItTakesABulkyTile) {
  auto situation = with_a_bulky_tile();
  situation.problem.nodes[0].leaving = true;
  EXPECT_NEAR(propose(situation, Aim::kDrain)->step_after, 6, 0.01);
  const auto proposal = propose(situation, Aim::kDrain, {.is_sparing = true});
  EXPECT_LT(proposal->step_after, 5.15);
  EXPECT_EQ(proposal->second_round, std::set<TileId>{0});
}

TEST(Proposal, BalancingGivesTheSlowestNodeNothingUntilItIsRelieved) {
  auto situation = with_a_bulky_tile();
  situation.problem.nodes[0].speed = 0.1;
  const auto proposal = propose(situation, Aim::kBalance);
  EXPECT_LT(proposal->step_after, 5.3);
  for_each_move(proposal->resize, [&](TileId tile, NodeId to) {
    EXPECT_TRUE(to != situation.ids[0] || proposal->second_round.contains(tile)) << tile;
  });
}

TEST(Proposal, APreemptibleNodeIsNotFilledWithCheapTiles) {
  auto situation = with_a_bulky_tile();
  auto& problem = situation.problem;
  // Nodes 1 to 3 have bulky tiles that cannot move, and node 4 has all the cheap ones.
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    problem.owners[tile] = tile < 6 ? 1 + tile / 2 : 4;
    problem.work[tile] = tile < 6 ? 5 : 0.1;
    problem.frozen.push_back(tile < 6);
  }
  for (auto& node : problem.nodes) node.may_receive = false;
  problem.nodes[0] = {.preemptible = true};
  EXPECT_LE(propose(situation, Aim::kWave)->resize.tiles_size(), 42);
  problem.nodes[0].preemptible = false;
  EXPECT_GT(propose(situation, Aim::kWave)->resize.tiles_size(), 80);
}

}  // namespace
}  // namespace bellows::protocol
