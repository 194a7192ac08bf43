// Usage: faces SIDE STEPS. A box of SIDE x SIDE x 2 SIDE cells, for two nodes that each have one
// end of it. All their cells are in faces, and the kernel does little more than read every one of
// those.

#include <bellows/bellows.hpp>
#include <cstdint>
#include <cstdlib>

using bellows::Index;
using Cell = std::uint32_t;

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  const Index side = std::atol(argv[1]);
  const std::uint64_t steps = std::atol(argv[2]);
  const auto depth = static_cast<int>(side / 2);

  bellows::Program program({.extent = {side, side, 2 * side}, .periodic = {false, false, true}});
  const auto u = program.field<Cell>("u");
  const auto next = program.field<Cell>("next");
  program.start([=](auto& tile) {
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index k) { out(i, j, k) = i * 31 + j * 17 + k * k; });
  });

  auto phase = program.phase("sum");
  phase.reads(u, {.below = {0, 0, depth}, .above = {0, 0, depth}}).updates(next).swaps(u, next);
  const auto sum = phase.kernel([=](auto& tile) {
    const auto in = tile.read(u);
    const auto out = tile.write(next);
    const bellows::Box box = tile.box();
    for (Index n = 0; n < depth; ++n) {
      for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
        const Cell* below = &in(box.lower[0], j, box.lower[2] - 1 - n);
        const Cell* above = &in(box.lower[0], j, box.upper[2] + n);
        Cell* row = &out(box.lower[0], j, box.lower[2]);
        for (Index i = 0, size = box.size(0); i < size; ++i) row[i] += below[i] + 3 * above[i] + 1;
      }
    }
  });

  program.loop([=](auto& loop) {
    loop.run(sum);
    return loop.step() < steps;
  });
  return program.run();
}
