// Usage: plate SIDE STEPS [reducing|swapping]. With the first, every superstep ends in a reduction,
// and so in a barrier. With the second it has two fields, as its MPI twin has, and can be skewed.
// One more superstep at the end prints a checksum.

#include "plate.hpp"

#include <bellows/bellows.hpp>
#include <cstdlib>
#include <string>

using bellows::Index;

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  const Index side = std::atol(argv[1]);
  const std::uint64_t steps = std::atol(argv[2]);
  const bool swaps = argc > 3 && std::string(argv[3]) == "swapping";
  const bool reduces = argc > 3 && !swaps;

  bellows::Program program({.extent = {side, side}});
  const auto u = program.field<double>("u");
  const auto next = swaps ? program.field<double>("next") : u;
  const auto corner = program.max<double>();
  const auto checksum = program.sum<std::int64_t>();
  program.start([=](auto& tile) {
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = plate::first_value(i, j); });
  });

  auto phase = program.phase("diffuse");
  if (reduces) phase.reduces(corner);
  swaps ? phase.any_box().updates(next).swaps(u, next) : phase.overwrites(u);
  const auto diffuse = phase.reads(u, {.depth = 1}).kernel([=](auto& tile) {
    const auto out = tile.write(next);
    plate::diffuse(tile.read(u).data(), out.data(), tile.box().size(0), tile.box().size(1),
                   out.stride(1));
    if (reduces) tile.reduce(corner, *out.data());
  });
  const auto check = program.phase("check").reads(u).reduces(checksum).kernel([=](auto& tile) {
    const auto in = tile.read(u);
    std::uint64_t sum = 0;
    tile.for_each([&](Index i, Index j, Index) { sum += plate::checksum_of(in(i, j), i, j); });
    tile.reduce(checksum, static_cast<std::int64_t>(sum));
  });

  program.loop([=](auto& loop) {
    if (loop.step() < steps) {
      loop.run(diffuse);
      return true;
    }
    loop.emit(std::to_string(static_cast<std::uint64_t>(loop.run(check).result(checksum))));
    return false;
  });
  return program.run();
}
