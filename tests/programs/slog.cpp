// A time loop whose first iteration takes hours.

#include <unistd.h>

#include <bellows/bellows.hpp>

int main() {
  using bellows::Index;
  bellows::Program program({.extent = {48, 16}});
  program.tiles({.least = {16, 16, 0}, .most = {16, 16, 0}});
  const auto count = program.field<double>("count");
  const auto sweep = program.phase("sweep").updates(count).kernel([=](auto& tile) {
    const auto cells = tile.write(count);
    tile.for_each([&](Index i, Index j, Index) { cells(i, j) += 1; });
    usleep(5000);
  });
  program.loop([=](auto& loop) {
    for (int step = 0; step < 1'000'000; ++step) loop.run(sweep);
    return false;
  });
  return program.run();
}
