// How long plans take, and how large layouts get.

#include <functional>
#include <string>

#include "base/clock.hpp"
#include "base/compress.hpp"
#include "tables.hpp"

namespace bellows::plan::testing {
namespace {

double milliseconds(const std::function<void()>& run) {
  const Seconds began = steady_seconds();
  run();
  return 1000 * (steady_seconds() - began);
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

}  // namespace

void scale() {
  print_heading("One plan after another, in racks of 16.",
                {"Tiles", "Load", "Nodes", "Owners, ms", "Keepers, ms", "Compressed bytes",
                 "Peak kept / mean"});
  timed(cubes(4, 3, 2), 6, false);
  timed(cubes(16, 16, 16), 128, false);
  for (const bool skewed : {false, true}) timed(cubes(63, 63, 63), 2400, skewed);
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

}  // namespace bellows::plan::testing
