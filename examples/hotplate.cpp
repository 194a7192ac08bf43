// The README's program.

#include <bellows/bellows.hpp>

int main() {
  bellows::Program program({.extent = {1024, 1024}});
  const auto u = program.field<double>("u", {.outside = 100.0});  // A cold plate, with hot edges.

  const auto diffuse =
      program.phase("diffuse").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
        const auto in = tile.read(u);
        const auto out = tile.write(u);
        tile.for_each([&](auto i, auto j, auto) {
          out(i, j) = (in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1)) / 4;
        });
      });

  program.loop([=](auto& loop) { return loop.run(diffuse).step() < 50'000; });
  return program.run();
}
