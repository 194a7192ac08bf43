// A program whose state takes many supersteps to move even over loopback, because nearly all of it
// is never touched. On a node with BALLAST_GATE set, kernels wait for as long as that file exists,
// which lets a test hold a resize open. Neither that nor the pace changes any result.
// On a node with BALLAST_ODD set, every kernel computes wrongly.

#include <CLI/CLI.hpp>
#include <array>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <thread>

namespace {

using bellows::Index;
using Block = std::array<std::uint64_t, 128>;

std::uint64_t stir(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  return value ^ (value >> 29);
}

void dawdle(double seconds, const std::filesystem::path& gate) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
  while (!gate.empty() && exists(gate)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace

int main(int argc, char** argv) {
  Index size = 64;
  std::uint64_t steps = 10;
  double pace = 0;
  std::string gate;
  CLI::App app("A program with much state and little to compute");
  app.add_option("--size", size, "Cells along each side; a cell holds 1 KiB");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--pace", pace, "Node-seconds of sleep in each superstep");
  app.add_option("--gate", gate, "Kernels wait while this file exists")->envname("BALLAST_GATE");
  CLI11_PARSE(app, argc, argv);
  const std::uint64_t error = std::getenv("BALLAST_ODD") != nullptr ? 1 : 0;

  bellows::Program program({.extent = {size, size}, .periodic = {true, true}});
  const auto ballast = program.field<Block>("ballast");
  const auto live = program.field<std::uint64_t>("live");

  program.start([=](auto& tile) {
    const auto blocks = tile.write(ballast);
    const auto out = tile.write(live);
    tile.for_each([&](Index i, Index j, Index) {
      out(i, j) = i * size + j + 1;
      for (std::uint64_t& word : blocks(i, j)) word = out(i, j) = stir(out(i, j));
    });
  });
  const auto mix =
      program.phase("mix").reads(live, {.depth = 1}).writes(live).kernel([=](auto& tile) {
        dawdle(pace * static_cast<double>(tile.box().cells()) / static_cast<double>(size * size),
               gate);
        const auto in = tile.read(live);
        const auto out = tile.write(live);
        tile.for_each([&](Index i, Index j, Index) {
          out(i, j) = stir(in(i, j) + in(i - 1, j) + 3 * in(i, j + 1) + error);
        });
      });
  program.loop([=](auto& loop) { return loop.run(mix).step() < steps; });
  return program.run();
}
