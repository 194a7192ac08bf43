// Prints the planner's figures: bytes moved, halo surface, balance, keepers, time and size.
// It takes a few minutes. `planner-bench NAME` prints one of the tables that main lists.
#include <fmt/core.h>

#include <chrono>
#include <functional>
#include <string>

#include "base/compress.hpp"
#include "plan/geometry.hpp"
#include "unit/plan/closed_loop.hpp"

namespace bellows::plan::testing {
namespace {

constexpr int kSeeds = 5;

double milliseconds(const std::function<void()>& run) {
  const auto start = std::chrono::steady_clock::now();
  run();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start)
      .count();
}

/// That of recursive bisection, whatever the planner itself makes of a fresh problem.
double fresh_surface(const Problem& problem) {
  std::vector<TileId> tiles(problem.work.size());
  std::iota(tiles.begin(), tiles.end(), 0);
  std::vector<Geometry::Part> parts;
  for (NodeIndex node = 0; node < problem.nodes.size(); ++node) parts.push_back({node, 1});
  Assignment owners(tiles.size());
  Geometry(problem.tiling).bisect(tiles, problem.work, parts, owners);
  return halo_surface(problem.tiling, owners);
}

/// 100 resizes, each to a size within `reach` of the last and from `low` to `high`.
void random_resizes(const grid::Tiling& tiling, int low, int high, int reach) {
  double most_moved = 0;
  double sum = 0;
  double worst_end = 0;
  double worst = 0;
  double peak_kept = 0;
  std::size_t most_keepers = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    std::mt19937 random(seed);
    Problem problem = settled(even_problem(tiling, (low + high) / 2));
    for (int resize = 1; resize <= 100; ++resize) {
      const int size = problem.nodes.size();
      const int from = std::max(low, size - reach);
      int to = from + random() % (std::min(high, size + reach) - from);
      resize_to(problem, to + (to >= size), random);
      const Assignment owners = choose_owners(problem).value();
      const double least = least_bytes(problem);
      if (least > 0) most_moved = std::max(most_moved, moved_bytes(problem, owners) / least);
      adopt(problem, owners);
      peak_kept = std::max(
          peak_kept, peak_bytes(problem, problem.keepers) / peak_bytes(problem, problem.owners));
      most_keepers = std::max(
          most_keepers, std::ranges::max(keeper_counts(problem, problem.owners, problem.keepers)));
      if (resize <= 50) continue;
      const double surface = halo_surface(tiling, problem.owners) / fresh_surface(problem);
      sum += surface;
      worst = std::max(worst, surface);
      if (resize == 100) worst_end = std::max(worst_end, surface);
    }
  }
  const auto& n = tiling.counts();
  fmt::print("| {}x{}x{} | {}-{} | {} | {:.3f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {} |\n", n[0],
             n[1], n[2], low, high, reach, most_moved, sum / kSeeds / 50, worst_end, worst,
             peak_kept, most_keepers);
}

void compactness() {
  fmt::print(
      "\nEven load, 100 random resizes, {} seeds. Surface is over a fresh layout's.\n\n"
      "| Tiles | Nodes | Largest step | Moved / least | Surface: mean of last 50 | worst at 100 "
      "| worst of last 50 | Peak kept / peak owned | Most keepers "
      "|\n|---|---|---|---|---|---|---|---|---|\n",
      kSeeds);
  for (const int reach : {128, 16, 2}) random_resizes(cubes(16, 16, 16), 16, 128, reach);
  for (const int reach : {128, 16}) random_resizes(cubes(16, 16, 8), 32, 128, reach);
  for (const int reach : {16, 2}) random_resizes(cubes(8, 8, 8), 2, 16, reach);
  random_resizes(cubes(16, 16, 16), 4, 32, 32);
  random_resizes(cubes(64, 64, 1), 16, 128, 128);
  random_resizes(cubes(6, 6, 6), 32, 128, 128);
}

