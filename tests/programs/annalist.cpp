// Writes logs and dumps from its loop and its kernels. annalist.c, .f90 and .py write the same.
// Usage: annalist ITERATIONS [leave-open]
#include <chrono>
#include <fstream>
#include <memory>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

#include "bellows/bellows.hpp"

namespace {

void write_numbers(const std::string& path, std::uint64_t first, std::size_t count) {
  std::vector<double> numbers(count);
  std::iota(numbers.begin(), numbers.end(), static_cast<double>(first));
  std::ofstream(path, std::ios::binary)
      .write(reinterpret_cast<const char*>(numbers.data()),
             static_cast<std::streamsize>(count * sizeof(double)));
}

std::string place_of(auto& tile) {
  return std::to_string(tile.step()) + '-' + std::to_string(tile.box().lower[0]) + '-' +
         std::to_string(tile.box().lower[1]);
}

}  // namespace

int main(int argc, char** argv) {
  const std::uint64_t iterations = std::stoull(argv[1]);
  const bool leaves_open = argc > 2;
  bellows::Program program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  program.start(
      [](auto& tile) { std::ofstream(tile.append("tiles.log")) << place_of(tile) << '\n'; });
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    tile.write(u)(tile.box().lower[0], tile.box().lower[1]) += 1;
    if (tile.step() % 5 == 0) std::ofstream(tile.append("tiles.log")) << place_of(tile) << '\n';
    if (tile.step() % 40 == 0)
      write_numbers(tile.replace("dump/" + place_of(tile) + ".bin"), tile.step(), 5000);
  });
  program.loop([=](auto& loop) {
    if (loop.iteration() == 0) std::ofstream(loop.append("log.csv")) << "step\n";
    auto log = std::make_unique<std::ofstream>(loop.append("log.csv"));
    for (int stage = 0; stage < 3; ++stage) *log << loop.run(grow).step() << '\n';
    if (leaves_open) std::ignore = log.release();
    std::ofstream(loop.replace("latest.txt")) << loop.step() << '\n';
    if (loop.iteration() % 10 == 0) write_numbers(loop.replace("restart.bin"), loop.step(), 10000);
    return loop.iteration() + 1 < iterations;
  });
  return program.run();
}
