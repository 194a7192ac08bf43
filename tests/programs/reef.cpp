// A program for fault campaigns that really computes, in supersteps as short as its grid is small:
// a seven-point stencil of rotations and exclusive-ors on a periodic cube. That rule is linear, so
// tests/faults/rig/oracles.py can leap to any superstep of any size without running those before
// it. Its kernels and between() fall sick if tests/programs/sickness.cpp is preloaded and says so.

#include <CLI/CLI.hpp>
#include <bellows/bellows.hpp>
#include <bit>
#include <chrono>
#include <cmath>
#include <string>
#include <thread>

#include "sickness_hooks.hpp"

namespace {

using bellows::Index;
using Word = std::uint64_t;

constexpr int kBits = 64;
constexpr Word kStepsALine = 16;

struct Globals {
  Word tide = 1;
  double angle = 1e-30;  // So small that its cosine, less itself, is one on any healthy node.
};

using Tile = bellows::Tile<Globals>;

struct Reef {
  bellows::Field<Word> coral;
  bellows::Field<std::uint32_t> rock;  // It never changes.
  bellows::ArrayReduction<std::int64_t>
      parity;  // Sums whose last bits are the cells' exclusive-or.
  bellows::Reduction<std::int64_t> checksum;
  Index edge;
  double pace;

  Word place(Index i, Index j, Index k) const { return (k * edge + j) * edge + i; }
};

Word stir(Word value) {
  value *= 0x9e3779b97f4a7c15;
  return value ^ (value >> 29);
}

/// Zero on a healthy node.
Word error_of_this_node(const Tile& tile) {
  const double angle = tile.globals().angle;
  Word error = std::bit_cast<Word>(std::cos(angle) - angle) ^ std::bit_cast<Word>(1.0);
  if (sickness_in_kernel != nullptr)
    error ^= sickness_in_kernel(tile.step(), tile.box().contains(0, 0, 0));
  return error;
}

void take_share_of_pace(const Reef& reef, const bellows::Box& box) {
  if (reef.pace == 0) return;
  const auto cells = static_cast<double>(box.size(0) * box.size(1) * box.size(2));
  std::this_thread::sleep_for(
      std::chrono::duration<double>(reef.pace * cells / std::pow(reef.edge, 3)));
}

void grow(const Reef& reef, Tile& tile) {
  const auto now = tile.read(reef.coral);
  const auto next = tile.write(reef.coral);
  const Word tide = tile.globals().tide ^ error_of_this_node(tile);
  Word all = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    all ^= next(i, j, k) = tide ^ now(i, j, k) ^  //
                           std::rotl(now(i - 1, j, k), 1) ^ std::rotl(now(i + 1, j, k), 7) ^
                           std::rotl(now(i, j - 1, k), 13) ^ std::rotl(now(i, j + 1, k), 22) ^
                           std::rotl(now(i, j, k - 1), 37) ^ std::rotl(now(i, j, k + 1), 50);
  });
  const auto parity = tile.partial(reef.parity);
  for (int bit = 0; bit < kBits; ++bit) parity[bit] = static_cast<std::int64_t>(all >> bit & 1);
  take_share_of_pace(reef, tile.box());
}

/// The last superstep: a checksum of every cell, by position.
void survey(const Reef& reef, Tile& tile) {
  const auto coral = tile.read(reef.coral);
  const auto rock = tile.read(reef.rock);
  Word sum = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    sum += stir(coral(i, j, k) + rock(i, j, k) + reef.place(i, j, k));
  });
  tile.reduce(reef.checksum, static_cast<std::int64_t>(sum));
}

void turn_the_tide(const Reef& reef, bellows::Loop<Globals>& loop) {
  if (sickness_in_between != nullptr) sickness_in_between();
  Word all = 0;
  for (int bit = 0; bit < kBits; ++bit)
    all |= static_cast<Word>(loop.result(reef.parity)[bit] & 1) << bit;
  const Word tide = loop.globals().tide = stir(all + loop.step());
  if (loop.step() % kStepsALine == 0)
    loop.emit(std::to_string(loop.step()) + ": " + std::to_string(tide));
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t steps = 100;
  Index edge = 63;
  double pace = 0;
  CLI::App app("A stencil whose answer has a closed form");
  app.add_option("--steps", steps, "Supersteps to run, at least two");
  app.add_option("--edge", edge, "Cells along each edge of the cube, of 12 bytes each");
  app.add_option("--pace", pace, "Node-seconds of sleep in each superstep");
  CLI11_PARSE(app, argc, argv);

  bellows::Program<Globals> program({.extent = {edge, edge, edge}, .periodic = {true, true, true}});
  const Reef reef{program.field<Word>("coral"),
                  program.field<std::uint32_t>("rock"),
                  program.sum<std::int64_t>(kBits),
                  program.sum<std::int64_t>(),
                  edge,
                  pace};
  program.start([=](Tile& tile) {
    const auto coral = tile.write(reef.coral);
    const auto rock = tile.write(reef.rock);
    tile.for_each([&](Index i, Index j, Index k) {
      coral(i, j, k) = stir(stir(reef.place(i, j, k) + 1));
      rock(i, j, k) = static_cast<std::uint32_t>(stir(coral(i, j, k)));
    });
  });
  const auto growing = program.phase("grow")
                           .reads(reef.coral, {.depth = 1})
                           .overwrites(reef.coral)
                           .reduces(reef.parity)
                           .kernel([=](Tile& tile) { grow(reef, tile); });
  const auto surveying = program.phase("survey")
                             .reads(reef.coral, reef.rock)
                             .reduces(reef.checksum)
                             .kernel([=](Tile& tile) { survey(reef, tile); });

  program.loop([=](auto& loop) {
    if (loop.step() > 0 && loop.step() + 1 >= steps) {
      loop.run(surveying);
      loop.emit("checksum " + std::to_string(static_cast<Word>(loop.result(reef.checksum))));
      return false;
    }
    turn_the_tide(reef, loop.run(growing));
    return true;
  });
  return program.run();
}