/// An even load on tiles that differ in size, against bounds that pretend tiles can be cut.
void unequal_tiles(std::int64_t side, std::int64_t count, int most_nodes) {
  std::mt19937 random(1);
  Problem problem = settled(even_problem({{side, side, side}, {}, {count, count, count}}, 2));
  const double total = std::accumulate(problem.bytes.begin(), problem.bytes.end(), 0.0);
  double most_moved = 0;
  double over_greedy = 0;
  int restless = 0;
  for (int resize = 0; resize < 100; ++resize) {
    const std::size_t drawn = 2 + random() % (most_nodes - 2);
    const std::size_t size = drawn + (drawn >= problem.nodes.size());
    resize_to(problem, size, random);
    double least = 0;
    const auto bytes = bytes_on(problem, problem.owners);
    for (NodeIndex node = 0; node < bytes.size(); ++node) {
      least += std::max(0.0, bytes[node] - (problem.nodes[node].leaving ? 0 : total / size));
    }
    const Assignment owners = choose_owners(problem).value();
    most_moved = std::max(most_moved, moved_bytes(problem, owners) / least);
    over_greedy = std::max(over_greedy, step_time(problem, owners) / greedy_step_time(problem));
    adopt(problem, owners);
    restless += choose_owners(problem) != problem.owners;
  }
  fmt::print("| {}^3 | {}^3 | 2-{} | {:.3f} | {:.3f} | {} |\n", side, count, most_nodes, most_moved,
             over_greedy, restless);
}

void unequal() {
  fmt::print(
      "\nTiles of unequal size, worst of 100 resizes.\n\n"
      "| Cells | Tiles | Nodes | Moved / least | Step time / greedy's | Would move again |\n"
      "|---|---|---|---|---|---|\n");
  unequal_tiles(250, 12, 64);
  unequal_tiles(100, 8, 16);
  unequal_tiles(100, 6, 64);
  unequal_tiles(50, 4, 16);
}

/// One resize of a fresh layout, in racks of 16 that hold both old nodes and newcomers.
void single_resize(int from, int to) {
  std::mt19937 random(1);
  Problem problem = even_problem(cubes(16, 16, 16), from);
  const auto place = [&] {
    for (Node& node : problem.nodes) node.rack = node.host % (std::max(from, to) / 16);
  };
  place();
  problem = settled(problem);
  resize_to(problem, to, random);
  place();
  const Assignment owners = choose_owners(problem).value();
  std::vector<double> sent(problem.nodes.size());
  std::vector<double> received(problem.nodes.size());
  double across = 0;
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    const NodeIndex giver = problem.owners[tile];
    if (giver == owners[tile]) continue;
    ++sent[giver];
    ++received[owners[tile]];
    across += problem.nodes[giver].rack != problem.nodes[owners[tile]].rack;
  }
  const double moved = std::accumulate(sent.begin(), sent.end(), 0.0);
  adopt(problem, owners);
  fmt::print("| {} to {} | {} | {} | {} | {:.0f}% | {:.2f} |\n", from, to, moved,
             std::ranges::max(sent), std::ranges::max(received), 100 * across / moved,
             halo_surface(problem.tiling, problem.owners) / fresh_surface(problem));
}

void links() {
  fmt::print(
      "\nOne resize of 4,096 tiles.\n\n"
      "| Nodes | Tiles moved | Most sent | Most received | Across racks | Surface / fresh |\n"
      "|---|---|---|---|---|---|\n");
  for (const int to : {65, 80, 117, 128, 14}) single_resize(64, to);
  single_resize(128, 78);
  single_resize(4, 64);
}

