// Usage: laggard MEMBERS. It never ends. From superstep 1,000 on, the last member's first cell
// takes half a second, and prints a line. All other cells cost next to nothing.

#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>

using bellows::Index;

int main(int /*argc*/, char** argv) {
  const int members = std::atoi(argv[1]);
  bellows::Program program({.extent = {16, 16}});
  program.members(members);
  const auto u = program.field<double>("u");
  const auto step = program.phase("step").any_box().updates(u).kernel([=](auto& tile) {
    const auto cells = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { cells(i, j) += 1; });
    if (tile.step() < 1000 || tile.member() != members - 1 || !tile.box().contains(0, 0, 0)) return;
    std::fputs("slow\n", stderr);
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  });
  program.loop([=](auto& loop) {
    loop.run(step);
    return true;
  });
  return program.run();
}
