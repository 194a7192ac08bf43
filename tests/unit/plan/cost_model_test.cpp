#include <gtest/gtest.h>

#include <numeric>

#include "closed_loop.hpp"

namespace bellows::plan::testing {
namespace {

constexpr int kSeeds = 5;

Problem even_job() {
  return settled(even_problem(cubes(10, 10, 10), 12));
}

Problem uneven_job(unsigned seed) {
  std::mt19937 random(seed);
  Problem job = even_job();
  for (const double factor : {10, 20, 40}) add_hot_region(job, 1.8, factor, random);
  for (const int node : {1, 5, 6}) job.nodes[node].speed = 0.5;
  return job;
}

TEST(CostModel, GoesByCellsUntilSomethingIsMeasured) {
  CostModel model({{5, 1, 1}, {}, {2, 1, 1}});
  EXPECT_DOUBLE_EQ(model.work()[1], 1.5 * model.work()[0]);
  EXPECT_EQ(model.speed(7), 1);
}

TEST(CostModel, IgnoresNonsense) {
  CostModel model(cubes(4, 1, 1));
  const std::vector<TileId> tiles = {0, 1, 2, 3, 99};
  model.observe(1, tiles, std::vector<float>{0.5, 0, -1, NAN, 7});
  for (const double work : model.work()) EXPECT_NEAR(work, 0.5, 1e-4);
}

TEST(CostModel, AnEvenLoadComesOutEven) {
  for (const Noise& noise : {kPaced, kSharedCores}) {
    for (int seed = 0; seed < kSeeds; ++seed) {
      ClosedLoop loop(even_job(), noise, seed);
      EXPECT_EQ(loop.rounds(10), 0);
      EXPECT_NEAR(loop.model.work()[0] / loop.truth.work[0], 1, 0.1);
    }
  }
}

TEST(CostModel, SeesASlowNodeAndACostlyRegionAtTheFirstCensus) {
  for (const Noise& noise : {kPaced, kSharedCores}) {
    ClosedLoop loop(uneven_job(1), noise, 1);
    loop.census();
    EXPECT_NEAR(loop.model.speed(ClosedLoop::id(loop.truth.nodes[5])), 0.5, 0.1);
    EXPECT_EQ(loop.model.speed(ClosedLoop::id(loop.truth.nodes[0])), 1);
    const auto work = loop.model.work();
    for (TileId tile = 0; tile < work.size(); ++tile) {
      ASSERT_EQ(work[tile] > 0.15, loop.truth.work[tile] > 0.15) << tile;
    }
  }
}

TEST(CostModel, ALoneTileThatCoolsDoesNotMakeItsNodeFast) {
  CostModel model(cubes(41, 1, 1));
  const auto census = [&](float hot_s) {
    for (NodeId node = 1; node <= 5; ++node) {
      std::vector<TileId> tiles(8);
      std::iota(tiles.begin(), tiles.end(), 8 * (node - 1));
      model.observe(node, tiles, std::vector<float>(8, 0.5));
    }
    model.observe(6, std::vector<TileId>{40}, std::vector<float>{hot_s});
    return model.speed(6);
  };
  for (const float hot_s : {4.5F, 4.5F, 1.5F, 1.5F}) EXPECT_LT(census(hot_s), 1.1);
}

TEST(CostModel, PacedJobsSettleAtOnce) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    ClosedLoop loop(uneven_job(seed), kPaced, seed);
    loop.rounds(2);
    EXPECT_LE(loop.over_greedy(), 1.05);
    EXPECT_EQ(loop.rounds(15), 0);
  }
}

TEST(CostModel, NoisyJobsSettleToo) {
  int late_resizes = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    ClosedLoop loop(uneven_job(seed), kSharedCores, seed);
    loop.rounds(10);
    late_resizes += loop.rounds(20);
    EXPECT_LE(loop.over_greedy(), 1.1);
  }
  EXPECT_LE(late_resizes, kSeeds);
}

TEST(CostModel, ACrawlingNodeIsUnmaskedOnceItsTilesMove) {
  ClosedLoop loop(even_job(), kPaced, 1);
  loop.truth.nodes[3].speed = 0.1;
  loop.rounds(3);
  EXPECT_NEAR(loop.model.speed(ClosedLoop::id(loop.truth.nodes[3])), 0.1, 0.01);
  EXPECT_LE(loop.over_greedy(), 1.05);
  EXPECT_EQ(loop.rounds(5), 0);
}

TEST(CostModel, FollowsChanges) {
  ClosedLoop loop(uneven_job(1), kPaced, 1);
  loop.rounds(5);
  for (double& work : loop.truth.work) work *= 3;
  EXPECT_EQ(loop.rounds(2), 0);

  loop.truth.work = uneven_job(2).work;
  loop.truth.nodes[5].speed = 1;
  loop.truth.nodes[7].speed = 0.5;
  loop.rounds(3);
  EXPECT_LE(loop.over_greedy(), 1.05);
}

TEST(CostModel, KeepsWhatItKnowsThroughResizes) {
  std::mt19937 random(1);
  ClosedLoop loop(uneven_job(1), kPaced, 1);
  loop.rounds(2);
  for (const int size : {20, 7, 14}) {
    resize_to(loop.truth, size, random);
    for (const Node& node : loop.truth.nodes) {
      if (node.leaving) loop.model.forget(ClosedLoop::id(node));
    }
    loop.replan();
    EXPECT_LE(loop.over_greedy(), 1.1);
    EXPECT_LE(loop.rounds(3), 1);
  }
}

}  // namespace
}  // namespace bellows::plan::testing
