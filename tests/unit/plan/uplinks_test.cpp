#include "plan/uplinks.hpp"

#include <gtest/gtest.h>

#include "plan/geometry.hpp"
#include "problems.hpp"

namespace bellows::plan::testing {
namespace {

constexpr std::uint32_t kRackNodes = 16;

/// A periodic grid on four racks, to be doubled onto four more.
Problem doubling() {
  Problem problem = even_problem({{512, 512, 512}, {true, true, true}, {16, 16, 16}}, 64);
  for (Node& node : problem.nodes) node.rack = node.host / kRackNodes;
  problem = settled(problem);
  std::mt19937 unused;
  resize_to(problem, 128, unused);
  for (Node& node : problem.nodes) node.rack = node.host / kRackNodes;
  return problem;
}

double rack_surface(const Problem& problem, Assignment owners) {
  for (NodeIndex& owner : owners) owner = problem.nodes[owner].rack;
  return halo_surface(problem.tiling, owners);
}

Crossing crossing(const Problem& problem, const Assignment& owners) {
  Crossing all;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    all.add(problem.nodes[problem.owners[tile]], problem.nodes[owners[tile]], problem.bytes[tile]);
  }
  return all;
}

TEST(Uplinks, ARacksNewcomersGetAdjoiningTiles) {
  const Problem problem = doubling();
  Problem fresh = problem;
  fresh.owners = fresh.keepers = {};
  for (Node& node : fresh.nodes) node.may_receive = true;
  // Planned with no regard for the faces between racks, it is over 2.
  EXPECT_LT(rack_surface(problem, choose_owners(problem).value()),
            1.6 * rack_surface(problem, choose_owners(fresh).value()));
}

TEST(Uplinks, WavesOfWholeNewcomersKeepToTheirRationAndEndOnTheTarget) {
  Problem problem = doubling();
  const Assignment target = choose_owners(problem).value();
  const auto shares = bytes_on(problem, target);
  int waves = 0;
  for (; problem.owners != target && waves < 20; ++waves) {
    const Assignment wave = next_wave(problem, target, {.shares = 2});
    EXPECT_LE(crossing(problem, wave).busiest(), 4 * shares[0]);
    const auto held = bytes_on(problem, wave);
    for (NodeIndex node = 64; node < 128; ++node) {
      EXPECT_TRUE(held[node] == 0 || held[node] == shares[node]);
    }
    problem.owners = wave;
  }
  EXPECT_EQ(problem.owners, target);
  EXPECT_GE(waves, 4);
}

TEST(Uplinks, TheSuperstepShortensBeforeAllHaveJoined) {
  Problem problem = doubling();
  const Assignment target = choose_owners(problem).value();
  const Seconds before = step_time(problem, problem.owners);
  while (std::set(problem.owners.begin(), problem.owners.end()).size() < 104) {
    problem.owners = next_wave(problem, target, {.shares = 1});
  }
  EXPECT_LT(step_time(problem, problem.owners), 0.9 * before);
}

TEST(Uplinks, FullUplinksPutOffAllButThoseWhoHaveBegun) {
  const Problem problem = doubling();
  const Assignment target = choose_owners(problem).value();
  const Assignment wave = next_wave(problem, target, {2, crossing(problem, target), {70}});
  for (TileId tile = 0; tile < wave.size(); ++tile) {
    EXPECT_EQ(wave[tile], target[tile] == 70 ? 70 : problem.owners[tile]);
  }
}

TEST(Uplinks, NewcomersWhoseSeedsStayInTheirRackAreNotPutOff) {
  Problem problem = doubling();
  const Assignment target = choose_owners(problem).value();
  for (Node& node : problem.nodes) node.rack = 0;
  EXPECT_EQ(next_wave(problem, target, {.shares = 1}), target);
}

}  // namespace
}  // namespace bellows::plan::testing
