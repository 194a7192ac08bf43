#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

int pick(int low, int high) {
  return *rc::gen::resize(100, rc::gen::inRange(low, high + 1));
}

grid::Tiling any_tiling(bool equal_tiles) {
  Triple counts = {1, 1, 1};
  Triple extent = {1, 1, 1};
  std::array<bool, 3> periodic{};
  for (int d = pick(0, 2); d >= 0; --d) {
    counts[d] = pick(1, 7);
    extent[d] = counts[d] * pick(2, 9) + (equal_tiles ? 0 : pick(0, counts[d] - 1));
    periodic[d] = pick(0, 1);
  }
  return {extent, periodic, counts};
}

/// Anything goes: costs, speeds, memory, hosts, and a layout that no planner would have made.
Problem any_problem() {
  Problem problem = even_problem(any_tiling(pick(0, 1)), pick(1, 12));
  std::mt19937 random(pick(0, 1'000'000));
  const auto rarely = [&](bool at_all) { return at_all && random() % 4 == 0; };
  const auto any_node = [&] { return NodeIndex(random() % problem.nodes.size()); };
  const bool skewed = pick(0, 1), tight = pick(0, 1), wave = pick(0, 3) == 0, lost = pick(0, 1);
  const int hosts = pick(1, 12);
  const auto total = std::accumulate(problem.bytes.begin(), problem.bytes.end(), std::uint64_t{0});
  for (Node& node : problem.nodes) {
    node.threads = rarely(skewed) ? 4 : 1;
    node.speed = node.threads * (rarely(skewed) ? 0.5 : 1);
    if (tight) node.capacity_bytes = total * (2 + random() % 9) / 4 / problem.nodes.size();
    node.host = random() % hosts;
    node.rack = node.host / 3;
    node.leaving = rarely(true);
    node.may_receive = !rarely(wave);
    node.preemptible = rarely(true);
  }
  const bool fresh = pick(0, 4) == 0;
  for (double& work : problem.work) {
    if (rarely(skewed)) work *= random() % 40;
    if (fresh) continue;
    problem.owners.push_back(rarely(lost) ? kNobody : any_node());
    problem.keepers.push_back(rarely(lost) ? kNobody : any_node());
    problem.shadows.push_back(rarely(true) ? any_node() : kNobody);
    problem.frozen.push_back(rarely(wave));
  }
  problem.keep_across_racks = pick(0, 1);
  return problem;
}

void check_owners(const Problem& problem, const Assignment& owners) {
  RC_ASSERT(owners.size() == problem.work.size());
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    RC_ASSERT(owners[tile] < problem.nodes.size());
    RC_ASSERT(!problem.nodes[owners[tile]].leaving);
    const NodeIndex before = problem.owners.empty() ? kNobody : problem.owners[tile];
    if (owners[tile] == before) continue;
    RC_ASSERT(problem.nodes[owners[tile]].may_receive);
    if (before != kNobody && !problem.nodes[before].leaving) RC_ASSERT(!problem.frozen[tile]);
  }
  const auto bytes = bytes_on(problem, owners);
  for (NodeIndex node = 0; node < bytes.size(); ++node) {
    RC_ASSERT(bytes[node] <= problem.nodes[node].capacity_bytes);
  }
}

TEST(PlanProperties, OwnersObeyEveryConstraint) {
  EXPECT_TRUE(rc::check([] {
    const Problem problem = any_problem();
    const auto owners = choose_owners(problem);
    RC_ASSERT(owners == choose_owners(problem));
    if (owners) check_owners(problem, *owners);
    const bool free = std::ranges::all_of(problem.nodes, &Node::may_receive) &&
                      std::ranges::count(problem.frozen, true) == 0;
    if (free) RC_ASSERT(owners.has_value() == fits(problem));
  }));
}

TEST(PlanProperties, KeepersOwnTilesAndAreOnAnotherHostIfThereIsOne) {
  EXPECT_TRUE(rc::check([] {
    const Problem problem = any_problem();
    Assignment owners;
    for (std::size_t i = 0; i < problem.work.size(); ++i) {
      owners.push_back(pick(0, problem.nodes.size() - 1));
    }
    const std::set<NodeIndex> working(owners.begin(), owners.end());
    const Assignment keepers = choose_keepers(problem, owners);
    for (TileId tile = 0; tile < owners.size(); ++tile) {
      const auto apart = [&](NodeIndex node) {
        return problem.nodes[node].host != problem.nodes[owners[tile]].host;
      };
      const auto good = [&](NodeIndex node) { return apart(node) && !problem.nodes[node].leaving; };
      RC_ASSERT(working.contains(keepers[tile]));
      RC_ASSERT((keepers[tile] == owners[tile]) == (working.size() == 1));
      RC_ASSERT(apart(keepers[tile]) == std::ranges::any_of(working, apart));
      RC_ASSERT(good(keepers[tile]) == std::ranges::any_of(working, good));
    }
  }));
}

TEST(PlanProperties, EvenLoadsBalanceToOneTileByNearlyTheFewestMoves) {
  EXPECT_TRUE(rc::check([] {
    Problem problem = settled(even_problem(any_tiling(true), pick(1, 20)));
    std::mt19937 random(pick(0, 1'000'000));
    for (int resize = 0; resize < 8; ++resize) {
      resize_to(problem, pick(1, 20), random);
      const Assignment owners = choose_owners(problem).value();
      RC_ASSERT(moved_bytes(problem, owners) <= 1.1 * least_bytes(problem));
      adopt(problem, owners);
      const auto [least, most] = std::ranges::minmax(bytes_on(problem, problem.owners));
      RC_ASSERT(most - least <= problem.bytes[0]);
      RC_ASSERT(choose_owners(problem) == problem.owners);
    }
  }));
}

TEST(PlanProperties, RecoveryChoosesOnlyAmongHolders) {
  EXPECT_TRUE(rc::check([] {
    const Problem problem = any_problem();
    const int last = problem.nodes.size() - 1;
    std::vector<std::vector<NodeIndex>> holders(problem.work.size());
    for (auto& list : holders) list = {NodeIndex(pick(0, last)), NodeIndex(pick(0, last))};
    const Assignment owners = choose_owners_among(problem, holders);
    const auto stays = [&](NodeIndex node) { return !problem.nodes[node].leaving; };
    for (TileId tile = 0; tile < owners.size(); ++tile) {
      RC_ASSERT(std::ranges::count(holders[tile], owners[tile]) > 0);
      RC_ASSERT(stays(owners[tile]) == std::ranges::any_of(holders[tile], stays));
      const NodeIndex before = problem.owners.empty() ? kNobody : problem.owners[tile];
      if (std::ranges::count(holders[tile], before) > 0 && stays(before)) {
        RC_ASSERT(owners[tile] == before);
      }
    }
  }));
}

}  // namespace
}  // namespace bellows::plan::testing
