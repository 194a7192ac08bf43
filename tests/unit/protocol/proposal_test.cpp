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

}  // namespace
}  // namespace bellows::protocol
