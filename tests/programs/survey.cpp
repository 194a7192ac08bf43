// A blur that has a receiver in every cell, and can make the mistakes that give a wrong answer
// without crashing. On a node with SURVEY_ODD set, one kind of result is off by its last bit.

#include <CLI/CLI.hpp>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cmath>
#include <string>
#include <thread>

using bellows::Index;

int main(int argc, char** argv) {
  Index size = 32;
  std::uint64_t steps = 10;
  std::uint64_t corners_from = 0;
  int nap_us = 0;
  int corner_us = 0;
  bool is_quiet = false;
  bool has_receivers = false;
  std::string odd;
  CLI::App app("A blur with receivers and mistakes");
  app.add_option("--size", size, "Cells along each side");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--corners-from", corners_from, "Read undeclared corners from this superstep on");
  app.add_option("--nap", nap_us, "Microseconds of sleep in each kernel");
  app.add_option("--slow-corner", corner_us, "Microseconds more in the first tile");
  app.add_flag("--quiet", is_quiet, "Reduce and emit nothing, so that nodes can run ahead");
  app.add_flag("--receivers", has_receivers, "Emit a line for each cell");
  app.add_option("--odd", odd, "reduction, list or output")->envname("SURVEY_ODD");
  CLI11_PARSE(app, argc, argv);

  bellows::Program program({.extent = {size, size}});
  const auto u = program.field<double>("u");
  const auto peaks = program.tile_list<double>("peaks");
  const auto misfit = program.sum<double>();
  program.start([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) = (i * 79 + j * 104) % 101; });
  });

  const auto declare = [&](const char* name, Index diagonal) {
    const auto kernel = [=](bellows::Tile<bellows::NoGlobals>& tile) {
      std::this_thread::sleep_for(
          std::chrono::microseconds(nap_us + (tile.box().contains(0, 0) ? corner_us : 0)));
      const auto in = tile.read(u);
      const auto out = tile.write(u);
      double total = 0;
      tile.for_each([&](Index i, Index j, Index) {
        total += out(i, j) = (in(i - 1, j) + in(i + 1, j + diagonal) + in(i, j - 1)) / 3 + 1;
        if (!has_receivers) return;
        tile.emit("the receiver at " + std::to_string(i) + ", " + std::to_string(j) + " reads " +
                  std::to_string(out(i, j)));
      });
      if (is_quiet) return;
      const auto as = [&](const char* kind) {
        return odd == kind ? std::nextafter(total, 0) : total;
      };
      tile.reduce(misfit, as("reduction"));
      tile.write(peaks).push_back(as("list"));
      if (tile.box().contains(0, 0) || odd == "output") tile.emit(odd == "output" ? "odd" : "even");
    };
    auto phase = program.phase(name);
    if (!is_quiet) phase.reduces(misfit);
    return phase.reads(u, {.depth = 1}).writes(u, peaks).kernel(kernel);
  };
  const auto blur = declare("blur", 0);
  const auto skew = declare("skew", 1);
  program.loop([=](auto& loop) {
    loop.run(corners_from > 0 && loop.step() > 0 && loop.step() + 1 >= corners_from ? skew : blur);
    return loop.step() != steps;
  });
  return program.run();
}
