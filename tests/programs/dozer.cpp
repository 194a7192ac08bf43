// Its kernels doze from one SIGUSR1 to the next, as if they were very long.
// With an argument, the process also stops as they begin to doze, before it can notice that.

#include <unistd.h>

#include <atomic>
#include <bellows/bellows.hpp>
#include <csignal>
#include <cstdio>

#include "machine_flag.hpp"

namespace {

BELLOWS_UNCHECKED_VARIABLE std::atomic<bool>& dozes = make_machine_flag();
BELLOWS_UNCHECKED_VARIABLE std::atomic<bool>& stops = make_machine_flag();

}  // namespace

int main(int argc, char**) {
  using bellows::Index;
  stops = argc > 1;
  const pid_t node = getpid();
  std::signal(SIGUSR1, [](int) { dozes = !dozes; });
  bellows::Program program({.extent = {80, 16}});
  program.tiles({.least = {16, 16, 0}, .most = {16, 16, 0}});
  const auto count = program.field<double>("count");
  const auto sweep = program.phase("sweep").updates(count).kernel([=](auto& tile) {
    const auto cells = tile.write(count);
    tile.for_each([&](Index i, Index j, Index) { cells(i, j) += 1; });
    if (dozes) {
      std::fputs("dozing\n", stderr);
      if (stops.exchange(false)) kill(node, SIGSTOP);
      while (dozes) usleep(10'000);
    }
    usleep(50'000);
  });
  program.loop([=](auto& loop) {
    loop.run(sweep);
    return true;
  });
  return program.run();
}
