// Heat spreads from a hot square through a plate whose edges are kept cold.
// Usage: heat [SIZE [STEPS]]

#include <bellows/bellows.hpp>
#include <cstdlib>

using bellows::Index;

int main(int argc, char** argv) {
  const Index size = argc > 1 ? std::atol(argv[1]) : 512;
  const std::uint64_t steps = argc > 2 ? std::atol(argv[2]) : 1000;

  bellows::Program program({.extent = {size, size}});
  const auto u = program.field<double>("u", {.outside = 0.0});

  program.start([=](auto& tile) {
    const bellows::Box hot{{size / 4, size / 4, 0}, {size / 2, size / 2, 1}};
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = hot.contains(i, j) ? 100.0 : 0.0; });
  });

  const auto diffuse =
      program.phase("diffuse").reads(u, {.depth = 1}).writes(u).any_box().kernel([=](auto& tile) {
        const auto in = tile.read(u);
        const auto out = tile.write(u);
        tile.for_each([&](Index i, Index j, Index) {
          const double around = in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1);
          out(i, j) = in(i, j) + 0.2 * (around - 4.0 * in(i, j));
        });
      });

  program.loop([=](auto& loop) { return loop.run(diffuse).step() < steps; });
  program.expect_steps(steps);
  return program.run();
}
