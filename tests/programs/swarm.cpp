// A different program with particles for each seed: any grid, two lists that are sent, and a field
// of any layout that is accumulated and then steers them through its halo. It can also compute its
// output on one array, without the runtime, as a reference. Only the digest shows the order in
// which items arrive and reals are added. Usage: swarm SEED ITERATIONS [plain]

#include <bellows/bellows.hpp>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <optional>
#include <random>
#include <string>

namespace {

using bellows::Box;
using bellows::Halo;
using bellows::Index;
using bellows::Triple;
using Word = std::uint32_t;

constexpr int kDeepest = 3;

Word mix(std::uint64_t a, std::uint64_t b) {
  return ((a * 0x9e3779b97f4a7c15 + b + 1) * 0xd6e8feb86659fd93) >> 32;
}

Word mix(std::uint64_t a, const Triple& at) {
  return mix(a, at[0] + (at[1] << 20) + (at[2] << 40));
}

/// It has padding.
struct Bee {
  Triple cell;
  Word mood;
};

struct Recipe {
  explicit Recipe(std::uint64_t seed) {
    std::mt19937_64 dice(seed);
    const auto below = [&](int count) { return static_cast<int>(dice() % count); };
    const int dimensions = 1 + below(3);
    for (int d = 0; d < dimensions; ++d) {
      all.upper[d] = Index{2} * (4 + below(dimensions == 3 ? 14 : dimensions == 2 ? 30 : 400));
      grid.extent.push_back(all.upper[d]);
      grid.periodic[d] = below(2) == 0;
      options.staggered[d] = below(3) == 0;
      options.coarsen[d] = 1 + below(4) / 3;
      for (Halo* halo : {&flights.front(), &flights.back(), &splash}) {
        halo->below[d] = below(kDeepest + 1);
        halo->above[d] = below(kDeepest + 1);
      }
    }
    width = 1 + below(2) * below(3);
    options.width_last = below(2) == 0;
    if (below(3) == 0) options.margin = Halo{.depth = kDeepest};
    sparsity = 1 + below(6);
  }

  /// A cell within `reach` of `from`. It may lie beyond any edge.
  static Triple near(Triple from, const Halo& reach, Word luck) {
    for (int d = 0; d < 3; ++d)
      from[d] += static_cast<int>(mix(luck, d) % (reach.reach(d, -1) + reach.reach(d, 1) + 1)) -
                 reach.reach(d, -1);
    return from;
  }

  Triple point_near(Triple cell, Word luck) const {
    for (int d = 0; d < 3; ++d) cell[d] /= options.coarsen[d];
    return near(cell, splash, luck);
  }

  /// `field(point, component)` gives a reference. The result is the bee's new cell, by either name.
  template <class In, class Out>
  Triple fly(Bee& bee, int list, In old, Out field) const {
    bee.mood = mix(bee.mood, old(point_near(bee.cell, bee.mood), bee.mood % width));
    field(point_near(bee.cell, bee.mood), bee.mood % width) += bee.mood;
    Triple to = near(bee.cell, flights[list], ~bee.mood);
    for (int d = 0; d < 3; ++d) {
      if (!grid.periodic[d]) to[d] = std::clamp<Index>(to[d], 0, all.upper[d] - 1);
      bee.cell[d] = (to[d] + all.upper[d]) % all.upper[d];
    }
    return bee.mood % 2 == 0 ? to : bee.cell;
  }

  /// Calls `add(list, bee)`.
  template <class Add>
  void hatch(const Box& box, Add add) const {
    box.for_each([&](Index i, Index j, Index k) {
      const Word luck = mix(1, {i, j, k});
      if (luck / 2 % sparsity == 0) add(luck % 2, Bee{{i, j, k}, luck});
    });
  }

