// Nearly all of its state is in lists: 32 tiles, each with one of 4 MiB. It never ends.

#include <bellows/bellows.hpp>
#include <chrono>
#include <thread>

int main() {
  constexpr std::size_t kItems = std::size_t{1} << 19;
  bellows::Program program({.extent = {8, 32}});
  program.tiles({.least = {8, 1, 0}, .most = {0, 1, 0}});
  const auto u = program.field<double>("u");
  const auto particles = program.tile_list<double>("particles");
  program.start([=](auto& tile) { tile.write(particles).resize(kItems); });
  const auto push = program.phase("push").updates(u, particles).kernel([=](auto& tile) {
    tile.write(particles)[tile.step() % kItems] += 1;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  });
  program.loop([=](auto& loop) { return loop.run(push).step() > 0; });
  return program.run();
}
