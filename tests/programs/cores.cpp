// Emits the fewest cores that any of its kernels could run on, inside a parallel region.

#include <sched.h>

#include <bellows/bellows.hpp>
#include <string>

int main() {
  bellows::Program program({.extent = {64, 64}});
  const auto u = program.field<double>("u");
  const auto fewest = program.min<std::int64_t>();
  const auto look = program.phase("look").updates(u).reduces(fewest).kernel([=](auto& tile) {
    cpu_set_t cores;
#pragma omp parallel
    sched_getaffinity(0, sizeof cores, &cores);
    tile.reduce(fewest, CPU_COUNT(&cores));
  });
  program.loop([=](auto& loop) {
    loop.emit(std::to_string(loop.run(look).result(fewest)));
    return false;
  });
  return program.run();
}
