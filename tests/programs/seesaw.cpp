// Its kernels sleep: for 20 ms on each tile in the phase `even`, for 40 ms on one tile alone in
// `lopsided`, and not at all in a third. It never ends.

#include <bellows/bellows.hpp>
#include <chrono>
#include <thread>

using namespace std::chrono_literals;

int main() {
  bellows::Program program({.extent = {64, 64}});
  const auto u = program.field<double>("u");
  const auto even =
      program.phase("even").updates(u).kernel([](auto&) { std::this_thread::sleep_for(20ms); });
  const auto lopsided = program.phase("lopsided").updates(u).kernel([](auto& tile) {
    if (tile.box().contains(0, 0, 0)) std::this_thread::sleep_for(40ms);
  });
  const auto idle = program.phase("<b>\"idle\"</b>").updates(u).kernel([](auto&) {});
  program.loop([=](auto& loop) {
    loop.run(even);
    loop.run(lopsided);
    loop.run(idle);
    return true;
  });
  return program.run();
}
