// A program with a large table in its globals, short supersteps and no halo. A node with
// ALMANAC_HANGS set pauses itself in its first kernel after superstep 100: as a newcomer, that is
// the moment at which it has begun to follow a tile.

#include <unistd.h>

#include <array>
#include <bellows/bellows.hpp>
#include <csignal>
#include <cstdlib>

int main() {
  struct Globals {
    std::array<double, 7500> table{};
  };
  const pid_t to_pause = std::getenv("ALMANAC_HANGS") != nullptr ? getpid() : 0;

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto day = program.phase("day").reads(u).writes(u).kernel([=](auto& tile) {
    if (to_pause != 0 && tile.step() > 100) kill(to_pause, SIGSTOP);
    usleep(200);
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { out(i, j) = in(i, j) + tile.globals().table[0]; });
  });
  program.loop([=](auto& loop) {
    loop.run(day);
    loop.globals().table[0] += 1;
    return true;
  });
  return program.run();
}
