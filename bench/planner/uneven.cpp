// Layouts for costly regions and slow nodes, known and measured.

#include "tables.hpp"
#include "unit/plan/closed_loop.hpp"

namespace bellows::plan::testing {
namespace {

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

}  // namespace

void balance() {
  print_heading(fmt::format("Uneven load, worst of {} seeds of four resizes.", kSeeds),
                {"Load", "Tiles", "Nodes", "Step time / greedy's", "after a rebalance",
                 "Peak bytes / mean", "Mean surface / even fresh"});
  uneven("3 small regions", cubes(16, 16, 16), 64, 3, 1.5, false);
  uneven("4 large regions", cubes(16, 16, 16), 64, 4, 3, false);
  uneven("3 regions", cubes(8, 8, 8), 16, 3, 1.5, false);
  uneven("a third at half speed", cubes(16, 16, 16), 64, 0, 0, true);
  uneven("both", cubes(16, 16, 16), 64, 4, 2.5, true);
  uneven("both", cubes(6, 6, 6), 16, 2, 1.5, true);
}

void costs() {
  print_heading("Twenty rounds of census and plan. True step time over greedy's, worst of 20 runs.",
                {"Load", "Tiles on nodes", "Noise", "After 1", "After 3", "After 20",
                 "Mean resizes in the first 3", "in the other 17"});
  for (const auto& [side, nodes] : {std::pair(16, 64), std::pair(6, 4)}) {
    const grid::Tiling tiling = cubes(side, side, side);
    closed_loop("even", tiling, nodes, 0, 1);
    closed_loop("3 regions", tiling, nodes, 3, 1);
    closed_loop("slow nodes", tiling, nodes, 0, 0.5);
    closed_loop("both", tiling, nodes, 3, 0.5);
  }
  closed_loop("a third crawl", cubes(8, 8, 8), 16, 0, 0.1);
}

}  // namespace bellows::plan::testing
