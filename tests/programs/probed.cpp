// A loop of one long kernel, after which it reads two cells, or runs a short kernel. The long one
// errs on a node that has PROBED_ODD set.

#include <CLI/CLI.hpp>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdlib>
#include <string>
#include <thread>

int main(int argc, char** argv) {
  std::uint64_t iterations = 20;
  int kernel_ms = 250;
  bool reduces = false;
  CLI::App app("A program whose supersteps are mostly trifles");
  app.add_option("--iterations", iterations, "Of the loop");
  app.add_option("--kernel-ms", kernel_ms, "What the long kernel takes");
  app.add_flag("--reduces", reduces, "A short kernel, in place of the reading");
  CLI11_PARSE(app, argc, argv);
  const bool is_odd = std::getenv("PROBED_ODD") != nullptr;

  bellows::Program program({.extent = {96, 16}});
  const auto u = program.field<double>("u", {.outside = 100.0});
  const auto top = program.max<double>();
  const auto work = program.phase("work").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    const double share = is_odd ? 0.2499 : 0.25;
    tile.for_each([&](auto i, auto j, auto) {
      out(i, j) = share * (in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1));
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(kernel_ms));
  });
  const auto look = program.phase("look").reads(u).reduces(top).kernel([=](auto& tile) {
    const auto in = tile.read(u);
    tile.for_each([&](auto i, auto j, auto) { tile.reduce(top, in(i, j)); });
  });
  program.loop([=](auto& loop) {
    loop.run(work);
    double seen = reduces ? loop.run(look).result(top) : loop.read(u, 8, 8);
    if (!reduces) seen -= loop.read(u, 48, 8);
    loop.emit(std::to_string(seen));
    return loop.iteration() + 1 < iterations;
  });
  return program.run();
}
