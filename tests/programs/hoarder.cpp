// hoarder [--snapshots | --brief] TILES KIB [LATER_KIB]: nearly all of its state is in lists, with
// so many KiB on each tile. From superstep 500 on they have the later size. It never ends, unless
// it is brief: then that change comes in superstep 10, which is the last. The snapshots are of the
// lists, after supersteps 50 to 55.

#include <bellows/bellows.hpp>
#include <chrono>
#include <string>
#include <thread>

int main(int argc, char** argv) {
  const bool films = std::string(argv[1]) == "--snapshots";
  const bool is_brief = std::string(argv[1]) == "--brief";
  const int options = films || is_brief ? 1 : 0;
  const unsigned change = is_brief ? 10 : 500;
  const bellows::Index tiles = std::stol(argv[1 + options]);
  const std::size_t first = std::stoul(argv[2 + options]) << 10;
  const std::size_t later = std::stoul(argv[argc - 1]) << 10;
  bellows::Program program({.extent = {8, tiles}});
  program.tiles({.least = {8, 1, 0}, .most = {0, 1, 0}});
  const auto u = program.field<double>("u");
  const auto particles = program.tile_list<char>("particles");
  program.start([=](auto& tile) { tile.write(particles).resize(first); });
  const auto push = program.phase("push").updates(u, particles).kernel([=](auto& tile) {
    if (tile.step() == change) tile.write(particles).resize(later);
    // Even supersteps, since uneven ones would have the job look at its tiles anyway.
    if (!is_brief) std::this_thread::sleep_for(std::chrono::microseconds(40'000 / tiles));
  });
  program.loop([=](auto& loop) {
    const auto step = loop.run(push).step();
    if (films && step >= 50 && step <= 55) loop.snapshot(particles);
    return !is_brief || step < change;
  });
  return program.run();
}