  bellows::Grid grid;
  Box all;
  bellows::FieldOptions<Word> options{.coarsen = {1, 1, 1}};
  Index width = 1;
  std::array<Halo, 2> flights{{{.depth = 0}, {.depth = 0}}};
  Halo splash{.depth = 0, .corners = true};
  Word sparsity = 1;
};

std::string report(std::uint64_t iteration, std::int64_t sum) {
  return std::to_string(iteration) + " " + std::to_string(sum);
}

void run_plainly(const Recipe& recipe, std::uint64_t iterations) {
  using Field = std::map<std::pair<Triple, Index>, Word>;
  Word beyond = 0;
  const auto access = [&](Field& field) {
    return [&](Triple at, Index m) -> Word& {
      for (int d = 0; d < 3; ++d) {
        const Index cells = recipe.all.upper[d] / recipe.options.coarsen[d];
        if (recipe.grid.periodic[d]) at[d] = (at[d] + cells) % cells;
        if (at[d] < 0 || at[d] >= cells + recipe.options.staggered[d]) return beyond = 0;
      }
      return field[{at, m}];
    };
  };
  std::vector<std::pair<int, Bee>> bees;
  recipe.hatch(recipe.all, [&](int list, const Bee& bee) { bees.emplace_back(list, bee); });
  Field field;
  for (std::uint64_t iteration = 0; iteration < iterations; ++iteration) {
    Field old = std::exchange(field, {});
    std::int64_t sum = 0;
    for (auto& [list, bee] : bees) {
      sum += mix(bee.mood + list, bee.cell);
      recipe.fly(bee, list, access(old), access(field));
    }
    if (iteration % 8 == 7) std::puts(report(iteration, sum).c_str());
  }
}

int run_on_tiles(const Recipe& recipe, std::uint64_t iterations) {
  bellows::Program program(recipe.grid);
  const auto honey = program.field<Word>("honey", recipe.width, recipe.options);
  const auto wax = program.field<float>(
      "wax", {.staggered = recipe.options.staggered, .coarsen = recipe.options.coarsen});
  const std::array lists{program.tile_list<Bee>("bees"), program.tile_list<Bee>("drones")};
  const auto comb = program.field<float>("comb");
  const auto lid = program.field<float>("lid");
  program.tiles({.least = {8, 8, 8}, .most = {15, 15, 15}});
  // Between the flights, some supersteps that can be skewed.
  const auto build = program.phase("build")
                         .any_box()
                         .reads(comb, {.depth = 1})
                         .updates(lid)
                         .swaps(comb, lid)
                         .kernel([=](auto& tile) {
                           const auto in = tile.read(comb);
                           const auto out = tile.write(lid);
                           const Index up = recipe.grid.extent.size() > 1 ? 1 : 0;
                           tile.for_each([&](Index i, Index j, Index k) {
                             out(i, j, k) = (in(i - 1, j, k) + in(i, j + up, k)) / 2;
                           });
                         });
  const auto sum = program.sum<std::int64_t>();
  program.start([=](auto& tile) {
    recipe.hatch(tile.box(), [&](int list, Bee bee) { tile.write(lists[list]).push_back(bee); });
  });
  const auto fly = [=](auto& tile) {
    const auto in = tile.read(honey);
    const auto out = tile.write(honey);
    const auto reals = tile.write(wax);
    const auto old = [&](const Triple& at, Index m) { return in(at[0], at[1], at[2], m); };
    const auto field = [&](const Triple& at, Index m) -> Word& {
      reals(at[0], at[1], at[2]) += static_cast<float>(mix(out(at[0], at[1], at[2], m), at));
      return out(at[0], at[1], at[2], m);
    };
    const auto sown = tile.write(comb);
    tile.for_each(
        [&, old = tile.read(comb)](Index i, Index j, Index k) { sown(i, j, k) = old(i, j, k); });
    for (const auto& [cell, mood] : tile.read(lists[0]))
      sown(cell[0] + 1, cell[1], cell[2]) += static_cast<float>(mood % 7) - 3;
    for (int list = 0; list < 2; ++list)
      tile.migrate(lists[list], [&](Bee& bee) { return recipe.fly(bee, list, old, field); });
  };
  const auto flight = program.phase("fly")
                          .reads(honey, recipe.splash)
                          .updates(lists[0], lists[1])
                          .sends(lists[0], recipe.flights[0])
                          .accumulates(honey, recipe.splash)
                          .sends(lists[1], recipe.flights[1])
                          .accumulates(wax, recipe.splash)
                          .accumulates(comb)
                          .kernel(fly);
  const auto count =
      program.phase("count").reads(lists[0], lists[1]).reduces(sum).kernel([=](auto& tile) {
        for (int list = 0; list < 2; ++list) {
          for (const auto& [cell, mood] : tile.read(lists[list])) {
            if (tile.box().contains(cell[0], cell[1], cell[2]))
              tile.reduce(sum, mix(mood + list, cell));
          }
        }
      });
  program.loop([=](auto& loop) {
    if (loop.iteration() % 8 == 7) loop.emit(report(loop.iteration(), loop.run(count).result(sum)));
    for (int left = loop.iteration() % 4 == 1 ? 10 : 0; left > 0; --left) loop.run(build);
    return loop.run(flight).iteration() + 1 < iterations;
  });
  return program.run();
}

}  // namespace

int main(int argc, char** argv) {
  const Recipe recipe(std::atoll(argv[1]));
  if (argc == 3) return run_on_tiles(recipe, std::atoll(argv[2]));
  run_plainly(recipe, std::atoll(argv[2]));
}
