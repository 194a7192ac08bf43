// Its kernels doze from one SIGUSR1 to the next, as if they were very long.

#include <unistd.h>

#include <atomic>
#include <bellows/bellows.hpp>
#include <csignal>
#include <cstdio>

#include "machine_flag.hpp"

namespace {

std::atomic<bool>& dozes = make_machine_flag();

}  // namespace

int main() {
  using bellows::Index;
  std::signal(SIGUSR1, [](int) { dozes = !dozes; });
  bellows::Program program({.extent = {80, 16}});
  program.tiles({.least = {16, 16, 0}, .most = {16, 16, 0}});
  const auto count = program.field<double>("count");
  const auto sweep = program.phase("sweep").updates(count).kernel([=](auto& tile) {
    const auto cells = tile.write(count);
    tile.for_each([&](Index i, Index j, Index) { cells(i, j) += 1; });
    usleep(50'000);
    if (dozes) std::fputs("dozing\n", stderr);
    while (dozes) usleep(10'000);
  });
  program.loop([=](auto& loop) {
    loop.run(sweep);
    return true;
  });
  return program.run();
}
