// Layouts for an even load.

#include "tables.hpp"

namespace bellows::plan::testing {
namespace {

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

}  // namespace

void compactness() {
  print_heading(
      fmt::format("Even load, 100 random resizes, {} seeds. Surface is over a fresh layout's.",
                  kSeeds),
      {"Tiles", "Nodes", "Largest step", "Moved / least", "Surface: mean of last 50",
       "worst at 100", "worst of last 50", "Peak kept / peak owned", "Most keepers"});
  for (const int reach : {128, 16, 2}) random_resizes(cubes(16, 16, 16), 16, 128, reach);
  for (const int reach : {128, 16}) random_resizes(cubes(16, 16, 8), 32, 128, reach);
  for (const int reach : {16, 2}) random_resizes(cubes(8, 8, 8), 2, 16, reach);
  random_resizes(cubes(16, 16, 16), 4, 32, 32);
  random_resizes(cubes(64, 64, 1), 16, 128, 128);
  random_resizes(cubes(6, 6, 6), 32, 128, 128);
}

void unequal() {
  print_heading(
      "Tiles of unequal size, worst of 100 resizes.",
      {"Cells", "Tiles", "Nodes", "Moved / least", "Step time / greedy's", "Would move again"});
  unequal_tiles(250, 12, 64);
  unequal_tiles(100, 8, 16);
  unequal_tiles(100, 6, 64);
  unequal_tiles(50, 4, 16);
}

void links() {
  print_heading("One resize of 4,096 tiles.", {"Nodes", "Tiles moved", "Most sent", "Most received",
                                               "Across racks", "Surface / fresh"});
  for (const int to : {65, 80, 117, 128, 14}) single_resize(64, to);
  single_resize(128, 78);
  single_resize(4, 64);
}

}  // namespace bellows::plan::testing