/// The load becomes uneven under an even layout. Then the job doubles, and shrinks to a fifth.
void uneven(const char* name, const grid::Tiling& tiling, int nodes, int regions, double radius,
            bool slow_nodes) {
  double over_greedy = 0;
  double rebalanced = 0;
  double peak = 0;
  double surface = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    std::mt19937 random(seed);
    Problem problem = settled(even_problem(tiling, nodes));
    for (int i = 0; i < regions; ++i) add_hot_region(problem, radius, 10 + random() % 31, random);
    for (const int size : {nodes, 2 * nodes, nodes, std::max(2, nodes / 5)}) {
      resize_to(problem, size, random);
      for (std::size_t i = 0; slow_nodes && i < problem.nodes.size(); ++i) {
        problem.nodes[i].speed = problem.nodes[i].host % 3 == 0 ? 0.5 : 1;
      }
      const Assignment owners = choose_owners(problem).value();
      over_greedy = std::max(over_greedy, step_time(problem, owners) / greedy_step_time(problem));
      peak = std::max(peak, peak_bytes(problem, owners));
      adopt(problem, owners);
      // A wave gives old nodes nothing, so it can leave something to gain.
      problem = settled(problem);
      rebalanced =
          std::max(rebalanced, step_time(problem, problem.owners) / greedy_step_time(problem));
      surface += halo_surface(tiling, problem.owners) / fresh_surface(even_problem(tiling, size));
    }
  }
  fmt::print("| {} | {} | {} | {:.3f} | {:.3f} | {:.2f} | {:.2f} |\n", name, tiling.tile_count(),
             nodes, over_greedy, rebalanced, peak, surface / kSeeds / 4);
}

void balance() {
  fmt::print(
      "\nUneven load, worst of {} seeds of four resizes.\n\n"
      "| Load | Tiles | Nodes | Step time / greedy's | after a rebalance | Peak bytes / mean | "
      "Mean surface / even "
      "fresh |\n"
      "|---|---|---|---|---|---|---|\n",
      kSeeds);
  uneven("3 small regions", cubes(16, 16, 16), 64, 3, 1.5, false);
  uneven("4 large regions", cubes(16, 16, 16), 64, 4, 3, false);
  uneven("3 regions", cubes(8, 8, 8), 16, 3, 1.5, false);
  uneven("a third at half speed", cubes(16, 16, 16), 64, 0, 0, true);
  uneven("both", cubes(16, 16, 16), 64, 4, 2.5, true);
  uneven("both", cubes(6, 6, 6), 16, 2, 1.5, true);
}

void closed_loop(const char* name, const grid::Tiling& tiling, int nodes, int regions,
                 double slow_speed) {
  constexpr int kRuns = 20;
  for (const Noise& noise : {kPaced, kSharedCores}) {
    double after_one = 0;
    double after_three = 0;
    double at_end = 0;
    int early = 0;
    int late = 0;
    for (int seed = 0; seed < kRuns; ++seed) {
      std::mt19937 random(seed);
      Problem truth = settled(even_problem(tiling, nodes));
      for (int i = 0; i < regions; ++i) {
        add_hot_region(truth, tiling.counts()[0] / 5.5, 10 + random() % 31, random);
      }
      for (int node = 0; node < nodes; node += 3) truth.nodes[node].speed = slow_speed;
      ClosedLoop loop(truth, noise, seed);
      early += loop.rounds(1);
      after_one = std::max(after_one, loop.over_greedy());
      early += loop.rounds(2);
      after_three = std::max(after_three, loop.over_greedy());
      late += loop.rounds(17);
      at_end = std::max(at_end, loop.over_greedy());
    }
    fmt::print("| {} | {} on {} | {:.0f}% | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |\n", name,
               tiling.tile_count(), nodes, 100 * noise.tile, after_one, after_three, at_end,
               1.0 * early / kRuns, 1.0 * late / kRuns);
  }
}

void costs() {
  fmt::print(
      "\nTwenty rounds of census and plan. True step time over greedy's, worst of 20 runs.\n\n"
      "| Load | Tiles on nodes | Noise | After 1 | After 3 | After 20 | Mean resizes in the first "
      "3 "
      "| in the other 17 |\n|---|---|---|---|---|---|---|---|\n");
  for (const auto& [side, nodes] : {std::pair(16, 64), std::pair(6, 4)}) {
    const grid::Tiling tiling = cubes(side, side, side);
    closed_loop("even", tiling, nodes, 0, 1);
    closed_loop("3 regions", tiling, nodes, 3, 1);
    closed_loop("slow nodes", tiling, nodes, 0, 0.5);
    closed_loop("both", tiling, nodes, 3, 0.5);
  }
  closed_loop("a third crawl", cubes(8, 8, 8), 16, 0, 0.1);
}

