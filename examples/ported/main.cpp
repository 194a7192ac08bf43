// The heat example again, around a C kernel as an MPI code would have it. See docs/porting.md.
// Usage: ported [SIZE [STEPS]]

#include <bellows/bellows.hpp>
#include <cstdlib>
#include <string>

#include "diffuse.h"

using bellows::Index;

int main(int argc, char** argv) {
  const Index size = argc > 1 ? std::atol(argv[1]) : 512;
  const std::uint64_t steps = argc > 2 ? std::atol(argv[2]) : 1000;

  bellows::Program program({.extent = {size, size}});
  const auto u = program.field<double>("u", {.outside = 0.0});
  const auto warm = program.sum<std::int64_t>("warm");

  program.start([=](auto& tile) {
    const bellows::Box hot{{size / 4, size / 4, 0}, {size / 2, size / 2, 1}};
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = hot.contains(i, j) ? 100.0 : 0.0; });
  });

  const auto on_tile = [=](auto& tile) {
    const bellows::Box& box = tile.box();
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    tile.reduce(warm, diffuse(in.data(), out.data(), box.size(0), box.size(1), in.stride(1), 1.0));
  };
  const auto sweep = program.phase("sweep")
                         .reads(u, {.depth = 1})
                         .overwrites(u)
                         .reduces(warm)
                         .any_box()
                         .kernel(on_tile);

  program.loop([=](auto& loop) {
    loop.run(sweep);
    if (loop.step() % 100 == 0) loop.emit("warm cells: " + std::to_string(loop.result(warm)));
    return loop.step() < steps;
  });
  program.expect_steps(steps);
  return program.run();
}
