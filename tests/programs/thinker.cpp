// Its one iteration never ends, and its body thinks for 50 ms after each superstep.

#include <bellows/bellows.hpp>
#include <chrono>
#include <thread>

int main() {
  bellows::Program program({.extent = {32, 32}});
  const auto total = program.sum<double>();
  const auto u = program.field<double>("u");
  const auto count = program.phase("count").updates(u).reduces(total).kernel(
      [=](auto& tile) { tile.reduce(total, 1); });
  program.loop([=](auto& loop) {
    while (loop.run(count).result(total) > 0)
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    return false;
  });
  return program.run();
}