/// As the ledger's record holds them: varints, compressed.
std::size_t packed_size(const Assignment& owners, const Assignment& keepers) {
  std::string plain;
  for (const Assignment* nodes : {&owners, &keepers}) {
    for (NodeIndex node : *nodes) {
      for (; node >= 128; node >>= 7) plain.push_back(static_cast<char>(node | 128));
      plain.push_back(static_cast<char>(node));
    }
  }
  return compress(plain).size();
}

void timed(const grid::Tiling& tiling, int nodes, bool skewed) {
  std::mt19937 random(1);
  Problem problem = even_problem(tiling, nodes);
  for (int i = 0; skewed && i < 4; ++i) {
    add_hot_region(problem, tiling.counts()[0] / 7.0, 10 * (i + 1), random);
  }
  for (const int size : {nodes, nodes / 2, nodes, nodes * 4 / 5, nodes, nodes / 5, nodes}) {
    const std::size_t from = problem.owners.empty() ? 0 : problem.nodes.size();
    resize_to(problem, size, random);
    for (Node& node : problem.nodes) node.rack = node.host % nodes / 16;
    Assignment owners;
    Assignment keepers;
    const double owners_ms = milliseconds([&] { owners = choose_owners(problem).value(); });
    const double keepers_ms = milliseconds([&] { keepers = choose_keepers(problem, owners); });
    fmt::print("| {} | {} | {} to {} | {:.3g} | {:.3g} | {} | {:.2f} |\n", tiling.tile_count(),
               skewed ? "skewed" : "even", from, size, owners_ms, keepers_ms,
               packed_size(owners, keepers), peak_bytes(problem, keepers));
    adopt(problem, owners);
  }
}

/// The largest job after a long life, when its layout is as ragged as it will get.
void aged() {
  std::mt19937 random(1);
  Problem problem = settled(even_problem(cubes(63, 63, 63), 2000));
  double slowest_ms = 0;
  std::size_t largest = 0;
  for (int resize = 0; resize < 100; ++resize) {
    resize_to(problem, 1200 + random() % 1201, random);
    slowest_ms = std::max(slowest_ms, milliseconds([&] { problem = settled(problem); }));
    largest = std::max(largest, packed_size(problem.owners, problem.keepers));
  }
  fmt::print(
      "\n250,047 tiles, 100 resizes between 1,200 and 2,400 nodes: slowest plan {:.0f} ms, "
      "largest layout {} bytes, surface {:.2f} of fresh at the end.\n",
      slowest_ms, largest, halo_surface(problem.tiling, problem.owners) / fresh_surface(problem));
}

void scale() {
  fmt::print(
      "\nOne plan after another, in racks of 16.\n\n"
      "| Tiles | Load | Nodes | Owners, ms | Keepers, ms | Compressed bytes | Peak kept / mean |\n"
      "|---|---|---|---|---|---|---|\n");
  timed(cubes(4, 3, 2), 6, false);
  timed(cubes(16, 16, 16), 128, false);
  for (const bool skewed : {false, true}) timed(cubes(63, 63, 63), 2400, skewed);
}

}  // namespace
}  // namespace bellows::plan::testing

int main(int argc, char** argv) {
  namespace bench = bellows::plan::testing;
  const std::pair<std::string, void (*)()> tables[] = {{"compactness", bench::compactness},
                                                       {"unequal", bench::unequal},
                                                       {"links", bench::links},
                                                       {"balance", bench::balance},
                                                       {"costs", bench::costs},
                                                       {"scale", bench::scale},
                                                       {"aged", bench::aged}};
  for (const auto& [name, print] : tables) {
    if (argc == 1 || name == argv[1]) print();
  }
}
