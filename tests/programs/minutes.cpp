// Logs each superstep, and takes a snapshot of it. Usage: minutes SIZE LOG.

#include <unistd.h>

#include <bellows/bellows.hpp>
#include <fstream>
#include <string>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const bellows::Index size = std::stoi(argv[1]);
  bellows::Program program({.extent = {size, size}});
  const auto u = program.field<double>("u");
  const auto fill = [=](auto& tile) {
    const auto out = tile.write(u);
    tile.for_each([&](bellows::Index i, bellows::Index j, bellows::Index) { out(i, j) = 1; });
    usleep(20'000);
  };
  program.start(fill);
  const auto go = program.phase("go").writes(u).kernel(fill);
  program.loop([=](auto& loop) {
    loop.run(go);
    std::ofstream(loop.append(argv[2])) << loop.step() << '\n';
    loop.snapshot(u);
    return true;
  });
  return program.run();
}
